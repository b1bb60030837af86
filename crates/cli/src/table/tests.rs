use proptest::prelude::*;

use super::*;

fn read_rows<T>(
    contents: impl AsRef<[u8]>,
    parse_row: fn(&Row) -> Result<T>,
) -> Result<Vec<T>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    let table = Table::read_file(file.path()).unwrap();
    table.parse_rows(&["slot", "size_bytes"], parse_row).map_err(|error| format!("{error:#}"))
}

fn read_amounts(contents: impl AsRef<[u8]>) -> Result<Vec<(u32, u64)>, String> {
    read_rows(contents, |row| Ok((row.parse_integer("slot")?, row.parse_integer("size_bytes")?)))
}

#[test]
fn spreadsheet_dialects_give_the_same_rows() {
    let utf16: Vec<u8> = "\u{feff}slot\tsize_bytes\r\n0\t1048576\r\n1\t5\r\n"
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let variants: [&[u8]; 9] = [
        b"slot,size_bytes\n0,1048576\n1,5",
        b"\xef\xbb\xbf\"slot\",\"size_bytes\"\r\n\"0\",\"1,048,576\"\r\n1,5.00\r\n,\r\n",
        b"slot,size_bytes\r0,1048576\r1,5\r",
        b"sep=;\nSlot;Size (bytes)\n0;1.048.576,00\n1;5,0\n",
        b"Slots, March\n\n,Size Bytes,note,slot,\n,1048576,caf\xe9,0,\n\n, 5 ,\"a,\nb\",1,\n",
        "slot;size_bytes\n0;1\u{202f}048\u{202f}576\n1;5\u{a0}\n".as_bytes(),
        b"slot;size_bytes\n0;1'048'576\n1;5\n",
        b"slot|size_bytes\n0|1048576||\n1|5\n",
        &utf16,
    ];
    for variant in variants {
        let text = String::from_utf8_lossy(variant);
        assert_eq!(read_amounts(variant), Ok(vec![(0, 1_048_576), (1, 5)]), "{text}");
    }
}

#[test]
fn each_header_of_a_concatenation_applies_to_its_own_rows() {
    for second_file in [
        "slot,size_bytes\n1,5\n",
        "\u{feff}\"Size (bytes)\",\"file\",\"Slot\"\r\n5,\"slot,size_bytes\",1\r\n",
        "\u{feff}\nslot,size_bytes\nfile,slot,size_bytes\nslot,1,5",
        "\u{feff}1,5\n",
    ] {
        let contents = format!("\u{feff}slot,size_bytes\n0,7\n{second_file}");
        let utf16: Vec<u8> = contents.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for encoded in [contents.as_bytes(), &utf16] {
            assert_eq!(read_amounts(encoded), Ok(vec![(0, 7), (1, 5)]), "{contents}");
        }
    }
}

#[test]
fn errors_name_the_row_and_the_cause() {
    for (contents, expected) in [
        ("slot,size_bytes\n0,1\n\n\n1,x", "row 5: size_bytes is \"x\": expected a whole number"),
        ("slot,size_bytes\r\n\r\n0,-1\r\n", "row 3: size_bytes is \"-1\""),
        ("slot,size_bytes\r0,1\r1\r", "row 3: size_bytes is empty"),
        ("slot,size_bytes\n0,1.07374E+09\n", "scientific notation loses digits"),
        ("slot;size_bytes\n0;1.024\n", "may mark thousands or decimals"),
        ("slot;size_bytes\n0;1,000\n", "may mark thousands or decimals"),
        ("slot,size_bytes\n0,1.000\n", "may mark thousands or decimals"),
        ("slot,size_bytes\n0,1.5\n", "expected a whole number"),
        ("slot,size_bytes\n0,1,024\n", "row 2: found 3 fields, but the header has 2"),
        ("slot,size_bytes\n4294967296,1\n", "slot is \"4294967296\": the number is too large"),
        ("slot,size\n0,1\n", "found no column named size_bytes"),
        ("slot,size_bytes,Slot\n0,1,2\n", "more than one column named slot"),
        ("slot,size_bytes\n0,1\nslot,slot,size_bytes\n", "row 3: the header has more than one"),
        ("slot,size_bytes,file\n0,1,aslot,size_bytes,file\n", "row 2: found 5 fields"),
        ("file,slot,size_bytes\na,0,1file,slot,size_bytes\n", "row 2: found 5 fields"),
        ("", "found no column named slot or size_bytes"),
    ] {
        let error = read_amounts(contents).unwrap_err();
        assert!(error.contains(expected), "{contents:?} gave {error:?}");
    }
}

