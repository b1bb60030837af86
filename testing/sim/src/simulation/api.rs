//! Carries the SDK's requests to the validators, and their responses and challenges back.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{LoadTable, OpeningEvent};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{Checkpoint, OpeningBatch, ProviderId, ValidatorId};
use proofledger_validator::{CertifiedView, EndorsedOpenings};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tracing::info;

use super::process::{Input, Process};
use super::requests::Call;
use super::{Event, Simulation};
use crate::checker::ReferenceLedger;
use crate::network::HostId;
use crate::sdk::{
    ApiRequest, ApiResponse, CallId, Censor, CertifiedStatuses, SdkClient,
    build_non_covering_receipt,
};
use crate::violation::Checked;
use crate::{Attack, Counter, Direction, Fault, FaultKind, Random, ReceiptDefect};

const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The longest time after which a lost packet is sent again.
const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_secs(2);
/// The probability per tick that the censors change their behavior.
const BEHAVIOR_CHANGE_PROBABILITY: f64 = 0.01;

pub enum ApiEvent {
    Tick,
    Request(CallId, ValidatorId, ApiRequest),
    Response(CallId, ApiResponse),
    Opening(ValidatorId, Box<OpeningEvent>),
}

pub struct Api {
    client: SdkClient,
    censor: Censor,
    /// The certified statuses, oldest first.
    history: Vec<Rc<CertifiedStatuses>>,
    /// The generation in which the providers have planned the open period.
    generation: u32,
    /// The generation and the `first_sequence` of the last batch that the censors have streamed.
    newest_batch: Option<(u32, u64)>,
    /// When `Attack::LateCertificates` started.
    late_certificates_start: Option<Duration>,
}

fn get_certificate_interval(fault: &Fault) -> Option<Duration> {
    match fault.kind {
        FaultKind::Byzantine(Attack::LateCertificates { interval }) => Some(interval),
        _ => None,
    }
}

fn get_receipt_defect(fault: &Fault) -> Option<ReceiptDefect> {
    match fault.kind {
        FaultKind::Byzantine(Attack::NonCoveringReceipts(defect)) => Some(defect),
        _ => None,
    }
}

