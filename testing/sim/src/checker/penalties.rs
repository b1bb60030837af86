//! Compares receipts and slashes with the obligations that the reference ledger did not count.

use std::collections::{HashMap, HashSet, VecDeque};

use proofledger_types::{
    Amount, CheckpointIndex, CheckpointRecord, CommitIndex, Obligation, Period, Receipt, Slash,
    SlotId, ValidatorId,
};

use super::reference::Uncounted;
use crate::violation::Checked;

#[derive(Clone, Default)]
pub struct PenaltyChecker {
    pub receipt_signers: HashMap<Obligation, ValidatorId>,
    pub uncounted_obligations: HashSet<Obligation>,
    penalized: HashSet<(SlotId, Period)>,
    /// The slashes that later records must list, in order.
    expected_slashes: VecDeque<Slash>,
    /// The last commit whose slashes reached `slashes_per_checkpoint`.
    full_commit_index: CommitIndex,
}

impl PenaltyChecker {
    pub fn check_receipt(&mut self, receipt: &Receipt) -> Checked {
        receipt.obligations.iter().try_for_each(|&obligation| {
            self.receipt_signers.insert(obligation, receipt.validator);
            self.check_obligation(obligation)
        })
    }

    fn check_obligation(&self, obligation: Obligation) -> Checked {
        ensure!(
            Receipt,
            !(self.uncounted_obligations.contains(&obligation)
                && self.receipt_signers.contains_key(&obligation)),
            "validator {} receipted {obligation}, which was not counted",
            self.receipt_signers[&obligation]
        );
        Ok(())
    }

    /// Checks `uncounted` against the receipts, and derives the slashes that must follow.
    pub fn add_misses(&mut self, record: &CheckpointRecord, uncounted: Uncounted) -> Checked {
        let checkpoint = record.checkpoint.index;
        let amount = Amount::default();
        let proofs = uncounted.proofs.into_iter().map(|miss| (miss, None));
        let challenges = uncounted.challenges.into_iter();
        let challenges =
            challenges.map(|miss| ((miss.slot, miss.period, miss.provider), Some(miss.challenge)));
        for ((slot, period, provider), challenge) in proofs.chain(challenges) {
            let obligation = match challenge {
                Some(challenge) => Obligation::Response { challenge },
                None => Obligation::Proof { slot, period },
            };
            self.uncounted_obligations.insert(obligation);
            self.check_obligation(obligation)?;
            let sequence = self.penalized.len() as u64;
            let is_waived = challenge.is_some_and(|id| uncounted.waived_challenges.contains(&id));
            if !is_waived && self.penalized.insert((slot, period)) {
                let slash = Slash {
                    sequence,
                    slot,
                    period,
                    provider,
                    amount,
                    challenge,
                    checkpoint,
                    time_ms: None,
                };
                self.expected_slashes.push_back(slash);
            }
        }
        Ok(())
    }

    /// The misses up to `certified_index` must be slashed by `record`, and no later one.
    /// The reference ledger checks the amounts.
    pub fn check_slashes(
        &mut self,
        record: &CheckpointRecord,
        certified_index: CheckpointIndex,
        max_slash_count: usize,
    ) -> Checked {
        let index = record.checkpoint.index;
        for &slash in &record.slashes {
            let expected =
                self.expected_slashes.pop_front_if(|slash| slash.checkpoint <= certified_index);
            let time_ms = record
                .checkpoint
                .get_details_root()
                .map(|_| slash.time_ms.unwrap_or_default().min(record.checkpoint.commit_time_ms));
            let expected = expected.map(|expected| Slash { time_ms, ..expected });
            ensure!(
                Slash,
                expected
                    .is_some_and(|expected| slash == Slash { amount: slash.amount, ..expected }),
                "checkpoint {index} has {slash:?}, expected {expected:?}"
            );
        }
        let omitted =
            self.expected_slashes.front().filter(|slash| slash.checkpoint <= certified_index);
        ensure!(
            Slash,
            record.slashes.len() <= max_slash_count,
            "checkpoint {index} has more than {max_slash_count} slashes"
        );
        if record.slashes.len() == max_slash_count {
            self.full_commit_index = record.checkpoint.commit_index;
        }
        let is_full = self.full_commit_index == record.checkpoint.commit_index;
        ensure!(Slash, omitted.is_none() || is_full, "checkpoint {index} lacks {omitted:?}");
        Ok(())
    }
}
