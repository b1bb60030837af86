//! Draws what the streams need: long deadlines, finite machines and attackers.

use proofledger_types::{ProofScheme, ValidatorId};
use rand::RngExt;

use super::Generator;
use crate::*;

/// About what one validator sends to one peer in a round.
const PEER_BYTES_PER_ROUND: u64 = 1500;
/// The evidence of a whole period is about half of this.
const CPU_BYTES_PER_ROUND: u64 = 40_000;

/// Returns the rate of a link that the schedule's steady traffic fills.
pub(super) fn estimate_link_rate(schedule: &Schedule) -> u64 {
    let bytes_per_round = PEER_BYTES_PER_ROUND * schedule.stakes.len() as u64;
    bytes_per_round * 1000 / schedule.parameters.min_round_interval_ms
}

impl Generator {
    /// Only evidence that is at least 48 rounds before its deadline gets promises.
    pub(super) fn lengthen_deadlines(&mut self, Schedule { parameters, load, .. }: &mut Schedule) {
        parameters.period_rounds = self.0.random_range(55..=90);
        parameters.response_window_rounds = self.choose_value([8, 30, 55, 70]);
        load.late_rounds = self.choose_value([25, 60, parameters.period_rounds]);
        load.period_count = self.0.random_range(1..=2);
    }

    /// Gives some schedules `compact` evidence or a low limit on each provider's
    /// openings, and some coalitions forged lists.
    pub(super) fn add_stream_variants(&mut self, schedule: &mut Schedule) {
        let (is_compact, has_forged_lists) = (self.0.random_bool(0.25), self.0.random_bool(0.25));
        if is_compact {
            // Each further sample would cost another hash of a leaf.
            schedule.parameters.proof_sample_count = Some(1);
            schedule.parameters = schedule.parameters.clone().with_scheme(ProofScheme::Compact);
        }
        if self.0.random_bool(0.3) {
            schedule.limits.base_provider_openings = self.0.random_range(4..=16);
        }
        for fault in schedule.faults.iter_mut().filter(|_| has_forged_lists) {
            if let FaultKind::Byzantine(Attack::Coalition(strategy)) = &mut fault.kind {
                strategy.streams.listings.push(Listing::Forged);
            }
        }
    }

    /// Makes any validators of one schedule in four lack CPU time, or gives them uneven disks.
    /// Half of the schedules batch their messages as a large committee does.
    pub(super) fn add_slow_machines(&mut self, schedule: &mut Schedule) {
        let interval = schedule.parameters.min_round_interval();
        let everyone = Vec::from_iter((0..schedule.stakes.len() as u16).map(ValidatorId));
        for _ in 0..self.choose_value([0, 0, 0, 0, 0, 0, 1, 3]) {
            let mean_stop = interval * self.choose_value([1, 5, 20]) / 10;
            let steal = Steal { mean_stop, mean_run: interval * self.choose_value([1, 4]) / 10 };
            let kind = self.choose_value([
                FaultKind::CpuSteal(steal),
                FaultKind::CpuSteal(steal),
                FaultKind::UnevenDisk(4 * mean_stop),
                FaultKind::SlowSockets(mean_stop / everyone.len() as u32),
            ]);
            let validators = self.draw_subset(&everyone);
            let fault = self.draw_timing(schedule, kind, validators);
            schedule.faults.push(fault);
        }
        schedule.has_long_batching = self.0.random();
    }

    pub(super) fn draw_capacity(&mut self, schedule: &Schedule) -> Capacity {
        let cpu_rate = CPU_BYTES_PER_ROUND * 1000 / schedule.parameters.min_round_interval_ms;
        Capacity {
            link_bytes_per_second: Some(
                estimate_link_rate(schedule) * self.choose_value([3, 10, 100]),
            ),
            disk_bytes_per_second: self.choose_value([None, Some(10 * cpu_rate)]),
            cpu_bytes_per_second: self.choose_value([None, Some(cpu_rate)]),
        }
    }

    pub(super) fn draw_stream_strategy(&mut self) -> StreamStrategy {
        use Audience::*;
        use FragmentDefect::{InvalidSignature, Nested, UnknownObligation};
        let intact = FragmentDefect::None;
        StreamStrategy {
            audiences: self
                .draw_list([Everyone, Everyone, BareQuorum, BareQuorum, Minority, Random, Nobody]),
            defects: self.draw_list([intact, intact, InvalidSignature, Nested, UnknownObligation]),
            round_offsets: self.draw_list([1, 1, 1, 0, 4, 5, -10, -31, 30, 1030]),
            due_offsets: self.draw_list([36, 37, 40, 40, 48, 64, 64, 65, 4, 0, 500]),
            listings: self.draw_list([
                Listing::Nothing,
                Listing::Nothing,
                Listing::Once,
                Listing::Newest,
                Listing::Random,
            ]),
            votings: self.draw_list([Voting::Nothing, Voting::MembersOnly, Voting::Everything]),
            promisings: self.draw_list([
                Promising::Silent,
                Promising::Everything,
                Promising::Forged,
            ]),
            clearings: self.draw_list([Clearing::Nothing, Clearing::OnTime, Clearing::Everything]),
            claims_overload: self.0.random_bool(0.15),
        }
    }
}
