//! The contents of the simulated slots, and their evidence under `token` and `compact`.

use std::io::{Cursor, Read};
use std::sync::LazyLock;

use proofledger_types::compact::{FileKeys, IndexHeader, write_index};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    Digest, Evidence, Parameters, ProofScheme, SlotContent, SlotId, Statement,
};

/// The file of every `compact` slot. Its index is only a header.
const FILE: [u8; 4096] = [0; _];
const CORRUPT_SUFFIX: [u8; 8] = [0; _];
const NO_IO_ERROR: &str = "the file is in memory";

static INDEX_HEADER: LazyLock<IndexHeader> = LazyLock::new(|| {
    let (keys, _) = FileKeys::derive(&FILE[..]).expect(NO_IO_ERROR);
    write_index(keys, &FILE[..], Cursor::new(Vec::new())).expect(NO_IO_ERROR)
});

static KEYED_CONTENT: LazyLock<SlotContent> =
    LazyLock::new(|| INDEX_HEADER.compute_keyed_content());

/// Every second `compact` slot has a keyed commitment.
pub fn derive_content(parameters: &Parameters, seed: TestnetSeed, slot: SlotId) -> SlotContent {
    let is_keyed = slot.0 % 2 == 1;
    match parameters.proof_scheme {
        ProofScheme::Compact if is_keyed => *KEYED_CONTENT,
        ProofScheme::Compact => INDEX_HEADER.get_content(),
        _ => seed.derive_slot_content(slot),
    }
}

/// Returns the only valid evidence for `statement`.
pub fn build_evidence(parameters: &Parameters, statement: &Statement) -> Evidence {
    if statement.scheme == ProofScheme::Token {
        return Evidence::Token(statement.compute_token());
    }
    let read_file = |offset, buffer: &mut [u8]| (&FILE[offset as usize..]).read_exact(buffer);
    let read_index = |_, _: &mut [u8]| unreachable!("the index has no stored level");
    statement.open_leaves(parameters, &INDEX_HEADER, read_file, read_index).expect(NO_IO_ERROR)
}

/// Returns invalid evidence in place of `valid`. Under `compact` only its last bytes differ, which
/// for a keyed commitment belong to the signature of the key proof.
pub fn corrupt_evidence(valid: &Evidence) -> Evidence {
    let Evidence::Compact(mut openings) = valid.clone() else {
        return Evidence::Token(Digest::default());
    };
    *openings.0.last_chunk_mut().expect("valid evidence has an opening") = CORRUPT_SUFFIX;
    Evidence::Compact(openings)
}

/// Returns whether `evidence` is invalid. Clients and attackers build no other invalid evidence
/// than the zero token and the results of [`corrupt_evidence`].
pub fn is_corrupt(evidence: &Evidence) -> bool {
    match evidence {
        Evidence::Compact(openings) => openings.0.ends_with(&CORRUPT_SUFFIX),
        _ => *evidence == Evidence::Token(Digest::default()),
    }
}

/// Returns whether `evidence` differs from `valid`, but only in the signature of a key proof.
pub fn is_forged(evidence: &Evidence, valid: &Evidence, content: SlotContent) -> bool {
    let (Evidence::Compact(actual), Evidence::Compact(valid)) = (evidence, valid) else {
        return false;
    };
    let start = valid.0.len().saturating_sub(size_of::<proofledger_types::Signature>());
    content == *KEYED_CONTENT
        && actual.0.len() == valid.0.len()
        && actual.0[..start] == valid.0[..start]
        && actual != valid
}
