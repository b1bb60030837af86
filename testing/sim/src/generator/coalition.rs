//! Draws a coalition, and the restarts of its victims.

use proofledger_types::{Round, ValidatorId};
use rand::RngExt;

use super::{Generator, Profile};
use crate::*;

impl Generator {
    pub(super) fn draw_coalition_faults(
        &mut self,
        schedule: &Schedule,
        profile: Profile,
        members: &[ValidatorId],
        others: &[ValidatorId],
    ) -> Vec<Fault> {
        let kind = FaultKind::Byzantine(Attack::Coalition(self.draw_strategy(profile)));
        let mut coalition = self.draw_timing(schedule, kind, members.to_vec());
        // Members that return to the protocol could end a stall that the others cannot end alone.
        if self.0.random_bool(0.8) {
            (coalition.round, coalition.trigger, coalition.duration) =
                (Round(1), Trigger::RoundStart, None);
        }
        let mut faults = vec![coalition];
        for _ in 0..self.0.random_range(0..=if profile == Profile::Capacity { 8 } else { 3 }) {
            let victims = self.draw_subset(others);
            let crash = self.draw_timing(schedule, FaultKind::Crash(DiskFault::PowerCut), victims);
            let trigger =
                self.choose_value([Trigger::CoalitionMove, Trigger::Commit, Trigger::Replication]);
            faults.push(crash.with_trigger(trigger).with_duration_ms(self.0.random_range(0..200)));
        }
        faults
    }

    fn draw_strategy(&mut self, profile: Profile) -> Strategy {
        use {Audience::*, Move::*, Occasion::*};
        let audiences =
            [Everyone, Everyone, Nobody, Nobody, BareQuorum, BareQuorum, Minority, Random];
        let selections = [ParentSelection::All, ParentSelection::All, ParentSelection::BareQuorum];
        let strategy = Strategy {
            audiences: [(); 4].map(|()| self.draw_list(audiences)),
            parent_selections: match self.0.random_bool(0.25) {
                true => vec![ParentSelection::Timely],
                false => self.draw_list(selections),
            },
            occasions: self.draw_each([
                (Broadcast, 0.3),
                (UndecidedLeader, 0.9),
                (Commit, 0.3),
                (Start, 0.5),
                (ClosingVote, 0.9),
            ]),
            moves: self.draw_each([
                (DecideLeader, 0.8),
                (InventParent, 0.7),
                (EquivocateInHistory, 0.25),
                (HideParentDigests, 0.25),
                (AnnounceFloor, 0.4),
                (BypassVictim, 0.6),
                (Flood, 0.15),
                (CompleteCertificate, 0.7),
                (RelayHandover, 0.3),
                (ForgeHandover, 0.2),
                (Pause, 0.6),
            ]),
            move_percent: self.choose_value([10, 50, 80]),
            answer_percent: self.choose_value([0, 50, 100]),
            may_equivocate: self.0.random(),
            is_disconnecting: self.0.random(),
            streams: self.draw_stream_strategy(),
        };
        match profile {
            Profile::Capacity => Strategy {
                audiences: [self.choose_value([Everyone, Everyone, BareQuorum]); 4]
                    .map(|audience| vec![audience]),
                occasions: vec![Broadcast, UndecidedLeader, Commit, Start],
                moves: self.draw_each([(Flood, 0.2), (EquivocateInHistory, 0.1)]),
                may_equivocate: false,
                move_percent: 100,
                answer_percent: 100,
                streams: StreamStrategy {
                    audiences: vec![Everyone],
                    defects: vec![FragmentDefect::UnknownObligation],
                    ..strategy.streams
                },
                ..strategy
            },
            Profile::WithheldHistory => Strategy {
                audiences: [Nobody; 4].map(|audience| vec![audience]),
                occasions: vec![Broadcast, UndecidedLeader, Start],
                answer_percent: self.choose_value([0, 0, 0, 50]),
                moves: self.draw_each([
                    (RevealHistory, 1.0),
                    (DecideLeader, 0.1),
                    (HideParentDigests, 0.1),
                    (Flood, 0.1),
                ]),
                ..strategy
            },
            _ => strategy,
        }
    }

    /// Draws one to three of `values`, with replacement.
    pub(super) fn draw_list<T: Copy, const COUNT: usize>(&mut self, values: [T; COUNT]) -> Vec<T> {
        (0..self.0.random_range(1..=3)).map(|_| self.choose_value(values)).collect()
    }

    /// Keeps each value with the probability beside it.
    fn draw_each<T>(&mut self, values: impl IntoIterator<Item = (T, f64)>) -> Vec<T> {
        let kept = values.into_iter().filter(|&(_, probability)| self.0.random_bool(probability));
        kept.map(|(value, _)| value).collect()
    }
}
