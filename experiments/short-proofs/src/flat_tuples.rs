//! The flat tuple tree: each of 16 layers shuffles all 8 KiB chunks of the file into groups of 16.
//! A tuple is a secret tag and one 16-byte symbol of each chunk of a group.

use crate::disk::MeteredFile;
use crate::tree::{MaskKey, Node, Subtree, count_paths_to_root, hash_payloads};
use crate::{Prover, draw_sample};

const TUPLE_WIDTH: usize = 16;
const LAYER_COUNT: usize = 16;
const GROUP_LEVEL: usize = 9;
const CHUNK_SYMBOLS: usize = 1 << GROUP_LEVEL;
const CHUNK_BYTES: usize = 16 * CHUNK_SYMBOLS;
const TUPLE_BYTES: usize = 16 + 16 * TUPLE_WIDTH;
const INPUT_BYTES: usize = 320;

pub struct FlatTuples {
    key: MaskKey,
    /// The tree above the roots of the groups.
    upper: Subtree,
}

impl FlatTuples {
    pub fn commit_file(key: MaskKey, file: &mut MeteredFile) -> Self {
        let mut roots = Vec::new();
        for layer in 0..LAYER_COUNT {
            for chunks in shuffle_chunks(key, file, layer).chunks(TUPLE_WIDTH) {
                roots.push(hash_group(key, file, roots.len(), chunks).1.get_root());
            }
        }
        Self { key, upper: Subtree::new(GROUP_LEVEL, 0, roots) }
    }

    fn select_tuple(&self, period: usize) -> usize {
        draw_sample(period, 0, self.upper.count_lowest_nodes() * CHUNK_SYMBOLS)
    }
}

fn shuffle_chunks(key: MaskKey, file: &MeteredFile, layer: usize) -> Vec<usize> {
    let chunk_count = file.size_bytes.div_ceil(CHUNK_BYTES).next_multiple_of(TUPLE_WIDTH);
    key.draw_permutation(1, layer, chunk_count)
}

/// Returns the tuples and the subtree of `group`, which consists of `chunks`.
fn hash_group(
    key: MaskKey,
    file: &mut MeteredFile,
    group: usize,
    chunks: &[usize],
) -> (Vec<u8>, Subtree) {
    let tags = key.read_stream(2, group, CHUNK_BYTES);
    let mut tuples: Vec<[Node; 1 + TUPLE_WIDTH]> =
        tags.as_chunks().0.iter().map(|&tag| [tag; _]).collect();
    for (member, &chunk) in chunks.iter().enumerate() {
        let mut symbols = [[0; 16]; CHUNK_SYMBOLS];
        file.read_padded(chunk * CHUNK_BYTES, symbols.as_flattened_mut());
        key.apply_mask(0, chunk, symbols.as_flattened_mut());
        key.shuffle_items(3, group * TUPLE_WIDTH + member, &mut symbols);
        tuples.iter_mut().zip(symbols).for_each(|(tuple, symbol)| tuple[1 + member] = symbol);
    }
    let (tuples, first_tuple) = (tuples.into_flattened().into_flattened(), group * CHUNK_SYMBOLS);
    let nodes = hash_payloads::<INPUT_BYTES>(0, first_tuple, &tuples, TUPLE_BYTES);
    (tuples, Subtree::new(0, first_tuple, nodes))
}

impl Prover for FlatTuples {
    fn count_index_bytes(&self) -> usize {
        size_of::<Node>() * self.upper.count_lowest_nodes()
    }

    fn build_opening(&self, file: &mut MeteredFile, period: usize) -> Vec<u8> {
        let tuple = self.select_tuple(period);
        let (group, layer_groups) =
            (tuple / CHUNK_SYMBOLS, self.upper.count_lowest_nodes() / LAYER_COUNT);
        let order = shuffle_chunks(self.key, file, group / layer_groups);
        let chunks = &order[group % layer_groups * TUPLE_WIDTH..][..TUPLE_WIDTH];
        let (tuples, lower) = hash_group(self.key, file, group, chunks);
        let mut opening = tuples[tuple % CHUNK_SYMBOLS * TUPLE_BYTES..][..TUPLE_BYTES].to_vec();
        lower.append_path(tuple, &mut opening);
        self.upper.append_path(tuple, &mut opening);
        opening
    }

    fn count_valid_openings(&self, openings: &[(usize, Vec<u8>)]) -> usize {
        let (select_leaf, root) = (|period| self.select_tuple(period), self.upper.get_root());
        count_paths_to_root::<INPUT_BYTES>(openings, select_leaf, TUPLE_BYTES, root)
    }
}
