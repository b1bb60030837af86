//! Edits the valid proof, response or extent of each kind of commitment, or the size of its slot.

#![no_main]

#[allow(dead_code, reason = "the fuzz target needs only `SlotFiles`")]
#[path = "../../crates/bench/src"]
mod bench {
    pub mod slot_files;
}
mod edits;

use std::sync::LazyLock;

use proofledger_types::compact::CommitmentKind;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use bench::slot_files::SlotFiles;
use edits::{Edit, apply_edits};

/// It has a tuple commitment, and a short last extent.
const SIZE_BYTES: u64 = (1 << 20) + 77;
const LAST_EXTENT: u64 = 16;

static CASES: LazyLock<Vec<(Parameters, Statement, Evidence)>> = LazyLock::new(|| {
    let commitments = [
        (ProofScheme::Merkle, 5, CommitmentKind::Keyed),
        (ProofScheme::Compact, 3, CommitmentKind::Keyed),
        (ProofScheme::Compact, 5, CommitmentKind::Keyed),
        (ProofScheme::Compact, 5, CommitmentKind::Tuple),
    ];
    let mut cases = Vec::new();
    for (scheme, version, kind) in commitments {
        let (parameters, slot) = (Parameters::default().with_scheme(scheme), SlotId(0));
        let files = SlotFiles::new(TestnetSeed(0), (version, kind), parameters.clone(), SIZE_BYTES);
        let obligation = Obligation::Proof { slot, period: 0 };
        let proof = Statement::new(obligation, Digest([1; 32]), files.get_content(slot), scheme);
        let obligation = Obligation::Response { challenge: ChallengeId(0) };
        let response = Statement { obligation, shared_slot: Some(slot), ..proof };
        let extents = [0, LAST_EXTENT].into_iter().filter(|_| scheme == ProofScheme::Compact);
        let extents = extents.map(|index| Statement { extent_index: Some(index), ..response });
        for statement in extents.chain([proof, response]) {
            cases.push((parameters.clone(), statement, files.build_evidence(slot, &statement)));
        }
    }
    cases
});

libfuzzer_sys::fuzz_target!(|input: (u8, i16, Option<u64>, Option<u64>, Vec<Edit>)| {
    let (case_index, added_bytes, size_bytes, extent_index, edits) = input;
    let (parameters, original, valid) = &CASES[usize::from(case_index) % CASES.len()];
    let mut evidence = valid.clone();
    let bytes = match &mut evidence {
        Evidence::Token(_) => unreachable!("no case has the `token` scheme"),
        Evidence::Merkle(openings) => &mut openings[0].0,
        Evidence::Compact(openings) => &mut openings.0,
        Evidence::Extent(proof) => &mut proof.0,
    };
    *bytes = apply_edits(bytes, &edits);
    bytes.resize(bytes.len().saturating_add_signed(added_bytes.into()), 0);
    let content = SlotContent { size_bytes: size_bytes.unwrap_or(SIZE_BYTES), ..original.content };
    let extent_index = extent_index.or(original.extent_index);
    let statement = Statement { content, extent_index, ..*original };

    // In a batch, the edited claim must not change the result of its neighbors.
    let config =
        ProtocolConfig::new(LATEST_PROTOCOL_VERSION, parameters.clone(), Limits::default());
    let claims = [(*original, valid), (statement, &evidence), (*original, valid)];
    let is_valid = statement.verify_evidence(parameters, &evidence);
    assert_eq!(verify_evidence_batch(&config, claims), [true, is_valid, true]);
    if statement == *original {
        assert_eq!(is_valid, evidence == *valid);
    }
});
