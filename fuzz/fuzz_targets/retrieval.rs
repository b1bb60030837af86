//! What the two ends of a download parse: the header of a request, and the body of a run.

#![no_main]

use std::io::{self, Cursor, Read};
use std::sync::LazyLock;

use proofledger_types::compact::*;
use proofledger_types::*;

const SIZE_BYTES: u64 = 3 * EXTENT_BYTES + 77;
const RUN: ExtentRun = ExtentRun { first_extent: 0, extent_count: 4 };

/// An offset in a body, and its new byte.
type Edit = (u32, u8);

fn read_from(bytes: &[u8]) -> impl Fn(u64, &mut [u8]) -> io::Result<()> {
    |offset, buffer| (&bytes[offset as usize..]).read_exact(buffer)
}

/// The content of a file, its masked leaves, and the valid body of [`RUN`].
static FILE: LazyLock<(SlotContent, Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let (file, mut index) = (vec![7; SIZE_BYTES as usize], Cursor::new(Vec::new()));
    let (_, header) = index_file(Cursor::new(&file), &mut index).unwrap();
    let content = header.compute_keyed_content();
    let proof = header.build_extent_proof(content, 0, read_from(&file), read_from(index.get_ref()));
    let leaves = header.keys().read_leaves(0, 1 << 20, read_from(&file)).unwrap().into_flattened();
    let body = [&encode(&proof.unwrap()), &leaves[EXTENT_BYTES as usize..]].concat();
    (content, leaves, body)
});

/// Uses a request as the server does, for a slot of `size_bytes`.
fn check_header(header: &[u8], size_bytes: u64) {
    let Some(signed) = SignedRetrievalRequest::parse_header(header) else { return };
    assert_eq!(
        SignedRetrievalRequest::parse_header(signed.format_header().as_bytes()),
        Some(signed)
    );
    let run = signed.request.run;
    if run.is_valid(size_bytes) {
        assert!(run.get_byte_range(size_bytes).end <= size_bytes);
        assert!(
            run.compute_max_body_bytes(size_bytes)
                < (MAX_RUN_EXTENTS * EXTENT_BYTES + 1024) as usize
        );
    }
}

/// Asserts that an edited body yields no leaves but the file's.
fn check_edited_body(run: ExtentRun, edits: &[Edit], length: u32) {
    let (content, leaves, mut body) = (FILE.0, &FILE.1, FILE.2.clone());
    for &(offset, byte) in edits {
        let offset = offset as usize % body.len();
        body[offset] = byte;
    }
    body.resize(length as usize % (2 * body.len()), 0);
    for (part, offset) in run.verify_body(content, &body).into_iter().flat_map(|it| it.parts) {
        let (start, count) =
            (part.get_byte_range(SIZE_BYTES).start, part.count_masked_bytes(SIZE_BYTES));
        assert!(body[offset..][..count] == leaves[start as usize..][..count]);
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, [u64; 3], Vec<Edit>, &[u8])| {
    let (kind, [size_bytes, first_extent, extent_count], edits, bytes) = input;
    let run = ExtentRun { first_extent, extent_count };
    match kind % 5 {
        0 => check_header(bytes, size_bytes),
        1 => {
            let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
            check_header(format!("Proofledger-Retrieval {digits}").as_bytes(), size_bytes);
        }
        2 => assert!(run.verify_body(SlotContent { size_bytes, ..FILE.0 }, bytes).is_none()),
        3 => check_edited_body(run, &edits, size_bytes as u32),
        _ => check_edited_body(RUN, &edits, size_bytes as u32),
    }
});
