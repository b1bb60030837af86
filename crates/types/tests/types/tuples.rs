//! Tuple commitments, against a plain implementation of docs/reference/formats.md.

use std::collections::{BTreeSet, HashSet};
use std::io::{self, Cursor, Read, Seek, SeekFrom};

use proofledger_types::compact::*;
use proofledger_types::*;

use crate::compact::{IndexedFile, ReferenceTree, build_compact_parameters, read_at};

const MIN_BYTES: usize = 1 << 20;

/// Computes one symbol and one hash at a time.
struct ReferenceTuples<'a> {
    file: &'a [u8],
    mask_key: [u8; 32],
    keyed: Digest,
    row_symbols: usize,
    band_count: usize,
}

impl<'a> ReferenceTuples<'a> {
    fn new(indexed: &'a IndexedFile) -> Self {
        let file = &indexed.file[..];
        let symbol_count = file.len().div_ceil(8);
        let row_symbols = (0..).map(|n| 1 << n).find(|n| 2560 * n >= symbol_count).unwrap();
        Self {
            file,
            mask_key: blake3::derive_key("proofledger/v3/compact-tree/mask", file),
            keyed: indexed.build_keyed_statement().content.commitment,
            row_symbols,
            band_count: symbol_count.div_ceil(20 * row_symbols),
        }
    }

    fn read_stream(&self, domain: u8, index: usize, length: usize) -> Vec<u8> {
        let (mut bytes, mut hasher) = (vec![0; length], blake3::Hasher::new_keyed(&self.mask_key));
        hasher.update(&encode(&(domain, index as u64))).finalize_xof().fill(&mut bytes);
        bytes
    }

    fn shuffle_indexes(&self, domain: u8, index: usize, count: usize) -> Vec<usize> {
        let mut items = Vec::from_iter(0..count);
        for (i, &word) in
            self.read_stream(domain, index, 4 * count).as_chunks().0.iter().enumerate()
        {
            items.swap(i, (u32::from_le_bytes(word) as usize * (i + 1)) >> 32);
        }
        items
    }

    /// Returns tuple `t`, and the offsets of its symbols.
    fn build_tuple(&self, t: usize) -> (Vec<u8>, Vec<u64>) {
        let page_symbols = self.row_symbols.min(2048);
        let (g, row_pages) = (t / page_symbols, self.row_symbols / page_symbols);
        let b = g / row_pages;
        let rows = self.shuffle_indexes(0, b / self.band_count, 20 * self.band_count);
        let offsets = Vec::from_iter((0..20).map(|m| {
            let page = self.shuffle_indexes(1, 20 * b + m, row_pages)[g % row_pages];
            let symbol = self.shuffle_indexes(2, 20 * g + m, page_symbols)[t % page_symbols];
            let row = rows[20 * (b % self.band_count) + m];
            8 * (row * self.row_symbols + page * page_symbols + symbol) as u64
        }));
        let bytes = offsets.iter().flat_map(|&it| it..it + 8);
        let bytes = bytes.map(|offset| self.file.get(offset as usize).unwrap_or(&0));
        let mask = self.read_stream(3, g, 160 * page_symbols).split_off(160 * (t % page_symbols));
        (bytes.zip(mask).map(|(byte, mask_byte)| byte ^ mask_byte).collect(), offsets)
    }

