use std::io::Cursor;

use proptest::prelude::*;

use super::*;
use crate::fingerprint::FingerprintBuilder;
use crate::summary::GroupHashes;

fn generate_file(size_bytes: u64) -> Vec<u8> {
    (0..size_bytes).map(|index| (index % 251) as u8).collect()
}

fn generate_size(min_chunk_count: u64) -> impl Strategy<Value = u64> {
    let chunk_counts = prop_oneof![min_chunk_count..40, 250..260u64, 510..515u64, 40..1100u64];
    (chunk_counts, prop_oneof![Just(0), Just(1), 0..CHUNK_BYTES])
        .prop_map(|(chunk_count, rest)| chunk_count * CHUNK_BYTES + rest)
}

fn verify_outboard(outboard: &[u8], content: SlotContent) -> io::Result<()> {
    visit_outboard(BufReader::new(Cursor::new(outboard)), content, |_, _| true)
}

proptest! {
    #[test]
    fn tree_equals_that_of_bao_and_any_damage_is_found(
        size_bytes in generate_size(0),
        damaged_byte: prop::sample::Index,
    ) {
        let (file, mut outboard) = (generate_file(size_bytes), Vec::new());
        let commitment = write_outboard(&file[..], size_bytes, Cursor::new(&mut outboard), |_, _| {})?;
        let (expected, root) = bao::encode::outboard(&file);
        prop_assert_eq!((&outboard, commitment), (&expected, root.into()));

        let content = SlotContent { commitment, size_bytes };
        verify_outboard(&outboard, content)?;
        let index = damaged_byte.index(outboard.len());
        prop_assert!(verify_outboard(&outboard[..index], content).is_err());
        outboard[index] ^= 1;
        prop_assert!(verify_outboard(&outboard, content).is_err());
    }

    #[test]
    fn groups_and_fingerprint_follow_from_the_file_and_from_the_tree(size_bytes in generate_size(17)) {
        let (file, mut outboard) = (generate_file(size_bytes), Cursor::new(Vec::new()));
        let [mut hashed, mut loaded] = [size_bytes; 2].map(GroupHashes::new);
        let commitment = write_outboard(&file[..], size_bytes, &mut outboard, |subtree, hash| {
            hashed.visit_subtree(subtree, hash);
        })?;
        let (outboard, mut fingerprint) = (outboard.into_inner(), FingerprintBuilder::new(size_bytes));
        let (reader, content) = (BufReader::new(Cursor::new(&outboard)), SlotContent { commitment, size_bytes });
        visit_outboard(reader, content, |subtree, hash| {
            loaded.visit_subtree(subtree, hash) | fingerprint.visit_subtree(subtree, hash)
        })?;
        let expected = FingerprintBuilder::new(size_bytes).read_file(Cursor::new(&file))?;
        prop_assert_eq!(fingerprint.finish(), expected);

        let last_offset = (size_bytes - 1) / CHUNK_BYTES * CHUNK_BYTES;
        for offset in (0..size_bytes).step_by(7 * CHUNK_BYTES as usize).chain([last_offset]) {
            let (file, outboard, mut expected) = (Cursor::new(&file), Cursor::new(&outboard), vec![]);
            bao::encode::SliceExtractor::new_outboard(file.clone(), outboard, offset, CHUNK_BYTES)
                .read_to_end(&mut expected)?;
            for groups in [&hashed, &loaded] {
                prop_assert_eq!(&groups.open_chunk(file.clone(), offset)?.0, &expected);
            }
        }
    }
}
