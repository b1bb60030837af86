//! Which symbols of a file form each tuple, and how a tuple is masked and hashed.
//!
//! The file is cut into rows. Each layer shuffles the rows into bands, the pages within each row, and
//! the symbols within each page. A group takes one page of each row of a band, and a tuple takes one
//! symbol of each page of a group. docs/reference/formats.md specifies that, and
//! journal/short-proofs.md derives the constants.

use std::io;
use std::ops::RangeInclusive;

use blake3::Hasher;

use super::{FileKeys, LANE_COUNT, NODE_KEY, NodeRange, truncate_digest, write_block};
use crate::merkle::hash_blocks;

/// The sizes of the files that have a tuple commitment.
pub const TUPLE_FILE_BYTES: RangeInclusive<u64> = 1 << 20..=1 << 33;
/// The symbols of a tuple, and so the reads of a proof.
pub const TUPLE_WIDTH: usize = 20;
/// The tuples that contain each symbol, and so the passes over a file that build its tree.
pub const LAYER_COUNT: u64 = 20;
pub const SYMBOL_BYTES: usize = 8;
pub const TUPLE_BYTES: usize = TUPLE_WIDTH * SYMBOL_BYTES;
/// One tuple replaces this many of `proof_sample_count`.
pub const SAMPLES_PER_TUPLE: u32 = 8;
/// The level of the hash of a tuple. The file's tree has only lower levels.
pub const TUPLE_LEVEL: u32 = 64;
/// The salt, the level, the index and the tuple, which are three BLAKE3 blocks.
pub(super) const TUPLE_INPUT_BYTES: usize = 32 + TUPLE_BYTES;

const MAX_ROW_COUNT: u64 = 2560;
/// A page has at most 16 KiB.
const MAX_GROUP_HEIGHT: u32 = 11;

pub type Tuple = [u8; TUPLE_BYTES];

#[derive(Clone, Copy)]
enum StreamDomain {
    Rows = 0,
    Pages = 1,
    Symbols = 2,
    Mask = 3,
}

/// The shape of the tuple tree of one file size. A height counts the levels above [`TUPLE_LEVEL`].
#[derive(Clone, Copy, Debug)]
pub struct TupleLayout {
    /// The bands of one layer.
    layer_bands: u64,
    /// A row has `2^band_height` symbols, and a band as many tuples.
    pub(super) band_height: u32,
    /// The same for a page and a group.
    pub(super) group_height: u32,
}

impl TupleLayout {
    /// Returns `None` unless `size_bytes` is in [`TUPLE_FILE_BYTES`].
    pub fn new(size_bytes: u64) -> Option<Self> {
        TUPLE_FILE_BYTES.contains(&size_bytes).then(|| {
            let symbol_count = size_bytes.div_ceil(SYMBOL_BYTES as u64);
            let band_height = symbol_count.div_ceil(MAX_ROW_COUNT).next_power_of_two().ilog2();
            let layer_bands = symbol_count.div_ceil((TUPLE_WIDTH as u64) << band_height);
            Self { layer_bands, band_height, group_height: band_height.min(MAX_GROUP_HEIGHT) }
        })
    }

    /// Returns the number of nodes at `height`. Height 0 has one node per tuple.
    pub fn count_nodes(&self, height: u32) -> u64 {
        ((LAYER_COUNT * self.layer_bands) << self.band_height).div_ceil(1 << height)
    }

    /// Returns the height of the root.
    pub fn compute_depth(&self) -> u32 {
        self.count_nodes(0).next_power_of_two().ilog2()
    }

    /// Returns the length of one opening: a tuple, a sibling for each height below the root, and the
    /// root's sibling, which is the second half of the keyed commitment.
    pub fn compute_opening_bytes(&self) -> usize {
        TUPLE_BYTES + super::NODE_BYTES * (self.compute_depth() as usize + 1)
    }

    pub fn get_row_bytes(&self) -> usize {
        SYMBOL_BYTES << self.band_height
    }

    pub(super) fn get_page_bytes(&self) -> usize {
        SYMBOL_BYTES << self.group_height
    }

    /// Returns the groups of a band, which equal the pages of a row in number.
    pub(super) fn count_band_groups(&self) -> u64 {
        1 << (self.band_height - self.group_height)
    }
}

/// The pages that the groups of one band read.
pub(super) struct Band {
    /// The index in the file of each member's row.
    pub rows: [u64; TUPLE_WIDTH],
    /// For each member, the index in its row of the page of each group.
    page_orders: [Vec<u32>; TUPLE_WIDTH],
}

impl Band {
    /// Returns the index in its row of the page that `member` contributes to `group`.
    pub fn get_page(&self, group: u64, member: usize) -> usize {
        let order = &self.page_orders[member];
        order[group as usize % order.len()] as usize
    }
}

/// The tuples of one file. Their order is as secret as the mask key.
#[derive(Clone, Copy)]
pub struct TupleTree {
    pub keys: FileKeys,
    pub layout: TupleLayout,
}

impl TupleTree {
    /// Returns `None` unless the file's size is in [`TUPLE_FILE_BYTES`].
    pub fn new(keys: FileKeys) -> Option<Self> {
        TupleLayout::new(keys.size_bytes).map(|layout| Self { keys, layout })
    }

    fn open_stream(&self, domain: StreamDomain, index: u64) -> blake3::OutputReader {
        let mut hasher = Hasher::new_keyed(&self.keys.mask_key);
        hasher.update(&[domain as u8]).update(&index.to_le_bytes()).finalize_xof()
    }