    /// Asserts that `evidence` is the opening of the tuple that `statement` selects.
    fn check_proof(&self, statement: &Statement, evidence: &[u8]) {
        let tuple_count = 20 * self.band_count * self.row_symbols;
        let word =
            blake3::keyed_hash(&statement.compute_token().0, &[]).as_bytes().as_chunks().0[0];
        let t = u64::from_le_bytes(word) as usize % tuple_count;
        let (tuple, offsets) = self.build_tuple(t);
        let keys = FileKeys::from_parts(statement.content, Digest(self.mask_key));
        assert_eq!(TupleTree::new(keys).unwrap().locate_symbols(t as u64)[..], offsets);
        assert_eq!(
            evidence.len(),
            160 + 16 * tuple_count.next_power_of_two().ilog2() as usize + 16
        );
        assert!(evidence.starts_with(&tuple) && evidence.ends_with(&self.keyed.0[16..]));
        let hash_node = |height: usize, payload: &[u8]| {
            let position = encode(&(64 + height as u64, (t >> height) as u64));
            let input = [&self.keyed.0[..16], &position, payload].concat();
            blake3::keyed_hash(b"proofledger/v3/compact-tree/node", &input).as_bytes()[..16]
                .to_vec()
        };
        let mut node = hash_node(0, &tuple);
        for (height, sibling) in evidence[160..].chunks(16).enumerate() {
            let children = if (t >> height).is_multiple_of(2) {
                [&node[..], sibling]
            } else {
                [sibling, &node]
            };
            node = hash_node(height + 1, &children.concat());
        }
        assert_eq!([&self.keyed.0[..16], &node].concat(), statement.content.commitment.0);
    }
}

impl IndexedFile {
    /// Its `statement` has the tuple commitment.
    pub fn with_tuple_tree(file: Vec<u8>) -> Self {
        let mut indexed = Self::new(file);
        indexed.index =
            add_tuple_tree(Cursor::new(&indexed.file), &indexed.index).unwrap().unwrap();
        let header = IndexHeader::read(&indexed.index[..]).unwrap();
        assert_eq!(indexed.index.len() as u64, header.compute_index_bytes());
        indexed.statement.content = header.compute_tuple_content().unwrap();
        indexed
    }

    fn open_bytes(&self, statement: &Statement, parameters: &Parameters) -> Vec<u8> {
        let Ok(Evidence::Compact(LeafOpenings(bytes))) = self.open(statement, parameters) else {
            panic!("expected compact evidence")
        };
        bytes
    }

    fn get_tuple_tree(&self) -> TupleTree {
        TupleTree::new(IndexHeader::read(&self.index[..]).unwrap().keys()).unwrap()
    }
}

fn build_random_file(size_bytes: usize) -> Vec<u8> {
    let mut file = vec![0; size_bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut file);
    file
}

fn with_seed(statement: Statement, seed: u32) -> Statement {
    Statement { seed: Digest::hash_value("seed", &seed), ..statement }
}

fn to_response(statement: Statement) -> Statement {
    Statement { obligation: Obligation::Response { challenge: ChallengeId(1) }, ..statement }
}

fn wrap_bytes(bytes: &[u8]) -> Evidence {
    Evidence::Compact(LeafOpenings(bytes.to_vec()))
}

#[test]
fn proofs_from_the_index_and_from_summaries_match_the_reference() {
    let parameters = build_compact_parameters(8);
    // They have no padding, the most padding, and two pages per row.
    for size_bytes in [MIN_BYTES, 2560 * 512, 2560 * 512 + 1, (40 << 20) + 3] {
        let indexed = IndexedFile::with_tuple_tree(build_random_file(size_bytes));
        let reference = ReferenceTuples::new(&indexed);
        for statement in (0..30).map(|seed| with_seed(indexed.statement, seed)) {
            let bytes = indexed.open_bytes(&statement, &parameters);
            let short = Statement { omits_tuple_leaf: true, ..statement };
            let tuple_bytes = indexed.open_bytes(&short, &parameters);
            reference.check_proof(&statement, &tuple_bytes);
            assert!(bytes.starts_with(&tuple_bytes));
            assert!(statement.verify_evidence(&parameters, &wrap_bytes(&bytes)));
        }
        let Some(summary) = IndexSummary::from_index(&indexed.index) else { continue };
        let tuples = TupleSummary::from_index(&indexed.index).unwrap();
        let unkeyed = IndexHeader::read(&indexed.index[..]).unwrap().get_content().commitment;
        for (level_count, seed) in [(0, 0), (0, 1), (3, 2), (3, 3), (11, 4)] {
            let tuples = tuples.raise_level(&indexed.get_tuple_tree(), level_count);
            let proof = with_seed(indexed.statement, seed);
            let extent = Statement { extent_index: Some(seed.into()), ..to_response(proof) };
            for statement in [proof, to_response(proof), extent] {
                let read_file = |offset, buffer: &mut _| read_at(&indexed.file, offset, buffer);
                let evidence = summary.build_evidence(
                    &statement,
                    &parameters,
                    (unkeyed, Some(&tuples)),
                    read_file,
                );
                assert!(evidence.unwrap() == indexed.open(&statement, &parameters).unwrap());
            }
        }
    }
}

