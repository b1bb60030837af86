//! The `compact` scheme, against a plain implementation of docs/reference/formats.md.

use std::io::{self, Cursor};

use proofledger_types::compact::*;
use proofledger_types::*;

use crate::fixtures::*;

/// Every level of a file's tree, computed one hash at a time.
pub struct ReferenceTree {
    salt: Vec<u8>,
    leaves: Vec<Vec<u8>>,
    levels: Vec<Vec<Vec<u8>>>,
}

impl ReferenceTree {
    pub fn new(file: &[u8]) -> Self {
        let digest = blake3::hash(file);
        let salt_input = [&digest.as_bytes()[..], &(file.len() as u64).to_le_bytes()];
        let salt = &blake3::derive_key("proofledger/v3/compact-tree/salt", &salt_input.concat());
        let salt = salt[..16].to_vec();
        let mask_key = blake3::derive_key("proofledger/v3/compact-tree/mask", file);
        let mut masked = vec![0; file.len().div_ceil(32).max(1) * 32];
        blake3::Hasher::new_keyed(&mask_key).finalize_xof().fill(&mut masked);
        masked.iter_mut().zip(file).for_each(|(masked_byte, byte)| *masked_byte ^= byte);
        let hash_level = |level: usize, payloads: &[u8]| -> Vec<Vec<u8>> {
            let hash_node = |(payload, index): (&[u8], u64)| {
                let position = [(level as u64).to_le_bytes(), index.to_le_bytes()].concat();
                let mut block = [&salt, &position, payload].concat();
                block.resize(64, 0);
                blake3::keyed_hash(b"proofledger/v3/compact-tree/node", &block).as_bytes()[..16]
                    .to_vec()
            };
            payloads.chunks(32).zip(0..).map(hash_node).collect()
        };
        let mut levels = vec![hash_level(0, &masked)];
        while let Some(children) = levels.last().filter(|level| level.len() > 1) {
            levels.push(hash_level(levels.len(), &children.concat()));
        }
        Self { salt, leaves: masked.chunks(32).map(Vec::from).collect(), levels }
    }

    fn get_commitment(&self) -> Vec<u8> {
        [&self.salt[..], &self.levels.last().unwrap()[0]].concat()
    }

    pub fn build_evidence(&self, statement: &Statement, sample_count: usize) -> Evidence {
        let mut words = vec![0; 8 * sample_count];
        blake3::Hasher::new_keyed(&statement.compute_token().0).finalize_xof().fill(&mut words);
        let mut openings = Vec::new();
        for &word in words.as_chunks().0 {
            let leaf_index = u64::from_le_bytes(word) as usize % self.leaves.len();
            openings.extend(&self.leaves[leaf_index]);
            for (level, nodes) in self.levels[..self.levels.len() - 1].iter().enumerate() {
                openings.extend(nodes.get((leaf_index >> level) ^ 1).unwrap_or(&vec![0; 16]));
            }
        }
        Evidence::Compact(LeafOpenings(openings))
    }

    /// Returns the proof of an extent for the unkeyed commitment.
    fn build_extent_proof(&self, extent_index: usize) -> Vec<u8> {
        let mut proof = self.leaves.chunks(2048).nth(extent_index).unwrap().concat();
        for (nodes, height) in self.levels[..self.levels.len() - 1].iter().skip(11).zip(0..) {
            proof.extend(nodes.get((extent_index >> height) ^ 1).unwrap_or(&vec![0; 16]));
        }
        proof
    }
}

pub struct IndexedFile {
    pub file: Vec<u8>,
    pub index: Vec<u8>,
    pub statement: Statement,
}

impl IndexedFile {
    pub fn new(file: Vec<u8>) -> Self {
        let mut index = Vec::new();
        let (keys, digest) = FileKeys::derive(&file[..]).unwrap();
        assert_eq!(digest, Digest::hash_bytes(&file));
        let header = write_index(keys, &file[..], Cursor::new(&mut index)).unwrap();
        assert_eq!(index.len() as u64, header.compute_index_bytes());
        let (content, scheme) = (header.get_content(), ProofScheme::Compact);
        Self { file, index, statement: Statement { content, scheme, ..build_statement(&[]) } }
    }