    fn shuffle_items<T>(&self, domain: StreamDomain, index: u64, items: &mut [T]) {
        let mut words = vec![[0; 4]; items.len()];
        self.open_stream(domain, index).fill(words.as_flattened_mut());
        for (position, word) in words.into_iter().enumerate() {
            let product = u64::from(u32::from_le_bytes(word)).wrapping_mul(position as u64 + 1);
            items.swap(position, (product >> 32) as usize);
        }
    }

    fn draw_permutation(&self, domain: StreamDomain, index: u64, length: u64) -> Vec<u32> {
        let mut permutation = Vec::from_iter(0..length as u32);
        self.shuffle_items(domain, index, &mut permutation);
        permutation
    }

    /// `band` counts the bands of all layers.
    pub(super) fn draw_band(&self, band: u64) -> Band {
        let (layer_bands, width) = (self.layout.layer_bands, TUPLE_WIDTH as u64);
        let rows =
            self.draw_permutation(StreamDomain::Rows, band / layer_bands, width * layer_bands);
        let draw_pages = |member| {
            let page_count = self.layout.count_band_groups();
            self.draw_permutation(StreamDomain::Pages, width * band + member as u64, page_count)
        };
        Band {
            rows: rows.as_chunks().0[(band % layer_bands) as usize].map(u64::from),
            page_orders: std::array::from_fn(draw_pages),
        }
    }

    /// Returns the offset in the file of the page that `member` of `band` contributes to `group`.
    pub(super) fn locate_page(&self, band: &Band, group: u64, member: usize) -> u64 {
        let offset_in_row = band.get_page(group, member) * self.layout.get_page_bytes();
        band.rows[member] * self.layout.get_row_bytes() as u64 + offset_in_row as u64
    }

    /// Returns the offset in the file of each symbol of a tuple. One after the file's end is padding.
    pub fn locate_symbols(&self, tuple_index: u64) -> [u64; TUPLE_WIDTH] {
        let (group, page_symbols) =
            (tuple_index >> self.layout.group_height, 1 << self.layout.group_height);
        let band = self.draw_band(tuple_index >> self.layout.band_height);
        std::array::from_fn(|member| {
            let stream_index = group * TUPLE_WIDTH as u64 + member as u64;
            let symbols = self.draw_permutation(StreamDomain::Symbols, stream_index, page_symbols);
            let symbol = u64::from(symbols[(tuple_index % page_symbols) as usize]);
            self.locate_page(&band, group, member) + symbol * SYMBOL_BYTES as u64
        })
    }

    /// Returns the masks of `count` tuples from `first_tuple` on. They are the tuples of a file of zeros.
    pub fn compute_masks(&self, first_tuple: u64, count: usize) -> Vec<Tuple> {
        let (mut masks, group_height) = (vec![[0; TUPLE_BYTES]; count], self.layout.group_height);
        let (mut tuple_index, mut remaining) = (first_tuple, &mut masks[..]);
        while !remaining.is_empty() {
            let position = tuple_index as usize % (1 << group_height);
            let length = remaining.len().min((1 << group_height) - position);
            let part = remaining.split_off_mut(..length).expect("length is in range");
            let mut stream = self.open_stream(StreamDomain::Mask, tuple_index >> group_height);
            stream.set_position((position * TUPLE_BYTES) as u64);
            stream.fill(part.as_flattened_mut());
            tuple_index += length as u64;
        }
        masks
    }

    /// Returns the tuples of `group`. `read_page` fills its buffer with the page of a member.
    pub(super) fn build_group(
        &self,
        group: u64,
        mut read_page: impl FnMut(usize, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Vec<Tuple>> {
        let mut symbols = vec![[0; SYMBOL_BYTES]; 1 << self.layout.group_height];
        let mut tuples = self.compute_masks(group << self.layout.group_height, symbols.len());
        for member in 0..TUPLE_WIDTH {
            read_page(member, symbols.as_flattened_mut())?;
            let stream_index = group * TUPLE_WIDTH as u64 + member as u64;
            self.shuffle_items(StreamDomain::Symbols, stream_index, &mut symbols);
            for (tuple, &symbol) in tuples.iter_mut().zip(&symbols) {
                let masked = &mut tuple.as_chunks_mut().0[member];
                *masked = (u64::from_ne_bytes(*masked) ^ u64::from_ne_bytes(symbol)).to_ne_bytes();
            }
        }
        Ok(tuples)
    }

    /// Returns the nodes of height 0 for `tuples`, which start at `first_index`.
    pub fn hash_tuples(&self, first_index: u64, tuples: &[Tuple]) -> NodeRange {
        let mut nodes = Vec::with_capacity(tuples.len() + 1);
        let mut inputs = [[0; TUPLE_INPUT_BYTES]; LANE_COUNT];
        let mut digests = [[0; 32]; LANE_COUNT];
        for batch in tuples.chunks(LANE_COUNT) {
            let indexes = first_index + nodes.len() as u64..;
            for ((input, tuple), index) in inputs.iter_mut().zip(batch).zip(indexes) {
                write_block(input, &self.keys.salt, TUPLE_LEVEL, index, tuple);
            }
            hash_blocks(NODE_KEY, &inputs[..batch.len()], &mut digests);
            nodes.extend(digests[..batch.len()].iter().map(truncate_digest));
        }
        NodeRange { level: TUPLE_LEVEL, first_index, nodes }
    }
}