#[test]
fn only_sizes_from_1_mib_to_8_gib_have_a_layout() {
    for (size_bytes, expected) in
        [(0, None), ((1 << 20) - 1, None), (1 << 20, Some(464))].into_iter().chain([
            (1_500_000_000, Some(624)),
            (1 << 33, Some(672)),
            ((1 << 33) + 1, None),
            (u64::MAX, None),
        ])
    {
        let layout = TupleLayout::new(size_bytes);
        assert_eq!(layout.map(|it| it.compute_opening_bytes()), expected, "{size_bytes}");
    }
}

/// The length alone selects the rules, so an equal one would invalidate the proofs of earlier slots.
#[test]
fn proof_of_tuples_never_has_the_length_of_another_kind() {
    let boundaries = (9..23).flat_map(|shift| [2048, 2040, 2560].map(|rows: u64| rows << shift));
    for size_bytes in boundaries.flat_map(|size| [size - 1, size, size + 1]) {
        let Some(layout) = TupleLayout::new(size_bytes) else { continue };
        for sample_count in 1..=1024_usize {
            let tuple_bytes = sample_count.div_ceil(8) * layout.compute_opening_bytes();
            let leaf_bytes = sample_count * compute_opening_bytes(size_bytes);
            let added_bytes = compute_opening_bytes(size_bytes) + RootLink::MAX_BYTES;
            for length in [tuple_bytes, tuple_bytes + added_bytes] {
                assert!(![leaf_bytes, leaf_bytes + 112].contains(&length), "{size_bytes}");
            }
        }
    }
}

#[test]
fn batch_rejects_exactly_the_edited_evidence_of_tuple_commitments() {
    let (parameters, mut claims) = (build_compact_parameters(9), Vec::new());
    for size_bytes in [MIN_BYTES, 3_000_000] {
        let indexed = IndexedFile::with_tuple_tree(build_random_file(size_bytes));
        let keyed = indexed.build_keyed_statement();
        for statement in [indexed.statement, to_response(indexed.statement), to_response(keyed)] {
            let valid = indexed.open_bytes(&statement, &parameters);
            for byte_index in 0..valid.len() {
                let mut edited = valid.clone();
                edited[byte_index] ^= 1;
                claims.extend([(statement, edited, false), (statement, valid.clone(), true)]);
                claims.push((statement, valid[..byte_index].to_vec(), false));
            }
            claims.push((with_seed(statement, 1), valid.clone(), false));
            claims.push((statement, [&valid[..], &[0; 16]].concat(), false));
        }
    }
    let evidence = Vec::from_iter(claims.iter().map(|claim| wrap_bytes(&claim.1)));
    let config = ProtocolConfig { parameters, ..ProtocolConfig::default() };
    let results = verify_evidence_batch(&config, claims.iter().map(|it| it.0).zip(&evidence));
    assert!(results == Vec::from_iter(claims.iter().map(|claim| claim.2)));
}

