//! The few synthetic files that all slots of a run share, and the evidence that they give.
//!
//! The samples of an opening depend on its slot, so validators gain nothing from the sharing.

mod tuples;

use std::fs::File;
use std::io::{self, BufReader, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use proofledger_types::compact::{
    self, CommitmentKind, EXTENT_BYTES, EXTENT_LEVEL, ExtentProof, FileKeys, FileRoots, KeySigner,
    LEAF_BYTES, NODE_BYTES, NodeRange, TUPLE_FILE_BYTES, TupleTree,
};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    CHUNK_BYTES, Digest, Evidence, LeafOpenings, Obligation, Parameters, ProofScheme,
    ProtocolVersion, SlotContent, SlotId, Statement,
};
use rayon::prelude::*;

use self::tuples::ZeroTuples;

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
    Merkle {
        file: SyntheticFile,
        outboard: Vec<u8>,
    },
    Compact(Box<CompactTree>),
    /// With the link that follows the openings of a response.
    Tuples(Box<(CompactTree, ZeroTuples, Vec<u8>)>),
}

impl SlotFiles {
    /// `compact` commitments are of `kind`, or of the newest earlier one that a genesis of `version` can open.
    pub fn new(
        seed: TestnetSeed,
        (version, kind): (ProtocolVersion, CommitmentKind),
        parameters: Parameters,
        size_bytes: u64,
    ) -> Self {
        let has_tuples = (parameters.proof_scheme, kind)
            == (ProofScheme::Compact, CommitmentKind::Tuple)
            && version >= compact::TUPLE_COMMITMENT_VERSION
            && TUPLE_FILE_BYTES.contains(&size_bytes);
        // All slots with a tuple commitment share the first file, which has only zeros.
        let file_count = if has_tuples { 1 } else { FILE_COUNT };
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
                    match TupleTree::new(tree.keys).filter(|_| has_tuples) {
                        Some(tuple_tree) => tree.add_tuples(ZeroTuples::new(tuple_tree, content)),
                        None => (content.commitment, Tree::Compact(tree.into())),
                    }
                }
            };
            Some((SlotContent { commitment, size_bytes }, tree))
        };
        let files = (0..file_count).into_par_iter().filter_map(build_file).collect();
        Self { seed, parameters, files }
    }

    pub fn scheme(&self) -> ProofScheme {
        self.parameters.proof_scheme
    }

    fn get_file(&self, slot: SlotId) -> Option<&(SlotContent, Tree)> {
        self.files.get(slot.to_usize() % self.files.len().max(1))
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
            Some((_, Tree::Tuples(trees))) if let Some(index) = statement.extent_index => {
                trees.0.open_extent(index, &trees.2)
            }
            Some((content, Tree::Compact(tree))) if let Some(index) = statement.extent_index => {
                let link =
                    FileRoots { root: tree.root, tuple_root: None }.find_link(tree.keys, *content);
                tree.open_extent(index, &link.expect("the content has this root").to_bytes())
            }
            Some((_, Tree::Tuples(trees))) => {
                let (tree, tuples, link) = &**trees;
                Evidence::Compact(LeafOpenings(match statement.obligation {
                    Obligation::Proof { .. } => {
                        let mut proof = tuples.build_proof(statement, &self.parameters);
                        if !statement.omits_tuple_leaf {
                            tree.append_opening(
                                statement.draw_tuple_leaf(&self.parameters),
                                &mut proof,
                            );
                            proof.extend(link);
                        }
                        proof
                    }
                    Obligation::Response { .. } => {
                        [&tree.open_samples(statement, &self.parameters)[..], link].concat()
                    }
                }))
            }
            Some((_, Tree::Compact(tree))) => {
                let openings = tree.open_samples(statement, &self.parameters);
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
        if let (Some((_, Tree::Tuples(trees))), Obligation::Proof { .. }) =
            (self.files.first(), statement.obligation)
        {
            let leaf_offset = statement.draw_tuple_leaf(&self.parameters) * LEAF_BYTES as u64;
            return !statement.omits_tuple_leaf && is_lost(leaf_offset, LEAF_BYTES as u64)
                || trees.1.samples_lost_symbol(statement, &self.parameters, is_lost);
        }
        match statement.scheme {
            _ if let Some(index) = statement.extent_index => {
                is_lost(index * EXTENT_BYTES, EXTENT_BYTES)
            }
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

/// Returns the levels at `heights` of a tree with `leaf_count` leaves, and its root, which is at their end.
/// `hash_lowest` returns a number of nodes of height 0, from an index on.
fn store_levels(
    keys: &FileKeys,
    leaf_count: u64,
    heights: Range<u32>,
    hash_lowest: impl Fn(u64, usize) -> NodeRange + Sync,
) -> (Vec<NodeRange>, compact::Node) {
    let (base_level, task_leaves) = (hash_lowest(0, 1).level, 1 << TASK_LEVEL.max(heights.start));
    let level = base_level + heights.start;
    let nodes = (0..leaf_count.div_ceil(task_leaves)).into_par_iter().flat_map_iter(|task| {
        let first_index = task * task_leaves;
        let range = hash_lowest(first_index, task_leaves.min(leaf_count - first_index) as usize);
        keys.hash_to_level(range, level, |_| {}).nodes
    });
    let (lowest, mut levels) =
        (NodeRange { level, first_index: 0, nodes: nodes.collect() }, Vec::new());
    let top =
        keys.hash_to_level(lowest, base_level + heights.end, |range| levels.push(range.clone()));
    (levels, top.nodes[0])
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
        let tree =
            Self { file, keys, signer: keys.into(), first_level, levels: Vec::new(), root: [0; _] };
        let hash_lowest =
            |first_leaf, count| keys.hash_leaves(first_leaf, &tree.read_leaves(first_leaf, count));
        let leaf_count = compact::count_nodes(file.size_bytes, 0);
        let (levels, root) = store_levels(&keys, leaf_count, first_level..depth, hash_lowest);
        Self { levels, root, ..tree }
    }

    /// Returns the tuple commitment, and the trees that open it.
    fn add_tuples(self, tuples: ZeroTuples) -> (Digest, Tree) {
        let (content, roots) = (
            tuples.compute_content(),
            FileRoots { root: self.root, tuple_root: Some(tuples.root) },
        );
        let link = roots.find_link(self.keys, content).expect("the content has these roots");
        (content.commitment, Tree::Tuples((self, tuples, link.to_bytes()).into()))
    }

    fn open_samples(&self, statement: &Statement, parameters: &Parameters) -> Vec<u8> {
        let leaf_indexes = statement.iter_sample_leaves(parameters);
        let opening_bytes = compact::compute_opening_bytes(self.file.size_bytes);
        let mut openings = Vec::with_capacity(leaf_indexes.len() * opening_bytes);
        leaf_indexes.for_each(|leaf_index| self.append_opening(leaf_index, &mut openings));
        openings
    }

    fn open_extent(&self, extent_index: u64, link: &[u8]) -> Evidence {
        let (first_leaf, mut opening) = (extent_index << EXTENT_LEVEL, Vec::new());
        self.append_opening(first_leaf, &mut opening);
        let siblings = opening.get(LEAF_BYTES + NODE_BYTES * EXTENT_LEVEL as usize..);
        let leaves = self.read_leaves(first_leaf, 1 << EXTENT_LEVEL);
        Evidence::Extent(ExtentProof(
            [leaves.as_flattened(), siblings.unwrap_or_default(), link].concat(),
        ))
    }

    fn read_leaves(&self, first_leaf: u64, max_count: usize) -> Vec<[u8; LEAF_BYTES]> {
        let read_file = |position, buffer: &mut [u8]| {
            SyntheticFile { position, ..self.file }.read_exact(buffer)
        };
        self.keys.read_leaves(first_leaf, max_count, read_file).expect(NO_IO_ERROR)
    }

    fn append_opening(&self, leaf_index: u64, output: &mut Vec<u8>) {
        let index = leaf_index >> self.first_level;
        let leaves = self.read_leaves(index << self.first_level, 1 << self.first_level);
        output.extend(leaves[leaf_index as usize % (1 << self.first_level)]);
        let mut append_sibling = |range: &NodeRange| output.extend(range.get_sibling(leaf_index));
        let range = self.keys.hash_leaves(index << self.first_level, &leaves);
        self.keys.hash_to_level(range, self.first_level, &mut append_sibling);
        self.levels.iter().for_each(append_sibling);
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::LATEST_PROTOCOL_VERSION;

    use super::*;

    fn build_case(scheme: ProofScheme, size_bytes: u64, slot: u32) -> (SlotFiles, Statement) {
        build_case_of_kind(scheme, CommitmentKind::Keyed, size_bytes, slot)
    }

    fn build_case_of_kind(
        scheme: ProofScheme,
        kind: CommitmentKind,
        size_bytes: u64,
        slot: u32,
    ) -> (SlotFiles, Statement) {
        let parameters = Parameters::default().with_scheme(scheme);
        let commitments = (LATEST_PROTOCOL_VERSION, kind);
        let files = SlotFiles::new(TestnetSeed(1), commitments, parameters, size_bytes);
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
    fn tuple_commitment_is_that_of_the_written_file_and_has_valid_evidence() {
        // The larger file has unstored levels.
        for size_bytes in [1 << 20, 34_000_001] {
            let (files, proof) =
                build_case_of_kind(ProofScheme::Compact, CommitmentKind::Tuple, size_bytes, 4);
            let file = SyntheticFile { byte: 0, size_bytes, position: 0 };
            assert_eq!(
                proof.content,
                ProofScheme::Compact
                    .compute_content_and_header(CommitmentKind::Tuple, file)
                    .unwrap()
                    .0
            );
            let obligation = Obligation::Response { challenge: Default::default() };
            let response = Statement { obligation, ..proof };
            for statement in [proof, response, Statement { extent_index: Some(15), ..response }] {
                let mut evidence = files.build_evidence(SlotId(4), &statement);
                assert!(statement.verify_evidence(&files.parameters, &evidence), "{statement:?}");
                forge_evidence(&mut evidence);
                assert!(!statement.verify_evidence(&files.parameters, &evidence), "{statement:?}");
            }
            let failures = (0..300_u32).filter(|seed| {
                let seed = Digest::hash_value("seed", seed);
                files.samples_lost_part(&Statement { seed, ..proof }, 0.1)
            });
            // 1 - 0.9^21 is 89%, with a standard deviation of 1.9% over 300 seeds.
            assert!((245..282).contains(&failures.count()), "{size_bytes}");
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
