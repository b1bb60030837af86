//! The banded tuple tree, as journal/short-proofs.md specifies it.
//!
//! The file is cut into at most 2,560 rows. Each of 20 layers shuffles the rows into bands of 20, the
//! pages within each row, and the symbols within each page. So a commitment needs only whole rows.

use crate::disk::MeteredFile;
use crate::tree::{HEADER_BYTES, MaskKey, Node, Subtree, count_paths_to_root, hash_payloads};
use crate::{Prover, draw_sample};

pub const TUPLE_WIDTH: usize = 20;
pub const LAYER_COUNT: usize = 20;
const SYMBOL_BYTES: usize = 8;
const TUPLE_BYTES: usize = SYMBOL_BYTES * TUPLE_WIDTH;
const INPUT_BYTES: usize = HEADER_BYTES + TUPLE_BYTES;
const MAX_ROW_COUNT: usize = 2560;
const MAX_PAGE_SYMBOLS: usize = 2048;

#[derive(Clone, Copy)]
struct Layout {
    key: MaskKey,
    /// The bands of one layer.
    band_count: usize,
    row_pages: usize,
    page_symbols: usize,
}

impl Layout {
    fn new(key: MaskKey, size_bytes: usize) -> Self {
        let symbol_count = size_bytes.div_ceil(SYMBOL_BYTES);
        let row_symbols = symbol_count.div_ceil(MAX_ROW_COUNT).next_power_of_two();
        let page_symbols = row_symbols.min(MAX_PAGE_SYMBOLS);
        let band_count = symbol_count.div_ceil(TUPLE_WIDTH * row_symbols);
        Self { key, band_count, row_pages: row_symbols / page_symbols, page_symbols }
    }

    fn list_rows(&self, band: usize) -> Vec<usize> {
        let row_count = TUPLE_WIDTH * self.band_count;
        let order = self.key.draw_permutation(0, band / self.band_count, row_count);
        order[band % self.band_count * TUPLE_WIDTH..][..TUPLE_WIDTH].to_vec()
    }

    fn list_pages(&self, band: usize, member: usize) -> Vec<usize> {
        self.key.draw_permutation(1, band * TUPLE_WIDTH + member, self.row_pages)
    }

    /// Returns the tuples and the subtree of `group`. `read_page` fills its buffer with a member's page.
    fn hash_group(
        &self,
        group: usize,
        mut read_page: impl FnMut(usize, &mut [u8]),
    ) -> (Vec<u8>, Subtree) {
        let mut tuples = vec![[[0; SYMBOL_BYTES]; TUPLE_WIDTH]; self.page_symbols];
        let mut symbols = vec![[0; SYMBOL_BYTES]; self.page_symbols];
        for member in 0..TUPLE_WIDTH {
            read_page(member, symbols.as_flattened_mut());
            self.key.shuffle_items(2, group * TUPLE_WIDTH + member, &mut symbols);
            tuples.iter_mut().zip(&symbols).for_each(|(tuple, &symbol)| tuple[member] = symbol);
        }
        let mut tuples = tuples.into_flattened().into_flattened();
        self.key.apply_mask(3, group, &mut tuples);
        let first_tuple = group * self.page_symbols;
        let nodes = hash_payloads::<INPUT_BYTES>(0, first_tuple, &tuples, TUPLE_BYTES);
        (tuples, Subtree::new(0, first_tuple, nodes))
    }
}

pub struct BandedTuples {
    layout: Layout,
    /// The tree above the roots of the groups.
    upper: Subtree,
}

impl BandedTuples {
    pub fn commit_file(key: MaskKey, file: &mut MeteredFile) -> Self {
        let layout = Layout::new(key, file.size_bytes);
        let page_bytes = layout.page_symbols * SYMBOL_BYTES;
        let (mut rows, mut roots) =
            (vec![vec![0; layout.row_pages * page_bytes]; TUPLE_WIDTH], Vec::new());
        for band in 0..LAYER_COUNT * layout.band_count {
            for (bytes, row) in rows.iter_mut().zip(layout.list_rows(band)) {
                file.read_padded(row * bytes.len(), bytes);
            }
            let pages: [_; TUPLE_WIDTH] =
                std::array::from_fn(|member| layout.list_pages(band, member));
            for group in band * layout.row_pages..(band + 1) * layout.row_pages {
                let (_, subtree) = layout.hash_group(group, |member, output| {
                    let page = pages[member][group % layout.row_pages];
                    output.copy_from_slice(&rows[member][page * page_bytes..][..page_bytes]);
                });
                roots.push(subtree.get_root());
            }
        }
        Self { layout, upper: Subtree::new(layout.page_symbols.ilog2() as usize, 0, roots) }
    }

    fn select_tuple(&self, period: usize) -> usize {
        draw_sample(period, 0, self.upper.count_lowest_nodes() * self.layout.page_symbols)
    }
}

impl Prover for BandedTuples {
    fn count_index_bytes(&self) -> usize {
        size_of::<Node>() * self.upper.count_lowest_nodes()
    }

    fn build_opening(&self, file: &mut MeteredFile, period: usize) -> Vec<u8> {
        let (layout, tuple) = (self.layout, self.select_tuple(period));
        let group = tuple / layout.page_symbols;
        let band = group / layout.row_pages;
        let rows = layout.list_rows(band);
        let (tuples, lower) = layout.hash_group(group, |member, output| {
            let page = layout.list_pages(band, member)[group % layout.row_pages];
            file.read_padded((rows[member] * layout.row_pages + page) * output.len(), output);
        });
        let mut opening =
            tuples[tuple % layout.page_symbols * TUPLE_BYTES..][..TUPLE_BYTES].to_vec();
        lower.append_path(tuple, &mut opening);
        self.upper.append_path(tuple, &mut opening);
        opening
    }

    fn count_valid_openings(&self, openings: &[(usize, Vec<u8>)]) -> usize {
        let (select_leaf, root) = (|period| self.select_tuple(period), self.upper.get_root());
        count_paths_to_root::<INPUT_BYTES>(openings, select_leaf, TUPLE_BYTES, root)
    }
}
