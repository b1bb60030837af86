//! Compares receipts and slashes with the obligations that the reference ledger did not count.

use std::collections::{HashMap, HashSet, VecDeque};

use proofledger_consensus::BlockRef;
use proofledger_types::{
    Amount, CheckpointIndex, CheckpointRecord, Obligation, Period, Receipt, Round, Slash, SlotId,
    ValidatorIndex,
};

use super::reference::Uncounted;
use crate::violation::Checked;

#[derive(Default)]
pub struct PenaltyChecker {
    /// The first signer of each obligation, and the round of its latest block at that time.
    receipt_signers: HashMap<Obligation, (ValidatorIndex, Round)>,
    uncounted_obligations: HashSet<Obligation>,
    penalized: HashSet<(SlotId, Period)>,
    /// The slashes that later records must list, in order.
    expected_slashes: VecDeque<Slash>,
}

impl PenaltyChecker {
    pub fn check_receipt(&mut self, receipt: &Receipt, own_round: Round) -> Checked {
        receipt.obligations.iter().try_for_each(|&obligation| {
            self.receipt_signers.entry(obligation).or_insert((receipt.validator, own_round));
            self.check_obligation(obligation)
        })
    }

    /// A receipt must hold even if its signer crashes at once, so it must not depend on a block that
    /// the signer proposed afterwards.
    pub fn check_carrier(
        &self,
        obligation: Obligation,
        BlockRef { round, author, .. }: BlockRef,
    ) -> Checked {
        let receipt = self.receipt_signers.get(&obligation);
        ensure!(
            Receipt,
            receipt.is_none_or(|&(signer, own_round)| signer != author || round <= own_round),
            "validator {author} receipted {obligation} before it proposed the block of round \
             {round} that got it counted"
        );
        Ok(())
    }

    fn check_obligation(&self, obligation: Obligation) -> Checked {
        ensure!(
            Receipt,
            !(self.uncounted_obligations.contains(&obligation)
                && self.receipt_signers.contains_key(&obligation)),
            "validator {} receipted {obligation}, which was not counted",
            self.receipt_signers[&obligation].0
        );
        Ok(())
    }

    /// Checks `uncounted` against the receipts, and derives the slashes that must follow.
    pub fn add_misses(
        &mut self,
        record: &CheckpointRecord,
        uncounted: Uncounted,
        amount: Amount,
    ) -> Checked {
        let checkpoint = record.checkpoint.index;
        let is_void = record.checkpoint.closed_period.is_some_and(|closed| closed.is_void);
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
            if (challenge.is_some() || !is_void) && self.penalized.insert((slot, period)) {
                let slash =
                    Slash { sequence, slot, period, provider, amount, challenge, checkpoint };
                self.expected_slashes.push_back(slash);
            }
        }
        Ok(())
    }

    /// The misses up to `min_settled` must be slashed by `record`, and none after `max_settled`.
    pub fn check_slashes(
        &mut self,
        record: &CheckpointRecord,
        [min_settled, max_settled]: [CheckpointIndex; 2],
    ) -> Checked {
        let index = record.checkpoint.index;
        for &slash in &record.slashes {
            let expected =
                self.expected_slashes.pop_front_if(|slash| slash.checkpoint <= max_settled);
            ensure!(
                Slash,
                Some(slash) == expected,
                "checkpoint {index} has {slash:?}, expected {expected:?}"
            );
        }
        let omitted = self.expected_slashes.front().filter(|slash| slash.checkpoint <= min_settled);
        ensure!(Slash, omitted.is_none(), "checkpoint {index} lacks {omitted:?}");
        Ok(())
    }
}
