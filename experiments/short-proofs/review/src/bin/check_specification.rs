//! Rebuilds the tuple commitments of the test vectors, deletes real bytes, and forges a tuple root.

use std::collections::BTreeSet;

use short_proofs_review::{Layout, Level};

type Node = [u8; 16];

/// The size, the keyed commitment and the tuple commitment of `tuple_files` in docs/test-vectors.json.
const VECTORS: [(usize, &str, &str); 2] = [
    (
        1_048_579,
        "fcd0767f2878cb0794713d4777144faa7112ccd601ee000c6af29a388feda189",
        "fcd0767f2878cb0794713d4777144faab5405326381ab5cd1f9699853f10024b",
    ),
    (
        41_943_043,
        "31c6cb80837e54d9cf41c485d791424a97f97e3b187052aca677bba1d369ae30",
        "31c6cb80837e54d9cf41c485d791424a5c5c806d6e4ac6f0dcc211ad962b1f59",
    ),
];

fn split_commitment(text: &str) -> [Node; 2] {
    let digest = blake3::Hash::from_hex(text).expect("text has 64 hexadecimal digits");
    [0, 1].map(|half| digest.as_bytes().as_chunks().0[half])
}

fn hash_node(salt: &Node, level: usize, index: usize, payload: &[u8]) -> Node {
    let mut hasher = blake3::Hasher::new_keyed(b"proofledger/v3/compact-tree/node");
    hasher.update(salt).update(&(64 + level as u64).to_le_bytes());
    let digest = hasher.update(&(index as u64).to_le_bytes()).update(payload).finalize();
    digest.as_bytes().as_chunks().0[0]
}

fn build_tuples(layout: &Layout, file: &[u8]) -> Vec<[u8; 160]> {
    let mut tuples = Vec::new();
    for (group, members) in
        layout.list_members(Level::Symbols).chunks(layout.page_symbols).enumerate()
    {
        let masks = layout.read_stream(3, group, 160 * layout.page_symbols);
        tuples.extend(members.iter().zip(masks.as_chunks::<160>().0).map(|(symbols, mask)| {
            let read_byte = |i: usize| file.get(8 * symbols[i / 8] as usize + i % 8).unwrap_or(&0);
            std::array::from_fn(|i| read_byte(i) ^ mask[i])
        }));
    }
    tuples
}

/// The last level is the second half of the commitment.
fn build_levels([salt, keyed]: &[Node; 2], tuples: &[[u8; 160]]) -> Vec<Vec<Node>> {
    let leaves = tuples.iter().enumerate().map(|(index, tuple)| hash_node(salt, 0, index, tuple));
    let mut levels = vec![Vec::from_iter(leaves)];
    loop {
        let level = levels.len();
        let nodes = &mut levels[level - 1];
        let is_root = nodes.len() == 1;
        nodes.resize(nodes.len().next_multiple_of(2), if is_root { *keyed } else { [0; 16] });
        let parents = nodes.chunks(2).enumerate();
        let parents =
            parents.map(|(index, pair)| hash_node(salt, level, index, pair.as_flattened()));
        let parents = parents.collect();
        levels.push(parents);
        if is_root {
            return levels;
        }
    }
}

fn count_valid_openings(salt: &Node, levels: &[Vec<Node>], tuples: &[[u8; 160]]) -> usize {
    let (top, lower) = levels.split_last().expect("levels is not empty");
    let is_valid = |&index: &usize| {
        let leaf = hash_node(salt, 0, index, &tuples[index]);
        let node = lower.iter().enumerate().fold(leaf, |node, (level, nodes)| {
            let mut pair = [nodes[(index >> level) ^ 1]; 2];
            pair[(index >> level) % 2] = node;
            hash_node(salt, level + 1, index >> (level + 1), pair.as_flattened())
        });
        node == top[0]
    };
    (0..tuples.len()).filter(is_valid).count()
}

/// Returns the depths and sample counts for which two kinds of proof have one length.
fn list_ambiguous_lengths() -> BTreeSet<(usize, usize, usize)> {
    let compute_depth = |count: usize| count.next_power_of_two().ilog2() as usize;
    // Both depths are constant between two multiples of the smallest row.
    let depths = BTreeSet::from_iter(((1_usize << 20)..=1 << 33).step_by(512).map(|size_bytes| {
        let layout = Layout::new([0; 32], size_bytes);
        (compute_depth(size_bytes / 32), compute_depth(20 * layout.band_count * layout.row_symbols))
    }));
    let cases = depths.into_iter().flat_map(|(depth, tuple_depth)| {
        (1..=1024_usize).map(move |sample_count| (depth, tuple_depth, sample_count))
    });
    let is_ambiguous = |&(depth, tuple_depth, sample_count): &(usize, usize, usize)| {
        let leaf_bytes = sample_count * (32 + 16 * depth);
        [leaf_bytes, leaf_bytes + 112]
            .contains(&(sample_count.div_ceil(8) * (176 + 16 * tuple_depth)))
    };
    cases.filter(is_ambiguous).collect()
}

fn main() {
    for (size_bytes, keyed, expected) in VECTORS {
        let mut file = Vec::from_iter((0..size_bytes).map(|offset| (offset % 251) as u8));
        let mask_key = blake3::derive_key("proofledger/v3/compact-tree/mask", &file);
        let (layout, keyed) = (Layout::new(mask_key, size_bytes), split_commitment(keyed));
        let levels = build_levels(&keyed, &build_tuples(&layout, &file));
        assert_eq!(levels[levels.len() - 1][0], split_commitment(expected)[1], "size {size_bytes}");
        println!("size {size_bytes}: the commitment equals the test vector");
        if size_bytes > 2 << 20 {
            continue;
        }
        file[..size_bytes / 10].fill(0);
        let tuples = build_tuples(&layout, &file);
        let valid_count = count_valid_openings(&keyed[0], &levels, &tuples);
        println!("  first 10% zeroed: {valid_count} of {} openings are valid", tuples.len());
        let zeros = vec![[0; 160]; tuples.len()];
        let valid_count = count_valid_openings(&keyed[0], &build_levels(&keyed, &zeros), &zeros);
        println!("  tuple root of zeros beside the real keyed commitment: {valid_count} are valid");
    }
    println!("ambiguous lengths (depth, tuple depth, samples): {:?}", list_ambiguous_lengths());
}
