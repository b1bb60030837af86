//! The validators' support for the next protocol version, and the market's schedules for it and for
//! the `compact` scheme. Either one ends the epoch.

use std::collections::BTreeMap;
use std::mem::take;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::{ProtocolStatus, Rejection};
use proofledger_types::{
    CompactAdoption, Epoch, MarketOperation, Period, ProofScheme, ProtocolVersion, Round,
    ScheduledUpgrade, Stake, StakeTally, ValidatorIndex,
};

use crate::Ledger;
use crate::checks::require;
use crate::payload_header::Announcement;
use crate::proposals::DueProposals;

/// The oldest release that can have evaluated a commit of protocol version 1, by the latest version
/// that it has. In version 1 these releases do not connect to each other, and none opens the data
/// directory of a later one. So a release has evaluated no commit from the first one in which more
/// than 1/3 of stake, and thus an honest validator, announces a version that it lacks. Only from
/// there on may the state or a rule differ from that release's.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
enum OldestRelease {
    #[default]
    Version1,
    Version2,
    Version3,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Upgrades {
    /// It has its default in later versions. The release of version 2 encodes it as a `bool`.
    oldest_release: OldestRelease,
    /// The validators whose last committed block announced the next version, with the leader round
    /// of that commit.
    supporters: BTreeMap<ValidatorIndex, Round>,
    schedule: Option<ScheduledUpgrade>,
    /// The version of the next epoch, from the closing checkpoint on.
    pub next_version: Option<ProtocolVersion>,
    /// Snapshot format 3 appends it.
    #[borsh(skip)]
    pub compact_adoption: Option<CompactAdoption>,
}

impl Upgrades {
    /// Keeps what the start of `epoch` has not fulfilled.
    pub fn start_epoch(&mut self, previous: &Epoch, epoch: &Epoch) {
        if !epoch.has_committee_of(previous) {
            // They are indexes of the former committee. Each supporter's next block renews its entry.
            self.supporters.clear();
        }
        let (previous, config) = (previous.config(), epoch.config());
        let compact_adoption = self
            .compact_adoption
            .filter(|_| config.parameters.proof_scheme != ProofScheme::Compact);
        let kept = if previous.version == config.version { take(self) } else { Self::default() };
        *self = Self { next_version: None, compact_adoption, ..kept };
    }
}

impl Ledger {
    /// Returns whether the state may hold what release 0.1.0 lacks. If so, an honest validator with
    /// a later binary signed a committed block, so that release evaluated no later commit.
    pub(crate) fn accepts_upgrades(&self) -> bool {
        !self.epoch.config().predates_upgrades
            || self.state.upgrades.oldest_release >= OldestRelease::Version2
    }

    /// Returns whether closing the open period ends version 1, in a commit that the release of
    /// version 2 cannot have evaluated. That release gives every moved slot back to its owner, also
    /// one that was released or evicted.
    pub(crate) fn must_restore_releases(&self) -> bool {
        self.state.upgrades.oldest_release >= OldestRelease::Version3
            && self.get_due_version().is_some()
    }

    pub fn get_scheduled_upgrade(&self) -> Option<ScheduledUpgrade> {
        self.state.upgrades.schedule
    }

    pub fn get_protocol_status(&self) -> ProtocolStatus {
        ProtocolStatus {
            epoch: self.epoch.index(),
            version: self.epoch.config().version,
            scheduled_upgrade: self.get_scheduled_upgrade(),
            supporting_validators: self
                .state
                .upgrades
                .supporters
                .keys()
                .map(|&index| self.epoch.get_id(index))
                .collect(),
            supporting_stake: self.sum_supporting_stake(),
            total_stake: self.epoch.committee().total_stake(),
            proof_scheme: Some(self.epoch.parameters().proof_scheme),
            compact_adoption: self.state.upgrades.compact_adoption,
        }
    }

    pub(crate) fn sum_supporting_stake(&self) -> Stake {
        self.sum_recent_support(u64::MAX)
    }

    /// Returns the stake of the supporters that do not withhold their support.
    fn sum_starting_stake(&self) -> Stake {
        let withholding = &self.state.version5.withholding_supporters;
        let starting =
            self.state.upgrades.supporters.keys().filter(|each| !withholding.contains(each));
        starting.map(|&validator| self.epoch.committee().get_stake(validator)).sum()
    }

    /// Returns the stake of the supporters with a block in a commit of the last `round_count` rounds.
    pub(crate) fn sum_recent_support(&self, round_count: u64) -> Stake {
        let is_recent = |&(_, round): &(_, &Round)| {
            self.state.commit.leader_round < round.saturating_add(round_count)
        };
        let supporters = self.state.upgrades.supporters.iter().filter(is_recent);
        supporters.map(|(&validator, _)| self.epoch.committee().get_stake(validator)).sum()
    }