/// With a choice between two forms, a provider would miss only if the samples of both are lost.
#[test]
fn proof_needs_tuples_and_response_needs_leaves() {
    let (indexed, parameters) =
        (IndexedFile::with_tuple_tree(build_random_file(MIN_BYTES)), build_compact_parameters(8));
    let (proof, response) = (indexed.statement, to_response(indexed.statement));
    let (tree, header) = (indexed.get_tuple_tree(), IndexHeader::read(&indexed.index[..]).unwrap());
    let find_statement = |template: Statement, is_match: &dyn Fn(&Statement) -> bool| {
        (0..).map(|seed| with_seed(template, seed)).find(is_match).unwrap()
    };

    let one_sample = build_compact_parameters(1);
    let get_leaf = |statement: &Statement| statement.iter_sample_leaves(&one_sample).next();
    let same_leaf = find_statement(response, &|other| get_leaf(other) == get_leaf(&proof));
    let leaves = wrap_bytes(&indexed.open_bytes(&same_leaf, &one_sample));
    assert!(same_leaf.verify_evidence(&one_sample, &leaves));
    assert!(!proof.verify_evidence(&one_sample, &leaves));

    let get_tuple = |it: &Statement| it.iter_sample_tuples(&parameters, &tree.layout).next();
    let same_tuple = find_statement(proof, &|other| get_tuple(other) == get_tuple(&response));
    let tuples = wrap_bytes(&indexed.open_bytes(&same_tuple, &parameters));
    assert!(same_tuple.verify_evidence(&parameters, &tuples));
    assert!(!response.verify_evidence(&parameters, &tuples));
    for content in [header.get_content(), header.compute_keyed_content()] {
        let statement = Statement { content, ..proof };
        assert!(
            statement.verify_evidence(&parameters, &indexed.open(&statement, &parameters).unwrap())
        );
    }
}

#[test]
fn protocol_version_4_opens_no_tuple_commitment() {
    let (indexed, parameters) =
        (IndexedFile::with_tuple_tree(build_random_file(MIN_BYTES)), build_compact_parameters(8));
    let proof = Statement { omits_tuple_leaf: true, ..indexed.statement };
    for statement in [proof, to_response(indexed.statement)] {
        let evidence = indexed.open(&statement, &parameters).unwrap();
        let results = [4, 5].map(|version| {
            let config =
                ProtocolConfig { version, parameters: parameters.clone(), ..Default::default() };
            verify_evidence_batch(&config, [(statement, &evidence)])[0]
        });
        assert_eq!(results, [false, true]);
    }
}

/// The provider joins the tuple tree of zeros with the real file's keyed commitment, and deletes the
/// file. It keeps the index, and with it the keys, the paths and the link.
#[test]
fn made_up_tuple_root_passes_no_proof_without_the_file() {
    let (indexed, parameters) =
        (IndexedFile::with_tuple_tree(build_random_file(MIN_BYTES)), build_compact_parameters(8));
    let (tree, keyed) = (indexed.get_tuple_tree(), indexed.build_keyed_statement().content);
    let tuples = tree.compute_masks(0, tree.layout.count_nodes(0) as usize);
    let mut levels = Vec::new();
    let root_level = TUPLE_LEVEL + tree.layout.compute_depth();
    let top = (tree.keys).hash_to_level(tree.hash_tuples(0, &tuples), root_level, |level| {
        levels.push(level.clone())
    });
    let content = compute_tuple_content(keyed, top.nodes[0]).unwrap();
    let reference = ReferenceTree::new(&indexed.file);
    let response = indexed.open_bytes(&to_response(indexed.statement), &parameters);
    let public_key = &response[response.len() - RootLink::MAX_BYTES..][..32];

    for seed in 0..20 {
        let statement = with_seed(Statement { content, ..indexed.statement }, seed);
        let index = statement.iter_sample_tuples(&parameters, &tree.layout).next().unwrap();
        let mut short = tuples[index as usize].to_vec();
        short.extend(levels.iter().flat_map(|level| level.get_sibling(index)));
        short.extend(&keyed.commitment.0[16..]);
        let Evidence::Compact(LeafOpenings(leaves)) = reference.build_evidence(&statement, 2)
        else {
            panic!("expected compact evidence")
        };
        let genuine = [&short, &leaves[leaves.len() / 2..], public_key, &top.nodes[0]].concat();
        let mut guessed = genuine.clone();
        guessed[short.len()..][..LEAF_BYTES].fill(0);
        let proofs = [short, guessed, genuine];
        let proofs = proofs.map(|bytes| wrap_bytes(&bytes));
        let [old_results, results] = [5, 6].map(|version| {
            let config = ProtocolConfig::new(version, parameters.clone(), Limits::default());
            verify_evidence_batch(&config, proofs.iter().map(|proof| (statement, proof)))
        });
        assert_eq!(results, [false, false, true]);
        assert_eq!(old_results, [true, false, false], "the rules of version 5 are frozen");
    }
}

