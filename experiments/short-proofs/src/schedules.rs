//! Scheduled proofs: the owner commits to the answer of each future period, and reveals one seed per
//! period. The table of seeds and the fallback to a long proof are not built.

use blake3::Hasher;

use crate::disk::MeteredFile;
use crate::tree::{MaskKey, Node, Subtree, count_paths_to_root, hash_payloads};
use crate::{Prover, draw_sample};

const PAGE_BYTES: usize = 4096;
const SAMPLE_COUNT: usize = 8;
/// 7.5 years of hourly periods.
const PERIOD_COUNT: usize = 1 << 16;
const SEGMENT_PAGES: usize = 256;

pub struct Schedule {
    key: MaskKey,
    tree: Subtree,
}

/// The hash is keyed by the period's secret token, so a provider cannot store it in advance.
fn hash_page(period: usize, page: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(&blake3::derive_key("schedule token", &period.to_le_bytes()), page).into()
}

fn compute_answer(key: MaskKey, page_hashes: &[[u8; 32]; SAMPLE_COUNT]) -> Node {
    let digest = Hasher::new_keyed(&key.0).update(page_hashes.as_flattened()).finalize();
    digest.as_bytes().as_chunks().0[0]
}

impl Schedule {
    /// Sorts the samples of all periods, so that one sequential read answers them.
    pub fn commit_file(key: MaskKey, file: &mut MeteredFile) -> Self {
        let page_count = file.size_bytes.div_ceil(PAGE_BYTES);
        let mut samples = Vec::from_iter((0..PERIOD_COUNT * SAMPLE_COUNT).map(|index| {
            let (period, sample) = (index / SAMPLE_COUNT, index % SAMPLE_COUNT);
            (draw_sample(period, sample, page_count), period, sample)
        }));
        samples.sort_unstable();
        let mut page_hashes = vec![[[0; 32]; SAMPLE_COUNT]; PERIOD_COUNT];
        let mut pages = vec![[0; PAGE_BYTES]; SEGMENT_PAGES];
        for segment in samples.chunk_by(|a, b| a.0 / SEGMENT_PAGES == b.0 / SEGMENT_PAGES) {
            let first_page = segment[0].0 / SEGMENT_PAGES * SEGMENT_PAGES;
            file.read_padded(first_page * PAGE_BYTES, pages.as_flattened_mut());
            for &(page, period, sample) in segment {
                page_hashes[period][sample] = hash_page(period, &pages[page - first_page]);
            }
        }
        let answers = Vec::from_iter(page_hashes.iter().map(|hashes| compute_answer(key, hashes)));
        let nodes = hash_payloads::<64>(0, 0, answers.as_flattened(), size_of::<Node>());
        Self { key, tree: Subtree::new(0, 0, nodes) }
    }
}

impl Prover for Schedule {
    fn count_index_bytes(&self) -> usize {
        size_of::<Node>() * PERIOD_COUNT
    }

    fn build_opening(&self, file: &mut MeteredFile, period: usize) -> Vec<u8> {
        let page_hashes = std::array::from_fn(|sample| {
            let page = draw_sample(period, sample, file.size_bytes.div_ceil(PAGE_BYTES));
            let mut bytes = [0; PAGE_BYTES];
            file.read_padded(page * PAGE_BYTES, &mut bytes);
            hash_page(period, &bytes)
        });
        let mut opening = compute_answer(self.key, &page_hashes).to_vec();
        self.tree.append_path(period, &mut opening);
        opening
    }

    fn count_valid_openings(&self, openings: &[(usize, Vec<u8>)]) -> usize {
        let root = self.tree.get_root();
        count_paths_to_root::<64>(openings, |period| period, size_of::<Node>(), root)
    }
}
