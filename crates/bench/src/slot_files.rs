//! The few synthetic files that all slots of a run share, and the evidence that they give.
//!
//! The samples of an opening depend on its slot, so validators gain nothing from the sharing.

use std::fs::File;
use std::io::{self, BufReader, Cursor, Read, Seek, SeekFrom};
use std::path::Path;

use proofledger_types::compact::{self, FileKeys, KeySigner, LEAF_BYTES, NodeRange};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    CHUNK_BYTES, Evidence, Parameters, ProofScheme, ProtocolVersion, SlotContent, SlotId, Statement,
};
use rayon::prelude::*;

const FILE_COUNT: u8 = 3;
/// The levels of a `compact` tree that stay in memory. They take at most 128 MiB, and leave 31 hashes
/// per opening of a 1.5 GB file, where a provider's index leaves 1,700.
const STORED_LEVEL_COUNT: u32 = 22;
/// One task hashes the subtree of this level.
const TASK_LEVEL: u32 = 13;

pub struct SlotFiles {
    seed: TestnetSeed,
    parameters: Parameters,
    /// Empty under `token`.
    files: Vec<(SlotContent, Tree)>,
}

enum Tree {
    Merkle { file: SyntheticFile, outboard: Vec<u8> },
    Compact(Box<CompactTree>),
}

impl SlotFiles {
    /// `compact` commitments are keyed if a genesis of `version` can open those.
    pub fn new(
        seed: TestnetSeed,
        version: ProtocolVersion,
        parameters: Parameters,
        size_bytes: u64,
    ) -> Self {
        let build_file = |byte| {
            let file = SyntheticFile { byte, size_bytes, position: 0 };
            let (commitment, tree) = match parameters.proof_scheme {
                ProofScheme::Token => return None,
                ProofScheme::Merkle => {
                    let mut outboard = Vec::new();
                    let mut encoder =
                        bao::encode::Encoder::new_outboard(Cursor::new(&mut outboard));
                    let mut reader = BufReader::with_capacity(1 << 16, file);
                    let root = io::copy(&mut reader, &mut encoder).and_then(|_| encoder.finalize());
                    (root.expect(NO_IO_ERROR).into(), Tree::Merkle { file, outboard })
                }
                ProofScheme::Compact => {
                    let tree = CompactTree::new(file);
                    let commitment = tree.keys.build_commitment(tree.root);
                    let mut content = SlotContent { commitment, size_bytes };
                    if version >= compact::KEYED_COMMITMENT_VERSION {
                        content = tree.keys.compute_keyed_content(content);
                    }
                    (content.commitment, Tree::Compact(tree.into()))
                }
            };
            Some((SlotContent { commitment, size_bytes }, tree))
        };
        let files = (0..FILE_COUNT).into_par_iter().filter_map(build_file).collect();
        Self { seed, parameters, files }
    }

    pub fn scheme(&self) -> ProofScheme {
        self.parameters.proof_scheme
    }

    fn get_file(&self, slot: SlotId) -> Option<&(SlotContent, Tree)> {
        self.files.get(slot.to_usize() % usize::from(FILE_COUNT))
    }

    pub fn get_content(&self, slot: SlotId) -> SlotContent {
        self.get_file(slot).map_or_else(|| self.seed.derive_slot_content(slot), |file| file.0)
    }

    pub fn build_evidence(&self, slot: SlotId, statement: &Statement) -> Evidence {
        match self.get_file(slot) {
            None => Evidence::Token(statement.compute_token()),
            Some((_, Tree::Merkle { file, outboard })) => statement
                .open_chunks(&self.parameters, *file, Cursor::new(outboard))
                .expect(NO_IO_ERROR),
            Some((content, Tree::Compact(tree))) => {
                let leaf_indexes = statement.iter_sample_leaves(&self.parameters);
                let opening_bytes = compact::compute_opening_bytes(content.size_bytes);
                let mut openings = Vec::with_capacity(leaf_indexes.len() * opening_bytes);
                leaf_indexes.for_each(|leaf_index| tree.append_opening(leaf_index, &mut openings));
                statement.finish_openings(
                    tree.signer,
                    tree.keys.build_commitment(tree.root),
                    openings,
                )
            }
        }
    }

    /// Returns whether a sample of `statement` lies in the last `lost_fraction` of its file.
    pub fn samples_lost_part(&self, statement: &Statement, lost_fraction: f64) -> bool {
        let kept_bytes = statement.content.size_bytes as f64 * (1.0 - lost_fraction);
        let is_lost = |offset: u64, length: u64| {
            (offset + length).min(statement.content.size_bytes) as f64 > kept_bytes
        };
        match statement.scheme {
            ProofScheme::Token => false,
            ProofScheme::Merkle => statement
                .iter_sample_offsets(&self.parameters)
                .any(|offset| is_lost(offset, CHUNK_BYTES)),
            ProofScheme::Compact => statement
                .iter_sample_leaves(&self.parameters)
                .any(|leaf_index| is_lost(leaf_index * LEAF_BYTES as u64, LEAF_BYTES as u64)),
        }
    }
}

/// Writes the files that all slots share to `directory`.
pub(crate) fn write_slot_files(directory: &Path, size_bytes: u64) -> io::Result<()> {
    (0..FILE_COUNT).try_for_each(|byte| {
        let file = SyntheticFile { byte, size_bytes, position: 0 };
        let mut output = File::create(directory.join(format!("file-{byte}")))?;
        io::copy(&mut BufReader::with_capacity(1 << 20, file), &mut output).map(drop)
    })
}