#[test]
fn rows_have_the_numbers_that_a_spreadsheet_shows() {
    let contents = "\"Slots,\nMarch\"\n\nslot,size_bytes,note\n0,1,\"a\n\nb\"\n\n1,1,\n,,\nslot;size_bytes\n2;1";
    for line_end in ["\n", "\r\n", "\r"] {
        let numbers = read_rows(contents.replace('\n', line_end), |row| Ok(row.number));
        assert_eq!(numbers, Ok(vec![4, 6, 9]), "{line_end:?}");
    }
}

#[test]
fn concatenated_files_may_differ_in_delimiter_line_end_and_number_format() {
    let files = [
        "slot;size_bytes\r\n0;1.000,00\r\n",
        "slot,size_bytes\n0,\"1,000\"\n",
        "size_bytes\tslot\r1000.0\t0\r",
        "\"slot\"|\"size_bytes\"\n0|1000\n",
    ];
    for (first, second) in files.iter().flat_map(|first| files.map(|second| (first, second))) {
        let contents = format!("{first}{second}");
        assert_eq!(read_amounts(&contents), Ok(vec![(0, 1000); 2]), "{contents:?}");
    }
}

#[test]
fn data_rows_are_never_taken_for_titles_or_cells() {
    for (contents, expected) in [
        ("0,1\nslot,size_bytes\n1,5\n", "row 1: the row has data, but precedes the header"),
        ("slot;size\n0;1\nslot,size_bytes\n1,5\n", "row 2: the row has data"),
        ("\"Title\n0,1\n\"\nslot,size_bytes\n1,5\n", "row 1: the row has data"),
        ("slot,size_bytes,a\n0,1,\"Acme, Inc.\n1,5,b\n", "row 2: a cell starts with a quote"),
        ("slot\tsize_bytes\ta\n0\t1\tb\n1\t5\t\"\n2\t5\tc", "row 3: a cell starts with a quote"),
        ("slot,size_bytes,a\n0,1,\"b\n1,5,\"c\"\n", "row 2: a cell starts with a quote"),
        ("slot,size_bytes,\"a\n0,1,b\n", "row 1: a cell starts with a quote"),
        ("slot,size_bytes,a\n0,1,\"\n1,5,\"\n", "row 2: a quoted cell contains a line"),
        ("a,slot,size_bytes\n\",0,1\n\",1,5\n", "row 2: a quoted cell contains a line"),
        ("slot,size_bytes,a\n0,1,000,\n", "row 2: size_bytes is 1, but 1,000 may be one number"),
        ("slot,size_bytes,a\n0,12,50,\n", "row 2: size_bytes is 12, but 12,50 may be one"),
        ("slot,size_bytes,a\n0,1,000\n", "row 2: size_bytes is 1, but 1,000 may be one"),
        ("slot,size_bytes,a\n0,1,500\n", "row 2: size_bytes is 1, but 1,500 may be one"),
        ("slot,size_bytes,a\n0,7,b\n1,12,500.00\n", "row 3: size_bytes is 12, but 12,500.00 may"),
        ("slot,size_bytes,a\n0,1,500\n1,20\n", "row 2: size_bytes is 1, but 1,500 may be one"),
    ] {
        let error = read_amounts(contents).expect_err(contents);
        assert!(error.contains(expected), "{contents:?} gave {error:?}");
    }
    for contents in [
        "Slots,2027\nslot,size_bytes,a\n0,1,50\n1,5,5\" disk\n",
        "slot,size_bytes,a\n0,1,000.enc\n1,5,\"500\"\n",
        "slot,size_bytes,a\n0,1,\"000\"\n1,5,\"Big\" disk\n",
        "a,slot,size_bytes\n\"b\n\"\"c\"\", d\",0,1\n\"\"\"\",1,5\n",
    ] {
        assert_eq!(read_amounts(contents), Ok(vec![(0, 1), (1, 5)]), "{contents:?}");
    }
}

