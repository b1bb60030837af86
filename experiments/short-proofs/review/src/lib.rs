//! The layout of the banded tuple tree, as docs/reference/formats.md specifies it.

pub const WIDTH: usize = 20;
pub const LAYER_COUNT: usize = 20;

/// The granularity of a loss. Its units are tested together in bands, groups or tuples.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Level {
    Rows,
    Pages,
    Symbols,
}

pub struct Layout {
    pub mask_key: [u8; 32],
    pub band_count: usize,
    pub row_symbols: usize,
    pub page_symbols: usize,
}

impl Layout {
    pub fn new(mask_key: [u8; 32], size_bytes: usize) -> Self {
        let symbol_count = size_bytes.div_ceil(8);
        let mut row_symbols = 1;
        while 2560 * row_symbols < symbol_count {
            row_symbols *= 2;
        }
        let band_count = symbol_count.div_ceil(WIDTH * row_symbols);
        Self { mask_key, band_count, row_symbols, page_symbols: row_symbols.min(2048) }
    }

    pub fn get_unit_symbols(&self, level: Level) -> usize {
        match level {
            Level::Rows => self.row_symbols,
            Level::Pages => self.page_symbols,
            Level::Symbols => 1,
        }
    }

    pub fn read_stream(&self, domain: u8, index: usize, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        let mut hasher = blake3::Hasher::new_keyed(&self.mask_key);
        hasher.update(&[domain]).update(&(index as u64).to_le_bytes());
        hasher.finalize_xof().fill(&mut bytes);
        bytes
    }

    fn draw_shuffle(&self, domain: u8, index: usize, count: usize) -> Vec<u32> {
        let mut items = Vec::from_iter(0..count as u32);
        for (i, word) in self.read_stream(domain, index, 4 * count).as_chunks().0.iter().enumerate()
        {
            items.swap(i, (u32::from_le_bytes(*word) as usize * (i + 1)) >> 32);
        }
        items
    }

    /// Returns the `WIDTH` units of each band, group or tuple.
    pub fn list_members(&self, level: Level) -> Vec<[u32; WIDTH]> {
        let (parents, domain, count) = match level {
            Level::Rows => {
                let row_count = WIDTH * self.band_count;
                let rows =
                    (0..LAYER_COUNT).flat_map(|layer| self.draw_shuffle(0, layer, row_count));
                return Vec::from_iter(rows).as_chunks().0.to_vec();
            }
            Level::Pages => (Level::Rows, 1, self.row_symbols / self.page_symbols),
            Level::Symbols => (Level::Pages, 2, self.page_symbols),
        };
        let mut members = Vec::new();
        for (index, parent) in self.list_members(parents).iter().enumerate() {
            let shuffles: [_; WIDTH] =
                std::array::from_fn(|m| self.draw_shuffle(domain, WIDTH * index + m, count));
            members.extend((0..count).map(|position| {
                std::array::from_fn(|m| parent[m] * count as u32 + shuffles[m][position])
            }));
        }
        members
    }
}
