use proptest::prelude::*;

use super::*;

fn read_amounts(contents: impl AsRef<[u8]>) -> Result<Vec<(u32, u64)>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    read_table(file.path(), &["slot", "size_bytes"], |row| {
        Ok((row.parse_integer("slot")?, row.parse_integer("size_bytes")?))
    })
    .map_err(|error| format!("{error:#}"))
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
        delimiter in prop::sample::select(DELIMITERS.to_vec()),
    ) {
        let digits = value.to_string();
        let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
        match parse_formatted_integer(&groups.join(group_mark), delimiter) {
            Ok(parsed) => prop_assert_eq!(parsed, value),
            Err(_) => prop_assert_eq!(groups.len(), 2, "only one separator is ambiguous"),
        }
    }
}