/// Changes the last byte that a verifier hashes or compares. For a keyed commitment that is in the
/// signature, so about half of the `compact` forgeries change their first leaf instead.
pub(crate) fn forge_evidence(evidence: &mut Evidence) {
    let bytes = match evidence {
        Evidence::Token(token) => &mut token.0[..],
        Evidence::Merkle(openings) => &mut openings.last_mut().expect("there is a sample").0,
        Evidence::Compact(openings) if openings.0[0] % 2 == 0 => &mut openings.0[..LEAF_BYTES],
        Evidence::Compact(openings) => &mut openings.0,
        Evidence::Extent(proof) => &mut proof.0,
    };
    *bytes.last_mut().expect("evidence is not empty") ^= 1;
}

const NO_IO_ERROR: &str = "a synthetic file has no read errors";

/// A file that repeats one byte. The mask of `compact` still makes all its leaves differ.
#[derive(Clone, Copy)]
struct SyntheticFile {
    byte: u8,
    size_bytes: u64,
    position: u64,
}

impl Read for SyntheticFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.size_bytes.saturating_sub(self.position).min(buffer.len() as u64);
        buffer[..length as usize].fill(self.byte);
        self.position += length;
        Ok(length as usize)
    }
}

impl Seek for SyntheticFile {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        self.position = match target {
            SeekFrom::Start(position) => position,
            SeekFrom::End(offset) => self.size_bytes.saturating_add_signed(offset),
            SeekFrom::Current(offset) => self.position.saturating_add_signed(offset),
        };
        Ok(self.position)
    }
}

struct CompactTree {
    file: SyntheticFile,
    keys: FileKeys,
    signer: KeySigner,
    /// The level of `levels[0]`. An opening recomputes the lower ones.
    first_level: u32,
    /// The levels below the root.
    levels: Vec<NodeRange>,
    root: compact::Node,
}

impl CompactTree {
    fn new(file: SyntheticFile) -> Self {
        let (keys, _) = FileKeys::derive(file).expect(NO_IO_ERROR);
        let depth = compact::compute_depth(file.size_bytes);
        let first_level = depth.saturating_sub(STORED_LEVEL_COUNT);
        let mut tree =
            Self { file, keys, signer: keys.into(), first_level, levels: Vec::new(), root: [0; _] };
        let task_level = TASK_LEVEL.max(first_level);
        let tasks = (0..compact::count_nodes(file.size_bytes, task_level)).into_par_iter();
        let nodes = tasks.flat_map_iter(|index| {
            let leaves = tree.read_subtree(task_level, index);
            let range = keys.hash_leaves(index << task_level, &leaves);
            keys.hash_to_level(range, first_level, |_| {}).nodes
        });
        let lowest = NodeRange { level: first_level, first_index: 0, nodes: nodes.collect() };
        let top = keys.hash_to_level(lowest, depth, |range| tree.levels.push(range.clone()));
        Self { root: top.nodes[0], ..tree }
    }

    /// Returns the leaves below node `index` of `level`.
    fn read_subtree(&self, level: u32, index: u64) -> Vec<[u8; LEAF_BYTES]> {
        let read_file = |position, buffer: &mut [u8]| {
            SyntheticFile { position, ..self.file }.read_exact(buffer)
        };
        self.keys.read_leaves(index << level, 1 << level, read_file).expect(NO_IO_ERROR)
    }

    fn append_opening(&self, leaf_index: u64, output: &mut Vec<u8>) {
        let index = leaf_index >> self.first_level;
        let leaves = self.read_subtree(self.first_level, index);
        output.extend(leaves[leaf_index as usize % (1 << self.first_level)]);
        let mut append_sibling = |range: &NodeRange| output.extend(range.get_sibling(leaf_index));
        let range = self.keys.hash_leaves(index << self.first_level, &leaves);
        self.keys.hash_to_level(range, self.first_level, &mut append_sibling);
        self.levels.iter().for_each(append_sibling);
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::{Digest, LATEST_PROTOCOL_VERSION, Obligation};

    use super::*;

    fn build_case(scheme: ProofScheme, size_bytes: u64, slot: u32) -> (SlotFiles, Statement) {
        let parameters = Parameters::default().with_scheme(scheme);
        let files = SlotFiles::new(TestnetSeed(1), LATEST_PROTOCOL_VERSION, parameters, size_bytes);
        let (slot, seed) = (SlotId(slot), Digest([1; 32]));
        let obligation = Obligation::Proof { slot, period: 0 };
        let statement = Statement::new(obligation, seed, files.get_content(slot), scheme);
        (files, statement)
    }

    #[test]
    fn evidence_is_valid_until_it_is_forged() {
        use ProofScheme::*;
        let cases = [Token, Merkle, Compact].map(|scheme| [(scheme, 1), (scheme, 300_001)]);
        for (scheme, size_bytes) in cases.into_iter().flatten().chain([(Compact, 140_000_001)]) {
            let (files, statement) = build_case(scheme, size_bytes, 4);
            let mut evidence = files.build_evidence(SlotId(4), &statement);
            assert!(statement.verify_evidence(&files.parameters, &evidence), "{statement:?}");
            forge_evidence(&mut evidence);
            assert!(!statement.verify_evidence(&files.parameters, &evidence), "{statement:?}");
        }
    }

    #[test]
    fn eight_samples_meet_a_lost_tenth_in_57_percent_of_the_periods() {
        for scheme in [ProofScheme::Merkle, ProofScheme::Compact] {
            let (files, statement) = build_case(scheme, 100 << 10, 0);
            let failures = (0..1000_u32).filter(|seed| {
                let seed = Digest::hash_value("seed", seed);
                files.samples_lost_part(&Statement { seed, ..statement }, 0.1)
            });
            assert!((520..620).contains(&failures.count()), "{scheme:?}");
        }
    }
}
