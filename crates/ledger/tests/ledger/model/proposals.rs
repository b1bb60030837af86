//! The model's proposals of parameters, and the end of an epoch that they cause.

use proofledger_types::*;

use super::Model;

impl Model {
    /// The histories have a quorum sign every proposal.
    pub(super) fn propose_parameters(&mut self, proposal: ParameterProposal) {
        let (period, next) =
            (self.periods.len() as Period - 1, proposal.apply_to(&self.parameters));
        let has_notice = |&first_period: &Period| {
            let later_rounds = u64::from(first_period - period - 1) * self.parameters.period_rounds;
            self.deadline_round + later_rounds >= self.round + 64
        };
        if next != self.parameters && next.slash_amount <= self.parameters.slash_amount * 2 {
            let notice_end = period + 1 + self.parameters.get_unbonding_periods();
            self.proposal = Some((next, (notice_end..).find(has_notice).unwrap()));
        }
    }

    /// Returns the parameters with which `period` opens, if they are new.
    pub(super) fn find_due_parameters(&self, period: Period) -> Option<&Parameters> {
        let (parameters, first_period) = self.proposal.as_ref()?;
        (*first_period <= period).then_some(parameters)
    }

    /// Ends the epoch with checkpoint `index`, if the period that it has opened has new parameters.
    pub(super) fn close_epoch(&mut self, index: CheckpointIndex, closed_round: Round) {
        let period = self.periods.len() as Period - 1;
        if let Some(next) = self.find_due_parameters(period).cloned() {
            self.suspend_challenges(index, closed_round);
            self.lifecycle.count_effect(match next.slash_amount > self.parameters.slash_amount {
                true => "raised amount",
                false => "lowered amount",
            });
            (self.covering_amount, self.closing_index) = (next.slash_amount, index);
            (self.parameters, self.proposal) = (next, None);
        }
    }

    /// An epoch in which nothing is owed starts without any heartbeat sample.
    pub(super) fn start_epoch(&mut self) {
        if let [.., previous, open] = &mut self.periods[..]
            && open.heartbeat_sample.is_empty()
        {
            previous.heartbeat_sample.clear();
        }
    }
}
