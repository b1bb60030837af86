//! The proof scheme of each slot.
//!
//! A slot keeps the scheme that was the default when it was created, because its commitment is only
//! valid under that one. Identifiers ascend, so each default covers one range of slots.

use macro_rules_attribute::apply;

use crate::{Epoch, EpochDescriptor, Parameters, Period, ProofScheme, SlotId};

/// The scheme of the slots below `slot_end` that no earlier range covers.
#[apply(wire_type)]
#[derive(Copy)]
pub struct SchemeRange {
    pub slot_end: SlotId,
    pub scheme: ProofScheme,
}

/// The market's request that new slots be `compact`. It starts a new epoch.
#[apply(wire_type)]
#[derive(Copy)]
#[serde(deny_unknown_fields)]
pub struct CompactAdoption {
    /// The first period of that epoch.
    pub first_period: Period,
    pub proof_sample_count: u32,
    pub response_sample_count: u32,
}

impl CompactAdoption {
    /// Returns `parameters` with the scheme and its sample counts.
    pub fn apply_to(self, parameters: &Parameters) -> Parameters {
        Parameters {
            proof_scheme: ProofScheme::Compact,
            proof_sample_count: Some(self.proof_sample_count),
            response_sample_count: Some(self.response_sample_count),
            ..parameters.clone()
        }
    }
}

impl EpochDescriptor {
    /// Replaces the parameters, and so the scheme of new slots. The existing `slot_count` slots keep
    /// theirs.
    pub fn set_parameters(&mut self, parameters: Parameters, slot_count: u32) {
        let scheme = std::mem::replace(&mut self.parameters, parameters).proof_scheme;
        if scheme != self.parameters.proof_scheme {
            self.earlier_schemes.push(SchemeRange { slot_end: SlotId(slot_count), scheme });
        }
    }
}

impl Epoch {
    /// Returns the scheme of `slot`, which was created in this epoch or an earlier one.
    pub fn get_slot_scheme(&self, slot: SlotId) -> ProofScheme {
        let range = self.descriptor().earlier_schemes.iter().find(|range| slot < range.slot_end);
        range.map_or(self.parameters().proof_scheme, |range| range.scheme)
    }

    /// Returns the scheme with the largest evidence that any slot can have.
    pub fn get_largest_scheme(&self) -> ProofScheme {
        let earlier = self.descriptor().earlier_schemes.iter().map(|range| range.scheme);
        let get_size_rank = |scheme: &ProofScheme| match scheme {
            ProofScheme::Token => 0,
            ProofScheme::Compact => 1,
            ProofScheme::Merkle => 2,
        };
        earlier.fold(self.parameters().proof_scheme, |largest, scheme| {
            std::cmp::max_by_key(largest, scheme, get_size_rank)
        })
    }
}