    /// Records the author and the announced version of each block that counts in the commit at
    /// `leader_round`.
    pub(crate) fn record_support(
        &mut self,
        leader_round: Round,
        announcements: impl Iterator<Item = (ValidatorIndex, Option<Announcement>)> + Clone,
    ) {
        let committee = self.epoch.committee();
        let version_3_authors = (announcements.clone()).filter_map(|(author, announcement)| {
            (announcement?.max_version >= 3).then_some(author)
        });
        if self.epoch.config().predates_upgrades
            && committee.exceeds_one_third(
                StakeTally::from_validators(committee, version_3_authors).stake(),
            )
        {
            self.state.upgrades.oldest_release = OldestRelease::Version3;
        }
        let (config, supporters) = (self.epoch.config(), &mut self.state.upgrades.supporters);
        supporters.retain(|_, round| leader_round < *round + config.support_lifetime_rounds);
        let withholding = &mut self.state.version5.withholding_supporters;
        for (author, announcement) in announcements {
            let announcement = announcement.filter(|each| each.max_version > config.version);
            match announcement {
                Some(_) => supporters.insert(author, leader_round),
                None => supporters.remove(&author),
            };
            match announcement.is_some_and(|each| each.is_withheld) {
                true => withholding.insert(author),
                false => withholding.remove(&author),
            };
        }
        withholding.retain(|validator| supporters.contains_key(validator));
        if !self.accepts_upgrades() {
            match self.epoch.committee().exceeds_one_third(self.sum_supporting_stake()) {
                true => self.state.upgrades.oldest_release = OldestRelease::Version2,
                false => self.state.upgrades.supporters.clear(),
            }
        }
    }

    /// Checks `operation` if it changes the schedule.
    pub(crate) fn check_schedule(&self, operation: &MarketOperation) -> Result<(), Rejection> {
        match *operation {
            MarketOperation::ScheduleUpgrade { protocol_version, .. } => require(
                protocol_version == self.epoch.config().version + 1,
                Rejection::UnexpectedVersion,
            ),
            MarketOperation::CancelUpgrade => {
                require(self.get_scheduled_upgrade().is_some(), Rejection::NoScheduledUpgrade)
            }
            MarketOperation::AdoptCompactScheme(adoption) => {
                // A change of the sample counts would invalidate the responses to open challenges.
                let parameters = self.epoch.parameters();
                let is_valid = parameters.proof_scheme != ProofScheme::Compact
                    && adoption.apply_to(parameters).validate().is_ok();
                require(is_valid, Rejection::InvalidAdoption)
            }
            _ => Ok(()),
        }
    }

    /// Applies `operation` if it changes the schedule. It has passed [`Self::check_schedule`].
    pub(crate) fn update_schedule(&mut self, operation: &MarketOperation) {
        self.state.upgrades.schedule = match *operation {
            MarketOperation::ScheduleUpgrade { protocol_version, first_period } => {
                let first_period = first_period.max(self.compute_min_first_period());
                Some(ScheduledUpgrade { protocol_version, first_period })
            }
            MarketOperation::CancelUpgrade => None,
            MarketOperation::AdoptCompactScheme(adoption) => {
                let first_period = adoption.first_period.max(self.compute_min_first_period());
                self.state.upgrades.compact_adoption =
                    Some(CompactAdoption { first_period, ..adoption });
                return;
            }
            _ => return,
        };
    }

    /// Returns the first period whose opening lies beyond every round that an existing receipt can
    /// rely on: the next period's deadline and, for release 0.1.0, `upgrade_notice_rounds`.
    pub(crate) fn compute_min_first_period(&self) -> Period {
        let notice_end = self.state.commit.leader_round + self.epoch.config().upgrade_notice_rounds;
        let excess_rounds = notice_end.saturating_sub(self.get_period_deadline());
        let period_count = excess_rounds.div_ceil(self.epoch.parameters().period_rounds).max(1);
        self.state.open_period.period + 1 + period_count as Period
    }

    /// Returns the scheduled version if the next period may start in it.
    pub(crate) fn get_imminent_version(&self) -> Option<ProtocolVersion> {
        let ScheduledUpgrade { protocol_version, first_period } = self.get_scheduled_upgrade()?;
        (first_period <= self.state.open_period.period + 1).then_some(protocol_version)
    }

    /// Returns the adoption of `compact` if it applies to `period`.
    pub(crate) fn get_adoption(&self, period: Period) -> Option<CompactAdoption> {
        self.state.upgrades.compact_adoption.filter(|adoption| adoption.first_period <= period)
    }

    /// Returns the scheduled version if it starts when the open period closes in this commit.
    pub(crate) fn get_supported_version(&self) -> Option<ProtocolVersion> {
        self.get_imminent_version()
            .filter(|_| self.epoch.committee().is_quorum(self.sum_starting_stake()))
    }

    /// Returns the next epoch's version if closing the open period in this commit ends the epoch.
    pub(crate) fn get_due_version(&self) -> Option<ProtocolVersion> {
        let has_change = self.get_adoption(self.state.open_period.period + 1).is_some()
            || self.find_due_proposals() != DueProposals::default();
        self.get_supported_version().or(has_change.then_some(self.epoch.config().version))
    }
}