#[test]
fn one_file_has_one_number_format() {
    for (rows, expected) in [
        ("0,\"5,000\"\n0,\"1.250,000\"", Ok(5)),
        ("0,\"5,000\"\n0,\"1 250\"", Err("may mark thousands or decimals")),
        ("0,\"5,000\"\n0,\"1250,000\"", Ok(5)),
        ("0,\"5,000\"\n0,\"1,250.00\"", Ok(5000)),
        ("0,5.000\n0,1.250.000", Ok(5000)),
        ("0,\"5,000\",\"12,50\"", Err("may mark thousands or decimals")),
        ("0,\"5,000,000\"\n0,\"5,00\"", Err("row 3: \"5,00\" has other separators than")),
    ] {
        let actual = read_amounts(format!("slot,size_bytes,price\n{rows}")).map(|rows| rows[0].1);
        match expected {
            Ok(expected) => assert_eq!(actual, Ok(expected), "{rows}"),
            Err(expected) => assert!(actual.expect_err(rows).contains(expected), "{rows}"),
        }
    }
}

fn read_payments(contents: &str) -> Result<Vec<u64>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    let parse_row =
        |row: &Row| row.parse_integer::<u32>("provider").and(row.parse_integer("amount"));
    let amounts =
        Table::read_file(file.path()).unwrap().parse_rows(&["provider", "amount"], parse_row);
    amounts.map_err(|error| format!("{error:#}"))
}

#[test]
fn amount_is_refused_if_the_row_has_two_readings() {
    for contents in ["provider,amount,note\n1,1,500", "amount,provider,note\n1,500,2"] {
        assert!(read_payments(contents).unwrap_err().contains("row 2: amount is 1, but 1,500"));
    }
    for contents in [
        "amount,provider,note\n1,500,first",
        "amount,provider\n1,500",
        "provider,amount,note\n500,1,4711",
        "provider;amount;note\n1;1;500",
    ] {
        assert_eq!(read_payments(contents), Ok(vec![1]), "{contents}");
    }
}

#[test]
fn total_row_is_refused() {
    let build_table = |last_row| format!("note,provider,amount\na,1,1500\nb,2,2500\n{last_row}\n");
    for row in
        ["Total,3,4000", "SUMME:,2,9", "Grand total,1,1", "Total May,2,4000", ",3,4000", ",2,4000"]
    {
        let error = read_payments(&build_table(row)).unwrap_err();
        assert!(error.contains("row 4: the row looks like a total"), "{row}: {error}");
    }
    for row in ["c,3,4000", "Total Storage Ltd,1,7", ",1,4000", ",3,7"] {
        assert_eq!(read_payments(&build_table(row)).map(|amounts| amounts.len()), Ok(3), "{row}");
    }
    assert_eq!(read_payments("provider,amount\n0,1\n0,1\n0,2"), Ok(vec![1, 1, 2]));
}

#[test]
fn optional_size_column_shows_the_number_format() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "slot;size_bytes\n0;1.250.000\n1;5.000\n").unwrap();
    let table = Table::read_file(file.path()).unwrap();
    let sizes = table.parse_rows(&["slot"], |row| row.parse_integer::<u64>("size_bytes"));
    assert_eq!(sizes.unwrap(), [1_250_000, 5000]);
}

proptest! {
    #[test]
    fn arbitrary_rows_are_read_or_refused_with_a_row_number(body: Vec<u8>) {
        if let Err(error) = read_amounts([b"slot,size_bytes\n", &body[..]].concat()) {
            prop_assert!(error.contains(": row "), "{error}");
        }
    }

    #[test]
    fn grouped_numbers_are_never_misread(
        value in (any::<u64>(), 0..64_u32).prop_map(|(value, shift)| value >> shift),
        group_mark in prop::sample::select(vec![",", ".", " ", "'"]),
        delimiter in prop::sample::select(vec![",", ";", "\t", "|"]),
    ) {
        let digits = value.to_string();
        let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
        let number = groups.join(group_mark);
        match read_amounts(format!("slot{delimiter}size_bytes\n0{delimiter}\"{number}\"")) {
            Ok(parsed) => prop_assert_eq!(parsed, [(0, value)]),
            Err(_) => prop_assert_eq!(groups.len(), 2, "only one separator is ambiguous"),
        }
    }
}