    pub fn build_keyed_statement(&self) -> Statement {
        let content = IndexHeader::read(&self.index[..]).unwrap().compute_keyed_content();
        Statement { content, ..self.statement }
    }

    pub fn open(&self, statement: &Statement, parameters: &Parameters) -> io::Result<Evidence> {
        statement.open_leaves(
            parameters,
            &IndexHeader::read(&self.index[..])?,
            |offset, buffer| read_at(&self.file, offset, buffer),
            |offset, buffer| read_at(&self.index, offset, buffer),
        )
    }

    pub fn open_extent(&self, content: SlotContent, extent_index: u64) -> io::Result<ExtentProof> {
        IndexHeader::read(&self.index[..])?.build_extent_proof(
            content,
            extent_index,
            |offset, buffer| read_at(&self.file, offset, buffer),
            |offset, buffer| read_at(&self.index, offset, buffer),
        )
    }

    fn get_mask_key(&self) -> Digest {
        IndexHeader::read(&self.index[..]).unwrap().keys().mask_key()
    }
}

pub fn read_at(source: &[u8], offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    io::Read::read_exact(&mut &source[offset as usize..], buffer)
}

pub fn build_compact_parameters(proof_sample_count: u32) -> Parameters {
    Parameters { proof_sample_count: Some(proof_sample_count), ..Parameters::default() }
        .with_scheme(ProofScheme::Compact)
}

#[test]
fn commitments_and_openings_match_the_reference_around_every_stored_level() {
    let parameters = build_compact_parameters(64);
    let boundaries = [32, 64, 16 << 10, 256 << 10, 8 << 20];
    let sizes = boundaries.into_iter().flat_map(|size| [size - 1, size, size + 1]);
    for size_bytes in sizes.chain([0, 1, 1000, 100_003, (17 << 20) + 5]) {
        let indexed = IndexedFile::new(build_file(size_bytes));
        let (reference, statement) = (ReferenceTree::new(&indexed.file), indexed.statement);
        assert_eq!(statement.content.commitment.0[..], reference.get_commitment(), "{size_bytes}");
        assert_eq!(
            ProofScheme::Compact.compute_content(Cursor::new(&indexed.file)).unwrap(),
            indexed.build_keyed_statement().content
        );
        let response = Statement {
            obligation: Obligation::Response { challenge: ChallengeId(1) },
            ..statement
        };
        for (statement, sample_count) in [(statement, 64), (response, 1)] {
            let evidence = indexed.open(&statement, &parameters).unwrap();
            assert!(evidence == reference.build_evidence(&statement, sample_count), "{size_bytes}");
            assert!(statement.verify_evidence(&parameters, &evidence), "{size_bytes}");
        }
    }
}

#[test]
fn batch_of_mixed_depths_and_schemes_rejects_exactly_the_edited_evidence() {
    let parameters = build_compact_parameters(3);
    let mut claims = Vec::new();
    let cases = [0, 33, 5000, 100, 70_000].map(|size_bytes| (size_bytes, false));
    for (size_bytes, is_keyed) in cases.into_iter().chain([(0, true), (5000, true)]) {
        let indexed = IndexedFile::new(build_file(size_bytes));
        let statement = if is_keyed { indexed.build_keyed_statement() } else { indexed.statement };
        let Ok(Evidence::Compact(LeafOpenings(valid))) = indexed.open(&statement, &parameters)
        else {
            panic!("expected compact evidence")
        };
        let mut push_claim = |bytes: &[u8], expected| {
            claims.push((statement, Evidence::Compact(LeafOpenings(bytes.to_vec())), expected));
        };
        for byte_index in 0..valid.len() {
            let mut edited = valid.clone();
            edited[byte_index] ^= 1;
            push_claim(&edited, false);
            push_claim(&valid, true);
        }
        let opening_bytes = valid.len() / 3;
        for length in [0, opening_bytes, valid.len() - 16, valid.len() + 1, opening_bytes * 4] {
            push_claim(&valid.repeat(2)[..length], false);
        }
        let token = Evidence::Token(statement.compute_token());
        claims.push((statement, token.clone(), false));
        claims.push((Statement { scheme: ProofScheme::Token, ..statement }, token, true));
    }
    let pairs = claims.iter().map(|(statement, evidence, _)| (*statement, evidence));
    let expected: Vec<_> = claims.iter().map(|claim| claim.2).collect();
    let config = ProtocolConfig { parameters, ..ProtocolConfig::default() };
    assert!(verify_evidence_batch(&config, pairs) == expected);
}