impl Simulation<'_> {
    pub(super) fn start_sdk(&mut self) {
        let Some(load) = self.schedule.load.sdk else { return };
        let (seed, random) = (TestnetSeed(self.schedule.seed), Random::from_rng(&mut self.random));
        let client = SdkClient::new(Arc::new(self.chain.clone_at_genesis()), seed, load, random);
        let censor = Censor::draw_behavior(&mut self.random);
        info!(?censor, "the SDK starts");
        self.api = Some(Api {
            client,
            censor,
            history: Vec::new(),
            generation: 0,
            newest_batch: None,
            late_certificates_start: None,
        });
        self.events.push(self.now, Event::Api(ApiEvent::Tick));
    }

    /// Calls `update` if the schedule has SDK providers, and sends the resulting requests.
    pub(super) fn update_sdk(&mut self, update: impl FnOnce(&mut SdkClient, &ReferenceLedger)) {
        let Some(Api { client, .. }) = &mut self.api else { return };
        client.set_time(self.now);
        client.view.update_committee(&mut self.random);
        update(client, &self.checker.ledger);
        for header in client.confirming_headers.drain(..) {
            // Censors relay the receipts of honest authors, and build only those that cover nothing.
            assert!(
                self.schedule.is_honest(
                    self.chain
                        .get_epoch(header.epoch.index())
                        .unwrap_or(self.chain.latest_epoch())
                        .get_id(header.author)
                ),
                "the SDK relies on {header:?}"
            );
        }
        for (call_id, validator, request) in std::mem::take(&mut client.outgoing) {
            self.transmit_api_event(ApiEvent::Request(call_id, validator, request));
        }
    }

    pub(super) fn transmit_api_event(&mut self, event: ApiEvent) {
        self.schedule_within(self.schedule.delays.latency, Event::Api(event));
    }

    /// Returns whether an active [`FaultKind::ApiOutage`] drops this transmission of `event`.
    fn is_api_event_lost(&mut self, event: &ApiEvent) -> bool {
        let get_callee = |call_id| self.api.as_ref()?.client.get_callee(call_id);
        let (validator, own_direction) = match *event {
            ApiEvent::Tick => return false,
            ApiEvent::Request(_, validator, _) => (Some(validator), Direction::Inbound),
            ApiEvent::Response(call_id, _) => (get_callee(call_id), Direction::Outbound),
            ApiEvent::Opening(validator, _) => (Some(validator), Direction::Outbound),
        };
        let loss_percent = self.iter_active_faults().find_map(|fault| match fault.kind {
            FaultKind::ApiOutage { direction, loss_percent }
                if [own_direction, Direction::Both].contains(&direction)
                    && fault.validators.contains(&validator?) =>
            {
                Some(loss_percent)
            }
            _ => None,
        });
        loss_percent.is_some_and(|percent| self.random.random_ratio(percent, 100))
    }

    /// Probes fail while outages drop all packets of validators with two thirds of stake.
    pub(super) fn model_api_probe(&self) -> proofledger_validator::ApiObservation {
        use proofledger_validator::ApiObservation::{ProbeFailed, ProbeSucceeded};

        let committee = self.chain.latest_epoch().roster();
        let is_unreachable = |&validator: &ValidatorId| {
            self.iter_active_faults().any(|fault| {
                matches!(fault.kind, FaultKind::ApiOutage { loss_percent: 100, .. })
                    && fault.validators.contains(&validator)
            })
        };
        let unreachable = committee.iter_validators().filter(is_unreachable);
        let stake = unreachable.map(|validator| committee.get_stake(validator)).sum();
        if committee.is_quorum(stake) { ProbeFailed } else { ProbeSucceeded }
    }

    pub(super) fn handle_api_event(&mut self, event: ApiEvent) {
        if self.is_api_event_lost(&event) {
            return self.schedule_within(MAX_RETRANSMISSION_DELAY, Event::Api(event));
        }
        match event {
            ApiEvent::Tick => {
                self.events.push(self.now + TICK_INTERVAL, Event::Api(ApiEvent::Tick));
                if let Some(Api { censor, .. }) = &mut self.api
                    && self.random.random_bool(BEHAVIOR_CHANGE_PROBABILITY)
                {
                    censor.change_behavior(&mut self.random);
                    info!(?censor, "the censors change their behavior");
                }
                self.update_late_certificates();
                self.update_fixed_behavior();
                self.update_sdk(|client, _| client.handle_tick());
            }
            ApiEvent::Request(call_id, validator, request) => {
                match self.schedule.is_honest(validator) {
                    true => self.serve_honestly(call_id, validator, request),
                    false => self.serve_as_censor(call_id, validator, request),
                }
            }
            ApiEvent::Response(call_id, response) => {
                let is_valid = self.download_handovers(&response);
                let response = if is_valid { response } else { ApiResponse::Failure };
                self.update_sdk(|client, _| client.handle_response(call_id, response));
                self.plan_proofs_after_restart();
            }
            ApiEvent::Opening(validator, event) => {
                self.update_sdk(|client, _| client.handle_opening_event(validator, *event));
            }
        }
    }

    /// Gives the SDK the handovers that precede the checkpoint or the receipt in `response`. Returns
    /// false if they show that a restart has abandoned it.
    fn download_handovers(&self, response: &ApiResponse) -> bool {
        let (incarnation, handover_count, checkpoint) = match response {
            ApiResponse::CertifiedStatus(answer) => {
                let checkpoint = &answer.checkpoint;
                let count = checkpoint.get_epoch().to_usize()
                    + usize::from(checkpoint.get_restart().is_some());
                (checkpoint.get_incarnation(), count, Some(checkpoint))
            }
            ApiResponse::Results(answer) => {
                let epochs = answer.certified_receipts.iter().map(|receipt| receipt.header.epoch);
                let Some(epoch) = epochs.max_by_key(|epoch| epoch.index()) else { return true };
                let incarnation = epoch.get_identity(self.chain.genesis_epoch()).get_incarnation();
                (incarnation, epoch.index().to_usize(), None)
            }
            _ => return true,
        };
        let Some(api) = &self.api else { return true };
        let source = self.incarnations.unselected.get(&incarnation).unwrap_or(&self.checker);
        let preceding = Vec::from_iter(source.chain.iter_handovers().take(handover_count).cloned());
        let chain = &api.client.view.chain;
        let result = chain.add_handovers(&preceding);
        let result = result.and_then(|()| checkpoint.map_or(Ok(()), |it| chain.check_history(it)));
        assert!(result.is_ok() || incarnation != self.incarnations.current, "{result:?}");
        result.is_ok()
    }

    /// Providers plan the open period again once their client has learned of a restart.
    fn plan_proofs_after_restart(&mut self) {
        let Some(Api { client, generation, .. }) = &mut self.api else { return };
        let known = client.view.clock.head.generation;
        if std::mem::replace(generation, known) < known {
            self.update_sdk(|client, ledger| client.replace_planned_proofs(ledger));
        }
    }

    fn serve_honestly(&mut self, call_id: CallId, validator: ValidatorId, request: ApiRequest) {
        let host = &self.hosts[HostId::from(validator).to_usize()];
        let response = match (&host.process, request) {
            (Some(_), request) if host.impairments.is_paused => {
                let event = ApiEvent::Request(call_id, validator, request);
                return self.events.push(self.now + 5 * TICK_INTERVAL, Event::Api(event));
            }
            (Some(_), ApiRequest::Submit(request, options)) => {
                let call = Call { request, options, call_id: Some(call_id), timed_at: None };
                return self.push_input(validator.into(), Input::Request(call));
            }
            (Some(process), ApiRequest::CertifiedStatus | ApiRequest::LatestCertificate) => {
                (process.view.as_ref()).map_or(ApiResponse::Failure, |view| {
                    ApiResponse::CertifiedStatus(self.copy_statuses(view))
                })
            }
            (Some(process), ApiRequest::Load) => {
                let (status, peers) =
                    (process.sequencer.get_serving_status(), process.sequencer.get_peer_statuses());
                ApiResponse::Load(LoadTable::new(validator, &status, &peers))
            }
            (Some(_), ApiRequest::Heartbeat(providers)) => {
                self.push_input(validator.into(), Input::Heartbeats(providers));
                ApiResponse::HeartbeatAccepted
            }
            (Some(process), ApiRequest::Readiness) if process.is_ready() => ApiResponse::Ready,
            _ => ApiResponse::Failure,
        };
        self.transmit_api_event(ApiEvent::Response(call_id, response));
    }

    fn serve_as_censor(&mut self, call_id: CallId, validator: ValidatorId, request: ApiRequest) {
        let Some(Api { client, censor, history, .. }) = &self.api else { return };
        let (mut response, latency) = censor.answer_request(&request, &client.view, history);
        if let ApiRequest::LatestCertificate = request
            && let Some(late) = self.find_late_certificate()
        {
            response = ApiResponse::CertifiedStatus(late.into());
        }
        if let ApiRequest::Submit(request, options) = request {
            if let (Some(defect), ApiResponse::Results(answer)) =
                (self.schedule.faults.iter().find_map(get_receipt_defect), &mut response)
            {
                let signer = (&**self.chain.latest_epoch(), TestnetSeed(self.schedule.seed));
                let deadline_round = self.checker.ledger.deadline_round;
                let receipt =
                    build_non_covering_receipt(signer, validator, &request, deadline_round, defect);
                answer.certified_receipts.push(receipt);
                self.checker.report.counters.add(Counter::NonCoveringReceipts, 1);
            }
            let relayed_id = censor.relays_answers().then_some(call_id);
            let validators = self.schedule.iter_hosts();
            let honest = validators.filter(|&validator| self.schedule.is_honest(validator));
            match honest
                .choose(&mut self.random)
                .filter(|_| censor.should_forward(&mut self.random))
            {
                Some(validator) => {
                    let call = Call { request, options, call_id: relayed_id, timed_at: None };
                    self.push_input(validator.into(), Input::Request(call));
                    if relayed_id.is_some() {
                        return;
                    }
                }
                None => self.increment_counter(Counter::CensoredSdkRequests),
            }
        }
        self.events.push(self.now + latency, Event::Api(ApiEvent::Response(call_id, response)));
    }

    /// Applies the attacks that fix the censors' behavior for the whole run.
    fn update_fixed_behavior(&mut self) {
        let Some(api) = &mut self.api else { return };
        for fault in &self.schedule.faults {
            api.censor = match fault.kind {
                FaultKind::Byzantine(Attack::RefuseSubmissions) => Censor::with_refusals(),
                FaultKind::Byzantine(Attack::NonCoveringReceipts(_)) => Censor::with_forwarding(0),
                _ => continue,
            };
        }
    }

    /// In a schedule with `Attack::LateCertificates`, that attack decides the censors' behavior.
    fn update_late_certificates(&mut self) {
        let is_active = self.iter_active_faults().find_map(get_certificate_interval).is_some();
        if let Some(api) = &mut self.api
            && self.schedule.faults.iter().find_map(get_certificate_interval).is_some()
        {
            api.censor = Censor::with_forwarding(if is_active { 0 } else { 100 });
            api.late_certificates_start =
                is_active.then(|| api.late_certificates_start.unwrap_or(self.now));
        }
    }

    /// Returns the checkpoint that `Attack::LateCertificates` serves, if honest validators voted for it.
    fn find_late_certificate(&self) -> Option<CertifiedStatuses> {
        let (api, interval) =
            (self.api.as_ref()?, self.iter_active_faults().find_map(get_certificate_interval)?);
        let step_count = (self.now - api.late_certificates_start?).as_nanos() / interval.as_nanos();
        let index = api.history.last()?.checkpoint.index.0 as usize + step_count as usize;
        let checkpoint = self.checker.report.records.get(index - 1)?.checkpoint.clone();
        Some(CertifiedStatuses { checkpoint, statuses: Vec::new() })
    }

    /// A reference to `view` would hide it from the validator's heap measurement.
    fn copy_statuses(&self, view: &CertifiedView) -> Rc<CertifiedStatuses> {
        let providers =
            (0..).map(ProviderId).take_while(|&provider| self.schedule.load.uses_sdk(provider));
        let statuses =
            providers.filter_map(|provider| Some(view.statuses.prove_status(provider)?.status));
        Rc::new(CertifiedStatuses {
            checkpoint: view.certified.checkpoint.clone(),
            statuses: statuses.collect(),
        })
    }

    /// Gives the censors each status as soon as any validator has it.
    pub(super) fn record_view(&mut self, view: &CertifiedView) {
        let Some(mut api) = self.api.take() else { return };
        let get_position = |it: &Checkpoint| (it.get_incarnation().generation, it.index);
        if (api.history.last()).is_none_or(|last| {
            get_position(&last.checkpoint) < get_position(&view.certified.checkpoint)
        }) {
            api.history.push(self.copy_statuses(view));
        }
        self.api = Some(api);
    }

    /// Checks the proofs of the unanswered `openings` that `process` publishes, and streams them from
    /// it and from the censors. Sessions learn of an opening without endorsements from their statuses.
    pub(super) fn stream_openings(
        &mut self,
        process: &Process,
        openings: &EndorsedOpenings,
    ) -> Checked {
        let (endorsed, schedule) = (&openings.endorsed, self.schedule);
        let OpeningBatch { identity, first_sequence, .. } = endorsed.batch;
        let result = endorsed.verify(process.evaluator.epoch());
        ensure!(Verdict, result.is_ok(), "{endorsed:?} is published: {result:?}");
        let ledger = process.evaluator.ledger().read();
        let mut events = Vec::new();
        for provider in BTreeSet::from_iter(openings.providers.iter().copied()) {
            for info in ledger.iter_seeded_challenges(provider, first_sequence) {
                let opening = info.to_seeded_opening();
                let Some(path) = openings.find_path(opening.get_sequence()) else { break };
                let is_proved = endorsed.batch.contains_opening(&opening, &path);
                ensure!(Verdict, is_proved, "{opening:?} has changed since it was seeded");
                events.push(OpeningEvent {
                    opening,
                    path: Some(path),
                    endorsed: Some(endorsed.clone()),
                });
            }
        }
        drop(ledger);
        let Some(api) = &mut self.api else { return Ok(()) };
        let (censor, position) = (api.censor, Some((identity.generation, first_sequence)));
        let is_new = position > api.newest_batch;
        api.newest_batch = api.newest_batch.max(position);
        for event in events.iter().filter(|event| schedule.load.uses_sdk(event.opening.provider)) {
            for validator in schedule.iter_hosts() {
                let streamed = match schedule.is_honest(validator) {
                    true => (validator == process.id.validator).then(|| event.clone()),
                    false => is_new.then(|| censor.rewrite_opening(event.clone())).flatten(),
                };
                if let Some(event) = streamed {
                    self.transmit_api_event(ApiEvent::Opening(validator, event.into()));
                }
            }
        }
        Ok(())
    }
}
