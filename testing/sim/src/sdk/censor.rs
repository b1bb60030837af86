//! The client API of the Byzantine validators. It reads the SDK's state, and orders nothing.

use std::rc::Rc;
use std::time::Duration;

use proofledger_client::policy::NetworkView;
use proofledger_types::api::{
    CertifiedResponse, ItemResult, LoadTable, OpeningEvent, Rejection, SubmitResponse,
};
use proofledger_types::{Digest, QueueDelay, Round};
use rand::RngExt;

use super::{ApiRequest, ApiResponse, CertifiedStatuses};
use crate::{Random, choose_item};

#[derive(Clone, Copy, Debug)]
pub struct Censor {
    /// The latency of results and of statuses, in percent of the client's current timeout.
    delay_percents: [u32; 2],
    result: ItemResult,
    /// The probability that a submission goes to an honest validator, which keeps the client's trust.
    forwarding_percent: u32,
    /// Statuses advance only once in this many rounds.
    status_step_rounds: u64,
    stream: Stream,
    /// What it reports for itself and for every other validator.
    queue_delay: QueueDelay,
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
            queue_delay: QueueDelay(choose_item(&[0, 0, 10, u8::MAX], random)),
        };
        // Half of the time, only the latency of results differs from an honest validator's.
        match random.random() {
            true => behavior,
            false => Self {
                delay_percents: [behavior.delay_percents[0], 0],
                ..Self::with_forwarding(100)
            },
        }
    }

    /// Returns a censor that differs from an honest validator only in `forwarding_percent`.
    pub fn with_forwarding(forwarding_percent: u32) -> Self {
        Self {
            delay_percents: [0, 0],
            result: ItemResult::Receipted,
            forwarding_percent,
            status_step_rounds: 1,
            stream: Stream::Correct,
            queue_delay: QueueDelay(0),
        }
    }

    /// Returns the censor of `Attack::RefuseSubmissions`.
    pub fn with_refusals() -> Self {
        let result = ItemResult::Rejected { reason: Rejection::Overloaded };
        Self { result, queue_delay: QueueDelay(u8::MAX), ..Self::with_forwarding(0) }
    }

    /// Returns whether the SDK gets the honest validator's answer to a forwarded submission, which
    /// can have a certified receipt.
    pub fn relays_answers(&self) -> bool {
        self.result == ItemResult::Receipted && self.delay_percents[0] == 0
    }

    /// Draws one aspect again, so that what the others have built up can be exploited.
    pub fn change_behavior(&mut self, random: &mut Random) {
        let other = Self::draw_behavior(random);
        match random.random_range(0..9) {
            index @ 0..2 => self.delay_percents[index] = other.delay_percents[index],
            2 => self.result = other.result,
            3 => self.status_step_rounds = other.status_step_rounds,
            4 => self.stream = other.stream,
            5 => self.queue_delay = other.queue_delay,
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
        let [result_delay, status_delay] = self
            .delay_percents
            .map(|percent| view.get_timeout(view.config().uses_streams) * percent / 100);
        match request {
            ApiRequest::Submit(request, _) => {
                let item_count =
                    request.submissions.iter().map(|each| each.body.count_items()).sum();
                let answer = CertifiedResponse {
                    response: SubmitResponse {
                        results: vec![self.result; item_count],
                        receipt: None,
                    },
                    queue_delay: self.queue_delay,
                    certified_receipts: Vec::new(),
                    stall_delay: QueueDelay(0),
                };
                (ApiResponse::Results(answer.into()), result_delay)
            }
            ApiRequest::Load => {
                let queue_delays = vec![Some(self.queue_delay); view.committee().size()];
                // No deadline looks near, so the fallback sends it nothing.
                let table = LoadTable {
                    queue_delays,
                    round: Round(0),
                    period_deadline_round: Round::MAX,
                    receipt_delay: self.queue_delay,
                };
                (ApiResponse::Load(table), status_delay)
            }
            ApiRequest::CertifiedStatus | ApiRequest::LatestCertificate => {
                let round = history.last().map_or(Round(0), |newest| newest.checkpoint.round);
                let min_round = round - round % self.status_step_rounds;
                let served = history.iter().find(|statuses| statuses.checkpoint.round >= min_round);
                (
                    served.cloned().map_or(ApiResponse::Failure, ApiResponse::CertifiedStatus),
                    status_delay,
                )
            }
            ApiRequest::Heartbeat(_) => (ApiResponse::HeartbeatAccepted, Duration::ZERO),
            ApiRequest::Readiness => (ApiResponse::Ready, Duration::ZERO),
        }
    }

    /// Returns what the stream carries instead of `event`.
    pub fn rewrite_opening(&self, mut event: OpeningEvent) -> Option<OpeningEvent> {
        match self.stream {
            Stream::Correct => {}
            Stream::Silent => return None,
            Stream::FalseSeeds => {
                event.opening.terms.seed = Digest::default();
                // A false seed either keeps its path, or lacks one as if a status showed it.
                event.path.take_if(|_| event.opening.terms.challenge.0.is_multiple_of(2));
            }
        }
        Some(event)
    }
}
