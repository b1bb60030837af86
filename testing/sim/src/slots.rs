//! The contents of the simulated slots, and their evidence under `token` and `compact`.

use std::io::{Cursor, Read};
use std::sync::LazyLock;

use proofledger_types::compact::{FileKeys, IndexHeader, write_index};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Evidence, Parameters, ProofScheme, SlotContent, SlotId, Statement};

/// The file of every `compact` slot. Its index is only a header.
const FILE: [u8; 4096] = [0; _];
const NO_IO_ERROR: &str = "the file is in memory";

static INDEX_HEADER: LazyLock<IndexHeader> = LazyLock::new(|| {
    let (keys, _) = FileKeys::derive(&FILE[..]).expect(NO_IO_ERROR);
    write_index(keys, &FILE[..], Cursor::new(Vec::new())).expect(NO_IO_ERROR)
});

pub fn derive_content(parameters: &Parameters, seed: TestnetSeed, slot: SlotId) -> SlotContent {
    match parameters.proof_scheme {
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
