//! The sequence number and the latest results of one signer of operations.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{Digest, Period};

use crate::checks::require;

/// A resubmission of one of this many latest operations gets its earlier result.
const RETAINED_RESULT_COUNT: usize = 16;

/// What orders and identifies an operation of the authority or a provider.
#[derive(Clone, Copy)]
pub struct OperationTerms {
    pub sequence: u64,
    pub expiry_period: Period,
    pub digest: Digest,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct OperationLog {
    next_sequence: u64,
    /// The digest and the rejection of the latest operations that have used a sequence number.
    results: VecDeque<(Digest, Option<Rejection>)>,
}

impl OperationLog {
    /// `min_sequence` is the first sequence number after the latest recovery.
    pub fn get_next_sequence(&self, min_sequence: u64) -> u64 {
        self.next_sequence.max(min_sequence)
    }

    pub fn find_result(&self, terms: OperationTerms) -> Option<ItemResult> {
        let &(_, rejection) = self.results.iter().find(|(digest, _)| *digest == terms.digest)?;
        Some(rejection.map_or(ItemResult::Applied, |reason| ItemResult::Rejected { reason }))
    }

    /// Checks that an operation is the next one, and can count in `open_period`.
    pub fn check_terms(
        &self,
        terms: OperationTerms,
        min_sequence: u64,
        open_period: Period,
    ) -> Result<(), Rejection> {
        let next_sequence = self.get_next_sequence(min_sequence);
        require(terms.sequence >= next_sequence, Rejection::SequenceUsed)?;
        require(open_period <= terms.expiry_period, Rejection::TooLate)?;
        require(terms.sequence == next_sequence, Rejection::FutureSequence)
    }

    /// Uses the sequence number of an operation that has passed [`Self::check_terms`].
    pub fn record_result(&mut self, terms: OperationTerms, rejection: Option<Rejection>) {
        if self.results.len() == RETAINED_RESULT_COUNT {
            self.results.pop_front();
        }
        self.results.push_back((terms.digest, rejection));
        self.next_sequence = terms.sequence + 1;
    }
}
