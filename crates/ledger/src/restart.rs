//! The checkpoint with which `migrate` or `recover` closes an epoch between two deadlines.

use proofledger_types::SEQUENCES_PER_GENERATION;
use proofledger_types::{
    CheckpointExtension, CheckpointRecord, CheckpointTiming, MissingSet, ProtocolConfig,
    ProviderId, Restart, RestartKind, get_version_after_restart,
};

use crate::Ledger;
use crate::seed_chain::NextSeed;

/// A provider whose collateral does not cover all the slots that it owes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub provider: ProviderId,
    /// The next opening of a period releases at least this many slots.
    pub uncovered_slot_count: u64,
}

/// The inputs of a restart that only its converted state shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestartTerms {
    /// In so many rounds of the next epoch no window starts and no challenge is filed.
    pub grace_rounds: u64,
    /// The abandoned history can have certified a later period, so slots that leave are waived.
    pub may_have_lost_period: bool,
}

impl Ledger {
    /// Converts the state for the version after the restart, and returns the closing record without its
    /// roots and digests. [`Self::start_epoch`] completes the conversion, as after any other close.
    ///
    /// The open period and the open challenges keep their seeds and their counted evidence. Voiding
    /// them would let a cheater escape, and the formats would certify a false verdict for them.
    pub(crate) fn close_for_restart(
        &mut self,
        restart: Restart,
        terms: RestartTerms,
    ) -> CheckpointRecord {
        let (epoch, round) = (self.epoch.clone(), self.state.commit.leader_round);
        let config = epoch.config();
        let next_version = get_version_after_restart(config.version);
        let next_config =
            ProtocolConfig::new(next_version, config.parameters.clone(), config.limits);
        if !config.requires_acceptance {
            self.state.market.offer_pending_assignments(config, &mut self.accounts);
        }
        if !config.uses_streams {
            self.start_streams();
        }
        if !config.keeps_records {
            self.emit_migrated_events();
        }
        if restart.kind == RestartKind::Recovery {
            // An abandoned operation could name a provider or slot whose identifier is assigned again.
            let sequence = u64::from(restart.incarnation.generation) * SEQUENCES_PER_GENERATION;
            self.state.market.skip_to_sequence(sequence);
            self.state.version5.min_sequence = sequence;
            if next_config.waives_reopened_challenges {
                self.waive_open_challenges();
            }
        }
        if terms.may_have_lost_period {
            self.start_waivers();
        }
        self.reopen_windows();
        self.extend_grace(terms.grace_rounds);

        let state = &mut self.state;
        state.checkpoint_index += 1;
        state.closure.checkpoint_round = round;
        // A commit that has closed an epoch may have passed later checkpoint rounds.
        state.next_checkpoint_round = epoch.parameters().round_up_to_checkpoint(round + 1);
        state.slasher.close_epoch(config, state.checkpoint_index);
        state.upgrades.next_version = Some(next_version);
        state.version5.restart = Some(restart);
        let timing = CheckpointTiming {
            closed_round: state.closure.closed_round,
            saturated_rounds: state.overload.saturated_rounds,
            period_opened_round: state.closure.period_opened_round,
            closed_period_deadline: None,
        };
        let closed_end = state.challenges.closed_end();
        let mut record = self.start_record(round, None, closed_end, MissingSet::default());
        record.checkpoint.extension =
            self.build_extension(Some(timing)).map(|extension| CheckpointExtension {
                identity: Some(epoch.epoch_identity()),
                restart: Some(restart),
                recovery_points: Vec::new(),
                ..extension
            });
        record
    }

    /// Gives each open obligation a whole window from its next announcement.
    fn reopen_windows(&mut self) {
        self.state.open_period.revoke_announcement();
        self.restore_proof_window();
        self.reset_period_extension();
        self.state.challenges.revoke_announcements(None);
        // Version 3 may have published the next period's seed, and so may an abandoned history.
        self.state.seed_schedule.next_period = NextSeed::Unscheduled;
        // Statuses show the announcements of challenges.
        for provider in (0..self.state.market.count_providers()).map(ProviderId) {
            self.accounts.edit_account(provider);
        }
    }

    /// Lists the providers that lack collateral, which only protocol version 1 lets them keep owing.
    pub fn list_shortfalls(&self) -> Vec<Shortfall> {
        let find_shortfall = |provider| {
            let (covered_count, owed_slots) = self.get_coverage(provider);
            let uncovered_slot_count = (owed_slots.len() as u64).saturating_sub(covered_count);
            (uncovered_slot_count > 0).then_some(Shortfall { provider, uncovered_slot_count })
        };
        (0..self.state.market.count_providers())
            .map(ProviderId)
            .filter_map(find_shortfall)
            .collect()
    }
}