#[test]
fn extents_of_a_tuple_commitment_check_the_mask_key_and_unmask_to_the_file() {
    let indexed = IndexedFile::with_tuple_tree(build_random_file(MIN_BYTES + 5));
    let (content, mask_key) = (indexed.statement.content, indexed.get_tuple_tree().keys.mask_key());
    let mut file = Vec::new();
    for extent_index in 0..count_extents(content.size_bytes) {
        let mut proof = indexed.open_extent(content, extent_index).unwrap();
        let extent = proof.verify(content, extent_index).unwrap();
        assert_eq!(extent.verify_mask_key(mask_key), Some(true));
        assert_eq!(extent.verify_mask_key(Digest([1; 32])), Some(false));
        file.extend(extent.unmask(mask_key));
        let link_byte = proof.0.len() - 1 - 3 * extent_index as usize;
        proof.0[link_byte] ^= 1;
        assert!(proof.verify(content, extent_index).is_none());
    }
    assert!(file == indexed.file);
}

#[test]
fn one_wrong_read_in_any_pass_yields_no_commitment() {
    struct FlakyFile<'a>(Cursor<&'a [u8]>, usize);
    impl Read for FlakyFile<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let byte_count = self.0.read(buffer)?;
            buffer[0] ^= u8::from(self.1 == 0);
            self.1 = self.1.wrapping_sub(1);
            Ok(byte_count)
        }
    }
    impl Seek for FlakyFile<'_> {
        fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
            self.0.seek(position)
        }
    }
    let indexed = IndexedFile::new(build_random_file(MIN_BYTES));
    let build_index = |wrong_read| {
        add_tuple_tree(FlakyFile(Cursor::new(&indexed.file), wrong_read), &indexed.index)
    };
    // A pass reads 2,048 rows.
    for wrong_read in [0, 2047, 2048, 21 * 2048 - 1] {
        let error = build_index(wrong_read).unwrap_err();
        assert_eq!(error.to_string(), "two reads of the file returned different bytes");
    }
    assert!(build_index(21 * 2048).is_ok());
}

/// A provider that has chosen what to delete, and has kept every hash.
struct Deleter {
    indexed: IndexedFile,
    parameters: Parameters,
}

impl Deleter {
    /// Zeroes the symbols that `is_lost` selects by offset, and returns the percentage of the `intact`
    /// proofs that then fail. Each has the tuple from the damaged file, and the path from the intact one.
    fn measure_detection(
        &self,
        intact: &[(Statement, Vec<u8>)],
        is_lost: impl Fn(usize) -> bool,
    ) -> f64 {
        let mut file = self.indexed.file.clone();
        let symbols = file.chunks_mut(SYMBOL_BYTES).enumerate();
        symbols.filter(|(index, _)| is_lost(index * SYMBOL_BYTES)).for_each(|(_, it)| it.fill(0));
        let damaged = IndexedFile { file, index: self.indexed.index.clone(), ..self.indexed };
        let failures = intact.iter().filter(|(statement, valid)| {
            let tuple = &damaged.open_bytes(statement, &self.parameters)[..TUPLE_BYTES];
            let evidence = wrap_bytes(&[tuple, &valid[TUPLE_BYTES..]].concat());
            !statement.verify_evidence(&self.parameters, &evidence)
        });
        100.0 * failures.count() as f64 / intact.len() as f64
    }
}