#[test]
fn keyed_commitment_is_opened_only_with_its_mask_key() {
    let (parameters, indexed) = (build_compact_parameters(8), IndexedFile::new(build_file(99_000)));
    let (statement, unkeyed) = (indexed.build_keyed_statement(), indexed.statement.content);
    assert_eq!(statement.content.commitment.0[..16], unkeyed.commitment.0[..16]);
    let evidence = ReferenceTree::new(&indexed.file).build_evidence(&statement, 8);
    assert!(!statement.verify_evidence(&parameters, &evidence), "masked leaves alone are valid");
    let Evidence::Compact(LeafOpenings(openings)) = evidence else { unreachable!() };
    for (file, expected) in [(&indexed.file[..], true), (&indexed.file[1..], false)] {
        let (keys, _) = FileKeys::derive(file).unwrap();
        let evidence = statement.finish_openings(keys, unkeyed.commitment, openings.clone());
        assert_eq!(statement.verify_evidence(&parameters, &evidence), expected);
    }
}

#[test]
fn evidence_is_bound_to_the_seed_the_slot_the_size_and_the_scheme() {
    let (parameters, indexed) = (build_compact_parameters(8), IndexedFile::new(build_file(99_000)));
    let statement = indexed.statement;
    let evidence = indexed.open(&statement, &parameters).unwrap();
    let resized = SlotContent { size_bytes: 99_032, ..statement.content };
    for other in [
        Statement { seed: Digest([9; 32]), ..statement },
        Statement { obligation: Obligation::Proof { slot: SlotId(4), period: 2 }, ..statement },
        Statement { content: resized, ..statement },
        Statement { scheme: ProofScheme::Merkle, ..statement },
    ] {
        assert!(!other.verify_evidence(&parameters, &evidence), "{other:?}");
    }
    assert!(indexed.open(&Statement { content: resized, ..statement }, &parameters).is_err());
    let empty = Evidence::Compact(LeafOpenings(Vec::new()));
    assert!(!statement.verify_evidence(&Parameters::default(), &empty));
}

#[test]
fn openings_reveal_no_bytes_of_the_file() {
    let indexed = IndexedFile::new(vec![7; 4096]);
    let evidence = indexed.open(&indexed.statement, &build_compact_parameters(64)).unwrap();
    assert!(!encode(&evidence).windows(4).any(|window| window == [7; 4]));
}

#[test]
fn loss_of_a_tenth_is_detected_at_the_documented_rate() {
    let parameters = build_compact_parameters(8);
    let mut indexed = IndexedFile::new(build_file(160 << 10));
    indexed.file[144 << 10..].fill(0);
    let detections = (0..1000_u32).filter(|seed| {
        let statement = Statement { seed: Digest::hash_value("seed", seed), ..indexed.statement };
        !statement.verify_evidence(&parameters, &indexed.open(&statement, &parameters).unwrap())
    });
    // 1 - 0.9^8 is 57%, with a standard deviation of 1.6% over 1,000 seeds.
    assert!((520..620).contains(&detections.count()));
}

