//! The client API of the Byzantine validators. It reads the SDK's state, and orders nothing.

use std::rc::Rc;
use std::time::Duration;

use proofledger_client::policy::NetworkView;
use proofledger_types::api::{ChallengeInfo, ItemResult, Rejection};
use proofledger_types::{Digest, Round};
use rand::RngExt;

use super::{ApiRequest, ApiResponse, CertifiedStatuses};
use crate::{Random, choose_item};

#[derive(Clone, Copy, Debug)]
pub struct Censor {
    /// The latency of results and of statuses, in percent of the client's current hedge delay.
    delay_percents: [u32; 2],
    result: ItemResult,
    /// The probability that a submission goes to an honest validator, which keeps the client's trust.
    forwarding_percent: u32,
    /// Statuses advance only once in this many rounds.
    status_step_rounds: u64,
    stream: Stream,
}

#[derive(Clone, Copy, Debug)]
enum Stream {
    Correct,
    Silent,
    FalseSeeds,
}

impl Censor {
    pub fn draw_behavior(random: &mut Random) -> Self {
        use Rejection::*;
        let reasons =
            [TooLate, InvalidEvidence, Overloaded, FuturePeriod, UnknownSigner, Undecided];
        let rejection = ItemResult::Rejected { reason: choose_item(&reasons, random) };
        let streams = [Stream::Correct, Stream::Correct, Stream::Silent, Stream::FalseSeeds];
        let behavior = Self {
            delay_percents: [
                choose_item(&[0, 50, 90, 90, 90, 150, 10_000], random),
                choose_item(&[0, 0, 0, 80, 10_000], random),
            ],
            result: if random.random_bool(0.8) { ItemResult::Receipted } else { rejection },
            forwarding_percent: choose_item(&[0, 0, 90, 100], random),
            status_step_rounds: choose_item(&[1, 1, 10, 40, 1000], random),
            stream: choose_item(&streams, random),
        };
        // Half of the time, only the latency of results differs from an honest validator's.
        match random.random() {
            true => behavior,
            false => Self {
                delay_percents: [behavior.delay_percents[0], 0],
                result: ItemResult::Receipted,
                forwarding_percent: 100,
                status_step_rounds: 1,
                stream: Stream::Correct,
            },
        }
    }

    /// Draws one aspect again, so that what the others have built up can be exploited.
    pub fn change_behavior(&mut self, random: &mut Random) {
        let other = Self::draw_behavior(random);
        match random.random_range(0..8) {
            index @ 0..2 => self.delay_percents[index] = other.delay_percents[index],
            2 => self.result = other.result,
            3 => self.status_step_rounds = other.status_step_rounds,
            4 => self.stream = other.stream,
            _ => self.forwarding_percent = other.forwarding_percent,
        }
    }

    pub fn should_forward(&self, random: &mut Random) -> bool {
        random.random_ratio(self.forwarding_percent, 100)
    }

    /// Returns the response and its latency. `history` holds the certified statuses, oldest first.
    pub fn answer_request(
        &self,
        request: &ApiRequest,
        view: &NetworkView,
        history: &[Rc<CertifiedStatuses>],
    ) -> (ApiResponse, Duration) {
        let [result_delay, status_delay] =
            self.delay_percents.map(|percent| view.hedge_delay * percent / 100);
        match request {
            ApiRequest::Submit(request) => {
                let item_count =
                    request.submissions.iter().map(|each| each.body.count_items()).sum();
                (ApiResponse::Results(vec![self.result; item_count]), result_delay)
            }
            ApiRequest::CertifiedStatus => {
                let round = history.last().map_or(Round(0), |newest| newest.checkpoint.round);
                let min_round = round - round % self.status_step_rounds;
                let served = history.iter().find(|statuses| statuses.checkpoint.round >= min_round);
                (
                    served.cloned().map_or(ApiResponse::Failure, ApiResponse::CertifiedStatus),
                    status_delay,
                )
            }
            ApiRequest::Readiness => (ApiResponse::Ready, Duration::ZERO),
        }
    }

    /// Returns what the stream carries instead of `info`.
    pub fn rewrite_challenge(&self, mut info: ChallengeInfo) -> Option<ChallengeInfo> {
        match self.stream {
            Stream::Correct => {}
            Stream::Silent => return None,
            Stream::FalseSeeds => info.terms.seed = Digest::default(),
        }
        Some(info)
    }
}
