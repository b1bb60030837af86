//! Bounds on the rounds at which ordered certificates announced checkpoints.
//!
//! The ledger may skip a Byzantine author's certificate unverified, so a valid certificate gives
//! the earliest announcement, and one in an honest author's block the latest.

use std::collections::BTreeMap;

use proofledger_types::{Certificate, Chain, CheckpointIndex, Parameters, Round, ValidatorIndex};

pub struct Announcements {
    is_honest: Vec<bool>,
    /// The value of [`Self::bound_announced_index`] from each leader round on.
    bounds: BTreeMap<Round, [CheckpointIndex; 2]>,
    /// The same bounds for the recent certificates alone, with the deadline of their challenges.
    deadlines: Vec<(Round, [CheckpointIndex; 2])>,
}

impl Announcements {
    pub fn new(is_honest: Vec<bool>) -> Self {
        Self { is_honest, bounds: BTreeMap::new(), deadlines: Vec::new() }
    }

    pub fn is_honest(&self, validator: ValidatorIndex) -> bool {
        self.is_honest[validator.to_usize()]
    }

    /// The first commit of an epoch, at `leader_round`, announces the closing checkpoint. It gives
    /// each open challenge the rounds that it had left at `closing_round`.
    pub fn start_epoch(
        &mut self,
        parameters: &Parameters,
        (closing_index, closing_round): (CheckpointIndex, Round),
        leader_round: Round,
    ) {
        for (deadline, _) in self.deadlines.iter_mut().filter(|(round, _)| *round > closing_round) {
            *deadline =
                parameters.round_up_to_checkpoint(leader_round + (*deadline - closing_round));
        }
        self.bounds.insert(leader_round, [closing_index; 2]);
        self.announce_challenges(parameters, leader_round, [closing_index; 2]);
    }

    fn announce_challenges(
        &mut self,
        parameters: &Parameters,
        leader_round: Round,
        bounds: [CheckpointIndex; 2],
    ) {
        let deadline =
            parameters.round_up_to_checkpoint(leader_round + parameters.response_window_rounds);
        self.deadlines.push((deadline, bounds));
    }

    /// Returns a lower and an upper bound on the last checkpoint whose challenges are due by `round`.
    pub fn bound_due_index(&self, round: Round) -> [CheckpointIndex; 2] {
        let is_due = |&&(deadline, _): &&(Round, _)| deadline <= round;
        let prefix = self.deadlines.iter().take_while(is_due).last();
        let latest = self.deadlines.iter().rfind(is_due);
        // Challenges close in order, so a resumed window can hold back a later one.
        [prefix.map(|(_, bounds)| bounds[0]), latest.map(|(_, bounds)| bounds[1])]
            .map(Option::unwrap_or_default)
    }

    pub fn add_certificate(
        &mut self,
        chain: &Chain,
        certificate: &Certificate,
        author: ValidatorIndex,
        leader_round: Round,
        newest_index: CheckpointIndex,
    ) {
        let [lower, upper] = self.bound_announced_index(leader_round);
        if certificate.index > lower && certificate.verify(chain).is_ok() {
            let (index, is_honest) = (certificate.index, self.is_honest(author));
            let raise_bounds =
                |[lower, upper]: [_; 2]| [if is_honest { index } else { lower }, index.max(upper)];
            self.bounds.insert(leader_round, raise_bounds([lower, upper]));
            let (epoch, age) = (chain.latest_epoch(), newest_index.saturating_sub(index));
            if age < 8 || age * epoch.parameters().checkpoint_interval_rounds < 80 {
                let bounds = self.deadlines.last().map(|(_, bounds)| *bounds).unwrap_or_default();
                self.announce_challenges(epoch.parameters(), leader_round, raise_bounds(bounds));
            }
        }
    }

    /// Returns a lower and an upper bound on the last checkpoint announced by `leader_round`.
    pub fn bound_announced_index(&self, leader_round: Round) -> [CheckpointIndex; 2] {
        self.bounds
            .range(..=leader_round)
            .next_back()
            .map_or([CheckpointIndex(0), CheckpointIndex(0)], |(_, &bounds)| bounds)
    }
}