#[test]
fn sample_counts_exist_only_under_compact_and_are_encoded() {
    let parameters = build_compact_parameters(5);
    assert_eq!(decode::<Parameters>(&encode(&parameters)).unwrap(), parameters);
    let token = Parameters { proof_scheme: ProofScheme::Token, ..parameters.clone() };
    assert_eq!(token.validate(), Err(GenesisError::MisplacedSampleCount("proof_sample_count")));
    assert!(build_compact_parameters(0).validate().is_err());
    let genesis = SEED.build_genesis(parameters, &[Stake(1)], &build_registry());
    let error = Chain::new(Genesis { version: 2, ..genesis }).unwrap_err();
    assert_eq!(error, GenesisError::UnsupportedScheme(2));
}

#[test]
fn extents_match_the_reference_and_unmask_to_the_file() {
    for size_bytes in [0, 1, 33, 32_768, 65_535, 65_536, 65_537, 3_000_000, (8 << 20) + 1] {
        let indexed = IndexedFile::new(build_file(size_bytes));
        let (reference, mask_key) = (ReferenceTree::new(&indexed.file), indexed.get_mask_key());
        let contents = [indexed.statement.content, indexed.build_keyed_statement().content];
        for (content, is_keyed) in contents.into_iter().zip([false, true]) {
            let (extent_count, mut file) = (count_extents(content.size_bytes), Vec::new());
            for extent_index in 0..extent_count {
                let proof = indexed.open_extent(content, extent_index).unwrap();
                let expected = reference.build_extent_proof(extent_index as usize);
                assert!(proof.0.starts_with(&expected), "extent {extent_index} of {size_bytes}");
                assert_eq!(proof.0.len() - expected.len(), 32 * usize::from(is_keyed));
                let extent = proof.verify(content, extent_index).unwrap();
                assert_eq!(extent.get_range().start, file.len() as u64);
                assert_eq!(extent.verify_mask_key(mask_key), is_keyed.then_some(true));
                assert_eq!(extent.verify_mask_key(Digest([1; 32])), is_keyed.then_some(false));
                file.extend(extent.unmask(mask_key));
            }
            assert!(file == indexed.file, "{size_bytes}");
            assert!(indexed.open_extent(content, extent_count).is_err());
        }
    }
}

#[test]
fn extent_proof_fails_after_any_change() {
    let indexed = IndexedFile::new(build_file(4 * 65_536 + 100));
    let contents = [indexed.statement.content, indexed.build_keyed_statement().content];
    for (content_index, extent_index) in [(0, 1), (0, 4), (1, 2), (1, 4)] {
        let content = contents[content_index];
        let ExtentProof(bytes) = indexed.open_extent(content, extent_index).unwrap();
        let is_valid = |bytes: &[u8], content, extent_index| {
            ExtentProof(bytes.to_vec()).verify(content, extent_index).is_some()
        };
        assert!(is_valid(&bytes, content, extent_index));
        assert!(!is_valid(&bytes, contents[1 - content_index], extent_index));
        for other_index in (0..8).chain([1 << 53, u64::MAX]).filter(|&it| it != extent_index) {
            assert!(!is_valid(&bytes, content, other_index), "extent {other_index}");
        }
        for offset in (0..bytes.len()).filter(|it| it % 4099 == 0 || it + 100 > bytes.len()) {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            assert!(!is_valid(&changed, content, extent_index), "byte {offset}");
            assert!(!is_valid(&bytes[..offset], content, extent_index), "{offset} bytes");
        }
        for added_bytes in [1, 16, 32] {
            assert!(!is_valid(
                &[&bytes[..], &vec![0; added_bytes]].concat(),
                content,
                extent_index
            ));
        }
        let largest = SlotContent { size_bytes: u64::MAX, ..content };
        assert!(!is_valid(&bytes, largest, count_extents(u64::MAX) - 1));
    }
}
