//! Draws committees that follow one another.

use proofledger_types::{Limits, Roster, Stake, ValidatorId};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Generator;
use crate::Schedule;
use crate::schedule::HEAP_BYTES_PER_VALIDATOR;

impl Generator {
    /// Adds one to four committees, each with other members, stakes or indexes than the one before, and
    /// sometimes a host that only observes.
    pub(super) fn add_committees(&mut self, schedule: &mut Schedule) {
        let (founder_count, max_stake) =
            (schedule.stakes.len(), schedule.stakes.iter().max().map_or(1, |it| it.0));
        let mut members = Vec::from_iter(schedule.iter_hosts().zip(schedule.stakes.clone()));
        for _ in 0..self.choose_value([1, 1, 2, 4]) {
            let previous = members.clone();
            while members == previous {
                let leaving =
                    self.draw_minority(&Roster::from_members(previous.iter().copied()), false);
                let leaving = &leaving
                    [..self.choose_value([0, leaving.len().min(1), leaving.len(), leaving.len()])];
                members.retain(|(id, _)| !leaving.contains(id));
                for _ in 0..self.choose_value([0, 1, leaving.len(), leaving.len() + 3]) {
                    let stake = Stake(self.0.random_range(1..=max_stake));
                    members.push((ValidatorId(schedule.stakes.len() as u16), stake));
                    schedule.stakes.push(stake);
                }
                if self.0.random_bool(0.3) {
                    let index = self.0.random_range(0..members.len());
                    members[index].1 = Stake(self.0.random_range(1..=2 * max_stake));
                }
                members.shuffle(&mut self.0);
            }
            schedule.later_committees.push(members.clone());
        }
        // The heap limit and the link rate were set for a committee of the founders' size.
        let max_size =
            schedule.later_committees.iter().map(Vec::len).fold(founder_count, usize::max);
        schedule.max_heap_bytes += (max_size - founder_count) as u64 * HEAP_BYTES_PER_VALIDATOR;
        if let Some(rate) = &mut schedule.capacity.link_bytes_per_second {
            *rate = *rate * max_size as u64 / founder_count as u64;
        }
        // One submission holds a proposal, with every member's entry and signature.
        let submit_bytes = schedule.limits.submit_bytes.max(512 * (schedule.stakes.len() + 1));
        schedule.limits = Limits { submit_bytes, ..schedule.limits };
        if schedule.limits.validate().is_err() {
            schedule.limits = Limits::default();
        }
        schedule.stakes.extend(self.0.random_bool(0.3).then_some(Stake(1)));
        schedule.candidate_count = schedule.stakes.len() - founder_count;
    }

    /// Removes from `faulty` until they hold less than 1/3 of each of `rosters`.
    pub(super) fn limit_to_minorities(faulty: &mut Vec<ValidatorId>, rosters: &[Roster]) {
        let mut kept = Vec::new();
        faulty.retain(|&validator| {
            kept.push(validator);
            let is_minority = rosters.iter().all(|roster| {
                roster.is_quorum(
                    roster.total_stake()
                        - kept.iter().map(|&id| roster.get_stake(id)).sum::<Stake>(),
                )
            });
            kept.truncate(kept.len() - usize::from(!is_minority));
            is_minority
        });
    }
}
