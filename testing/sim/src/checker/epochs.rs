//! Checks handovers, and that each commit and each accusation belongs to the right epoch.

use proofledger_consensus::Commit;
use proofledger_types::{EpochIndex, Handover, ValidatorId};

use super::Checker;
use crate::Counter;
use crate::violation::Checked;

impl Checker<'_> {
    /// Checks a handover that a validator stores. The first copy starts the next epoch here.
    pub fn check_handover(&mut self, handover: &Handover) -> Checked {
        self.check_view(&handover.certified)?;
        let known = self.chain.get_epoch(handover.next_epoch.index).map(|epoch| epoch.descriptor());
        let expected = known.or(self.ledger.upgrades.next_epoch.as_ref());
        ensure!(
            Epoch,
            expected == Some(&handover.next_epoch),
            "a validator stored {handover:?}, expected the next epoch {expected:?}"
        );
        if known.is_none() {
            let previous = self.chain.latest_epoch().clone();
            let result = self.chain.add_handover(handover);
            ensure!(Epoch, result.is_ok(), "a validator stored {handover:?}: {result:?}");
            let is_change = !self.chain.latest_epoch().has_committee_of(&previous);
            self.report.counters.add(Counter::CommitteeChanges, is_change.into());
            let [old, new] = [&previous, self.chain.latest_epoch()]
                .map(|epoch| epoch.descriptor().parameters.slash_amount);
            self.report.counters.add(Counter::RaisedAmounts, (new > old).into());
            self.report.counters.add(Counter::LoweredAmounts, (new < old).into());
            self.ledger.start_epoch(self.chain.latest_epoch().clone());
            self.save_state();
            self.report.counters.add(Counter::Handovers, 1);
        }
        self.check_last_commit()
    }

    /// Checks a commit that a validator logs while it is in `epoch`.
    pub fn check_commit_epoch(&mut self, commit: &Commit, epoch: EpochIndex) -> Checked {
        let last_index = self.last_commit_indexes.entry(epoch).or_default();
        *last_index = commit.index.max(*last_index);
        self.check_last_commit()
    }

    fn check_last_commit(&self) -> Checked {
        for checkpoint in self.chain.iter_handovers().map(|each| &each.certified.checkpoint) {
            let (epoch, closing_index) = (checkpoint.get_epoch(), checkpoint.commit_index);
            let last_index = self.last_commit_indexes[&epoch];
            ensure!(
                Epoch,
                last_index == closing_index,
                "epoch {epoch} has commit {last_index}, but it closed with commit {closing_index}"
            );
        }
        Ok(())
    }

    /// Checks that `author`, whom a validator reports for equivocation, can have equivocated.
    pub fn check_accusation(&self, author: ValidatorId) -> Checked {
        ensure!(
            Equivocation,
            !self.schedule.is_honest(author) || self.schedule.loses_disk(author),
            "a validator reports the honest validator {author} for equivocation"
        );
        Ok(())
    }
}
