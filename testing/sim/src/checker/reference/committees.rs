//! The reference ledger's rules for committee proposals. The clients send only valid ones.

use std::collections::BTreeMap;

use proofledger_types::{Member, Period, Round, Stake, ValidatorId};

use super::ReferenceLedger;

const RUNNING_ROUNDS: u64 = 20;

#[derive(Clone, Default)]
pub struct Committees {
    /// The pending members, and their first period.
    pub proposal: Option<(Vec<Member>, Period)>,
    /// The leader round and the ready candidates of each member's last counted block.
    pub reports: BTreeMap<ValidatorId, (Round, Vec<ValidatorId>)>,
    /// The proposals that have taken effect, including that of an epoch that has just closed.
    pub change_count: u32,
}

impl ReferenceLedger {
    pub(super) fn propose_committee(&mut self, members: Vec<Member>) {
        self.committees.proposal = Some((members, self.find_first_period(0)));
        self.committees.reports.clear();
    }

    /// Returns the members with which `period` would open now, if they differ from the current ones.
    pub(super) fn find_due_committee(&self, period: Period) -> Option<&Vec<Member>> {
        let (members, first_period) = self.committees.proposal.as_ref()?;
        let current = self.epoch.roster();
        let get_report = |id: ValidatorId| {
            let (round, ready) = self.committees.reports.get(&id)?;
            (self.last_commit.2 < *round + RUNNING_ROUNDS).then_some(ready)
        };
        let is_ready = |id| {
            let reporters = current
                .iter_validators()
                .filter(|&it| get_report(it).is_some_and(|ready| ready.contains(&id)));
            current.exceeds_one_third(reporters.map(|it| current.get_stake(it)).sum())
        };
        let is_running =
            |member: &&Member| !current.contains(member.id) || get_report(member.id).is_some();
        let running_stake: Stake = members.iter().filter(is_running).map(|it| it.entry.stake).sum();
        let total_stake: Stake = members.iter().map(|it| it.entry.stake).sum();
        let are_ready = members.iter().all(|it| current.contains(it.id) || is_ready(it.id));
        (*first_period <= period && are_ready && running_stake * 3 > total_stake * 2)
            .then_some(members)
    }
}