/// Returns the `count` rows that two greedy strategies lose: discard the row that damages the fewest further
/// bands, and retain the band that needs the fewest further rows.
fn choose_rows(bands: &[BTreeSet<usize>], row_count: usize, count: usize) -> [HashSet<usize>; 2] {
    let mut bands_by_row = vec![Vec::new(); row_count];
    for (band, rows) in bands.iter().enumerate() {
        rows.iter().for_each(|&row| bands_by_row[row].push(band));
    }
    let (mut discarded, mut is_damaged) = (HashSet::new(), vec![false; bands.len()]);
    while discarded.len() < count {
        let count_intact =
            |row: &usize| bands_by_row[*row].iter().filter(|&&it| !is_damaged[it]).count();
        let row =
            (0..row_count).filter(|row| !discarded.contains(row)).min_by_key(count_intact).unwrap();
        bands_by_row[row].iter().for_each(|&band| is_damaged[band] = true);
        discarded.insert(row);
    }
    let mut missing = bands.to_vec();
    let mut lost = HashSet::from_iter(0..row_count);
    while lost.len() > count {
        let cheapest = missing.iter().filter(|rows| !rows.is_empty()).min_by_key(|rows| rows.len());
        let row = *cheapest.unwrap().first().unwrap();
        bands_by_row[row].iter().for_each(|&band| _ = missing[band].remove(&row));
        lost.remove(&row);
    }
    [discarded, lost]
}

/// The size has the fewest rows, which favors the provider. docs/design/guarantees.md has the limits.
#[test]
fn chosen_deletions_are_detected_at_the_documented_rates() {
    let (row_count, row_bytes) = (1300, 1024);
    let indexed = IndexedFile::with_tuple_tree(build_random_file(row_count * row_bytes));
    let (tree, parameters) = (indexed.get_tuple_tree(), build_compact_parameters(8));
    assert_eq!(tree.layout.get_row_bytes(), row_bytes);
    let first_tuples = (0..tree.layout.count_nodes(0)).step_by(row_bytes / SYMBOL_BYTES);
    let bands = Vec::from_iter(first_tuples.map(|tuple_index| {
        BTreeSet::from(tree.locate_symbols(tuple_index).map(|offset| offset as usize / row_bytes))
    }));
    let statements = (0..1500).map(|seed| with_seed(indexed.statement, seed));
    let intact = Vec::from_iter(statements.map(|it| (it, indexed.open_bytes(&it, &parameters))));
    let deleter = Deleter { indexed, parameters };
    assert_eq!(deleter.measure_detection(&intact, |_| false), 0.0);

    // Eight samples detect 7.7%, 33.7% and 57.0%. The standard deviation is at most 1.3.
    for (lost_percent, min_percent) in [(1, 7.7), (5, 33.7), (10, 57.0), (50, 90.0)] {
        let lost_rows = row_count * lost_percent / 100;
        let [discarded, unretained] = choose_rows(&bands, row_count, lost_rows);
        let strategies: [(_, &dyn Fn(usize) -> bool); 4] = [
            ("the first rows", &|offset| offset < lost_rows * row_bytes),
            ("the start of each row", &|offset| {
                offset % row_bytes < row_bytes * lost_percent / 100
            }),
            ("the cheapest rows", &|offset| discarded.contains(&(offset / row_bytes))),
            ("all but the cheapest bands", &|offset| unretained.contains(&(offset / row_bytes))),
        ];
        for (name, is_lost) in strategies {
            let percent = deleter.measure_detection(&intact, is_lost);
            println!("{lost_percent}% lost, in {name}: {percent:.1}% of the proofs fail");
            assert!(percent >= min_percent, "{lost_percent}% lost, in {name}: {percent}");
        }
    }
}
