//! What the retrieval server reads.

use proofledger_types::compact::{EXTENT_BYTES, ExtentRun};

use super::*;

/// The other file has the same size and the same first two extents, and takes the name of the slot's file.
#[tokio::test]
async fn download_has_no_byte_of_a_file_that_has_replaced_the_verified_one() {
    for (size_bytes, is_rename) in [(LARGE_BYTES, true), (LARGE_BYTES, false), (250_000, true)] {
        let fixture = Fixture::restart_after_proof(ProofScheme::Compact, size_bytes).await;
        let (reader, content) = (DownloadReader::new(&fixture.prover, 1), fixture.content);
        let opened = reader.open_extent(OwedSlot { slot: SLOT, content }, 0).await;
        let Ok((proof, file)) = opened else { panic!("the first extent is unreadable") };
        let run = ExtentRun::find_longest(content.size_bytes, 0..4, 4);
        let [_, part] = run.list_later_parts(&proof)[..] else { panic!("{run:?} has two parts") };
        assert!(part.verify_leaves(content, &reader.read_leaves(&file, part).await.unwrap()));

        let mut other = fixture.contents.clone();
        other[2 * EXTENT_BYTES as usize..].fill(7);
        if is_rename {
            fs::rename(fixture.get_path("slots/7"), fixture.get_path("slots/moved")).unwrap();
        }
        fs::write(fixture.get_path("slots/7"), other).unwrap();
        let leaves = reader.read_leaves(&file, part).await.unwrap();
        assert!(leaves == vec![0; part.run.count_masked_bytes(content.size_bytes)], "{size_bytes}");
    }
}
