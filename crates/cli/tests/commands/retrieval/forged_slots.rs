//! Slots whose size or commitment is not the customer's, from a provider that knows the file's keys.

use std::io::{self, Cursor, Read, Write};

use proofledger_types::compact::{FileKeys, IndexHeader, compute_tuple_content, write_index};

use super::foreign_servers::start_mock;
use super::*;

const FILE_BYTES: usize = 20 * EXTENT + 100;
const SLOT_COUNT: usize = 7;
const ZERO_SLOTS: std::ops::RangeInclusive<usize> = 4..=6;
const TUPLE_ROOT: [u8; 16] = [7; 16];

fn read_from(bytes: &[u8]) -> impl Fn(u64, &mut [u8]) -> io::Result<()> {
    |offset, buffer| (&bytes[offset as usize..]).read_exact(buffer)
}

/// Returns the bytes that the provider serves for `slot`, with their tree under the true file's keys.
fn build_tree(slot: usize) -> (Vec<u8>, IndexHeader, Vec<u8>) {
    let (file, mut index) = (generate_file(FILE_BYTES, slot as u64), Cursor::new(Vec::new()));
    let keys = FileKeys::derive(&file[..]).unwrap().0;
    let served = if ZERO_SLOTS.contains(&slot) { vec![0; FILE_BYTES] } else { file };
    let header = write_index(keys, &served[..], &mut index).unwrap();
    (served, header, index.into_inner())
}

/// Slot 0 is the control.
fn forge_content(slot: usize, _: &[u8]) -> SlotContent {
    let header = build_tree(slot).1;
    let keyed = header.compute_keyed_content();
    match slot {
        1 => SlotContent { size_bytes: 17 * EXTENT as u64, ..keyed },
        2 => SlotContent { size_bytes: keyed.size_bytes - 1, ..keyed },
        3 => SlotContent { size_bytes: keyed.size_bytes + 1, ..keyed },
        5 => header.get_content(),
        6 => compute_tuple_content(keyed, TUPLE_ROOT).unwrap(),
        _ => keyed,
    }
}

/// Answers each request with the run's first extent.
fn start_forger() -> String {
    let trees = Arc::new(Vec::from_iter((0..SLOT_COUNT).map(build_tree)));
    start_mock(move |head, mut stream| {
        let value = head.lines().find_map(|line| line.strip_prefix("authorization: "));
        let value = value.ok_or(io::ErrorKind::UnexpectedEof)?;
        let request = SignedRetrievalRequest::parse_header(value.as_bytes()).unwrap().request;
        let (slot, extent_index) = (request.slot.to_usize(), request.run.first_extent);
        let (served, header, index) = &trees[slot];
        let content = if slot == 5 { header.get_content() } else { header.compute_keyed_content() };
        let mut proof = header.build_extent_proof(
            content,
            extent_index,
            read_from(served),
            read_from(index),
        )?;
        proof.0.extend(TUPLE_ROOT.iter().filter(|_| slot == 6));
        stream.write_all(&[&b"HTTP/1.1 200 OK\r\n\r\n"[..], &encode(&proof)].concat())
    })
}

#[test]
fn no_forged_slot_gives_an_output_that_differs_from_the_customers_file() {
    let market = Market::start_with_contents(&[FILE_BYTES; SLOT_COUNT], forge_content, 0, |_| {});
    let (directory, url) = (market.get_directory(), start_forger());
    market.wait_for_customer();
    let table = String::from_utf8(directory.read_file("commitments.csv")).unwrap();
    let mut failures = Vec::new();
    for (slot, (row, file)) in table.lines().skip(1).zip(&market.contents).enumerate() {
        let [commitment, _, _, mask_key, unkeyed] =
            Vec::from_iter(row.split(',')).try_into().unwrap();
        directory.write_file(
            "unkeyed.csv",
            format!("mask_key,unkeyed_commitment\n{mask_key},{unkeyed}\n"),
        );
        let sources = [
            "--mask-key-file commitments.csv".into(),
            format!("--mask-key {mask_key} --commitment {commitment}"),
            format!("--mask-key {mask_key}"),
            "--mask-key-file unkeyed.csv".into(),
        ];
        let ranges = [
            (String::new(), Some(&file[..])),
            ("--offset 5 --length 9".into(), Some(&file[5..14])),
            ("--offset 5".into(), Some(&file[5..])),
            (format!("--offset {FILE_BYTES} --length 1"), None),
        ];
        for (source_index, source) in sources.iter().enumerate() {
            for (range_index, (range, expected)) in ranges.iter().enumerate() {
                directory.write_file("output", "earlier");
                let options = format!(
                    "--slot {slot} {source} {range} --url {url} --output output --overwrite"
                );
                let is_success = market.retrieve_files(&options).0;
                let expected_output = if is_success { *expected } else { Some(&b"earlier"[..]) };
                let must_succeed = matches!(
                    (slot, source_index, range_index),
                    (0, _, 0) | (0, 0..=1, 1) | (0, 0, 2)
                );
                if Some(&directory.read_file("output")[..]) != expected_output
                    || must_succeed && !is_success
                {
                    failures
                        .push(format!("slot {slot}, source {source_index}, range {range_index}"));
                }
            }
        }
    }
    assert_eq!(failures, [""; 0]);
    let (_, rows, _) = market
        .retrieve_files(&format!("--manifest commitments.csv --output-directory all --url {url}"));
    let results = Vec::from_iter(rows.iter().map(|row| row["result"] == "retrieved"));
    assert_eq!(results, Vec::from_iter((0..SLOT_COUNT).map(|slot| slot == 0)));
}
