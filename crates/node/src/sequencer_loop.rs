//! The thread that drives the sequencer and the peer connections.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use prometheus_client::metrics::counter::Counter;
use proofledger_api::Feeds;
use proofledger_transport::{PeerEntry, Transport, TransportEvent};
use proofledger_types::{Chain, Epoch, MAX_VALIDATOR_ID, Member, PublicKey, Round, ValidatorId};
use proofledger_validator::{
    Effect, EpochTag, EvaluatorInput, LogCommand, PeerEnvelope, Sequencer, estimate_answer_bytes,
};

use crate::Extension;
use crate::frames::{FrameCache, encode_frame};
use crate::handle::{Completion, PublishedStatus, SequencerHandle, SequencerInbox, Ticket};
use crate::peer_metrics::PeerMetrics;
use crate::replay_purging::ReplayPurging;
use crate::workers::{ServedRequest, Workers};

/// The number of upcoming rounds whose leaders the API lists.
const PUBLISHED_LEADER_COUNT: usize = 256;
const PUBLISH_INTERVAL: Duration = Duration::from_millis(250);
/// The batches that have queued up during a pause must not delay the next block for long.
const MAX_ITEMS_PER_ITERATION: usize = 64 << 10;

pub(crate) struct SequencerLoop<E> {
    /// The epoch of the effects that have been carried out.
    pub epoch: Arc<Epoch>,
    pub sequencer: Sequencer<Ticket>,
    pub transport: Transport,
    pub inbox: SequencerInbox,
    pub handle: Arc<SequencerHandle>,
    pub workers: Workers,
    pub extension: Arc<E>,
    pub sent_bytes: Counter,
    pub peer_metrics: PeerMetrics,
    /// Commands wait here for the next sync, so the log thread wakes once a round.
    pub log_commands: Vec<LogCommand>,
    /// For each peer, the estimated size of the answers that are being read from disk.
    pub serving_bytes: BTreeMap<ValidatorId, usize>,
    pub chain: Arc<Chain>,
    pub public_key: PublicKey,
    pub feeds: Arc<Feeds>,
    pub observer_keys: Vec<PublicKey>,
    /// What the transport was last given.
    pub peers: Vec<PeerEntry>,
}

impl<E: Extension> SequencerLoop<E> {
    /// Returns only on an error. The sequencer's clock starts at zero with this call.
    pub fn run(&mut self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        let mut next_publish_at = Duration::ZERO;
        let mut purging = ReplayPurging::default();
        let handle = self.handle.clone();
        loop {
            let _task = handle.heartbeats.sequencer.start_task();
            let now = started_at.elapsed();
            self.drain_inbox(now)?;
            self.sequencer.update_unsent_bytes(|peer| {
                self.transport.count_unsent_bytes(peer)
                    + self.serving_bytes.get(&peer).unwrap_or(&0)
            });
            let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.sequencer.advance(now, unix_time.as_millis() as u64);
            self.sequencer.record_advance_end(started_at.elapsed());
            self.execute_effects()?;
            *self.handle.congestion.write() = self.sequencer.get_congestion(now);
            self.handle.is_starved.store(self.sequencer.is_starved(), Relaxed);

            let status = self.sequencer.get_serving_status();
            purging
                .record_progress(status.phase, status.network_commit_index - status.commit_index);
            if now >= next_publish_at {
                next_publish_at = now + PUBLISH_INTERVAL;
                self.publish_status(started_at + now);
                self.update_peers();
            } else if status != self.handle.status.read().consensus {
                self.handle.status.write().consensus = status;
            }

            let timeout = self.sequencer.get_next_timeout(now).saturating_sub(started_at.elapsed());
            self.transport.set_min_poll_interval(self.sequencer.get_input_interval());
            self.transport.set_paused_peers(self.sequencer.get_throttled_peers());
            let sequencer = &mut self.sequencer;
            self.transport
                .poll(timeout, |event| handle_event(sequencer, started_at.elapsed(), event))?;
            self.sent_bytes.inc_by(self.transport.take_sent_bytes());
        }
    }

    /// Batches come first, because a completed sync opens a fragment.
    fn drain_inbox(&mut self, now: Duration) -> anyhow::Result<()> {
        drain_requests(self.inbox.batches.try_iter(), |(batch, ticket)| {
            let item_count = batch.item_count();
            self.sequencer.handle_batch(now, batch, ticket);
            item_count
        });
        let heartbeats = take(&mut *self.handle.provider_heartbeats.lock());
        for (provider, is_stopping) in heartbeats {
            self.sequencer.handle_heartbeat(provider, is_stopping);
        }
        for completion in self.inbox.completions.try_iter() {
            match completion {
                Completion::LogSynced => self.sequencer.handle_log_synced(now),
                Completion::ArchiveSynced => self.sequencer.handle_archive_synced(),
                Completion::Reports(reports) => {
                    reports
                        .into_iter()
                        .for_each(|report| self.sequencer.handle_report(now, report));
                }
                Completion::Served(ServedRequest { peer, request, answer, cpu_time }) => {
                    *self.serving_bytes.entry(peer).or_default() -=
                        estimate_answer_bytes(self.epoch.limits(), &request);
                    self.sequencer.charge_served(peer, &request, answer.count_bytes(), cpu_time);
                    self.transport.send_frame(peer, answer, Duration::ZERO);
                }
                Completion::Api(observation) => self.sequencer.handle_api_observation(observation),
                Completion::Handovers(handovers) => self.sequencer.add_handovers(now, &handovers),
                Completion::Certified(index) => self.sequencer.report_certified_index(index),
                Completion::Links(links) => self.transport.set_links(&links),
                Completion::LogSyncRequest(reply) => {
                    self.log_commands.push(LogCommand::Sync);
                    self.workers.log.send((take(&mut self.log_commands), Some(reply)))?;
                }
            }
        }
        Ok(())
    }

    fn execute_effects(&mut self) -> anyhow::Result<()> {
        let (mut evaluator_inputs, mut frames) = (Vec::new(), FrameCache::default());
        let mut archive_commands = Vec::new();
        while let Some(effect) = self.sequencer.poll_effect() {
            match effect {
                Effect::Send { to, envelope } => self.send_message([to], &envelope, &mut frames),
                Effect::Broadcast(envelope) => {
                    let peers = self.transport.list_connected_peers();
                    self.send_message(peers, &envelope, &mut frames);
                }
                Effect::StartEpoch(epoch) => {
                    self.extension.start_epoch(&epoch);
                    self.epoch = epoch;
                }
                Effect::Stop(error) => return Err(error.into()),
                Effect::Log(command) => {
                    // Queries must learn of the skipped verdicts before the ledger passes them.
                    if let LogCommand::InstallSnapshot(snapshot) = &command {
                        let checkpoint = snapshot.certified.checkpoint.clone();
                        self.workers.history.set_snapshot_checkpoint(checkpoint);
                    }
                    self.log_commands.push(command);
                    if let Some(LogCommand::Sync) = self.log_commands.last() {
                        self.workers.log.send((take(&mut self.log_commands), None))?;
                    }
                }
                Effect::Archive(command) => archive_commands.push(command),
                Effect::Evaluate(EvaluatorInput::CheckSignatures(check)) => {
                    self.workers.attester.send(check)?;
                }
                Effect::Evaluate(EvaluatorInput::CheckPromise(check)) => {
                    self.workers.promise_checker.send(check)?;
                }
                Effect::Evaluate(input) => evaluator_inputs.push(input),
                Effect::Serve { peer, request } => {
                    *self.serving_bytes.entry(peer).or_default() +=
                        estimate_answer_bytes(self.epoch.limits(), &request);
                    self.workers.server.send((peer, request, EpochTag::new(&self.epoch)))?;
                }
                Effect::Resolve(ticket, outcome) => {
                    // The client may have stopped waiting.
                    let _ = ticket.send(outcome);
                }
            }
        }
        self.workers.archive.push_commands(archive_commands);
        self.sequencer.set_archive_bytes(self.workers.archive.byte_count());
        if !evaluator_inputs.is_empty() {
            self.workers.evaluator.send((Instant::now(), evaluator_inputs))?;
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        peers: impl IntoIterator<Item = ValidatorId>,
        envelope: &PeerEnvelope,
        frames: &mut FrameCache,
    ) {
        let frame = frames.encode_frame(envelope);
        for peer in peers {
            if !self.extension.rewrites_messages() {
                self.transport.send_frame(peer, frame.clone(), Duration::ZERO);
            } else if let Some((message, delay)) =
                self.extension.rewrite_message(peer, &envelope.message)
            {
                let frame = encode_frame(&message.into_envelope(envelope.epoch));
                self.transport.send_frame(peer, frame, delay);
            }
        }
    }

    /// Passes the changes of the committee and of its addresses to the transport.
    fn update_peers(&mut self) {
        let build_entry =
            |peer: &Member| PeerEntry::new(&self.chain, peer.id, peer.entry.transport_public_key);
        let mut peers = Vec::from_iter(self.sequencer.iter_peers().map(build_entry));
        for (&key, id) in self.observer_keys.iter().zip(MAX_VALIDATOR_ID.0 + 1..) {
            if peers.iter().all(|peer| peer.transport_public_key != key)
                && key != self.transport.own_key()
            {
                peers.push(PeerEntry::new(&self.chain, ValidatorId(id), key));
            }
        }
        if peers != self.peers {
            self.peers.clone_from(&peers);
            self.transport.set_peers(peers);
        }
        self.feeds.committee_tag.store(self.chain.compute_committee_tag(), Relaxed);
        let (roster, own_id) =
            (self.chain.latest_epoch().roster(), self.chain.find_validator_id(&self.public_key));
        let connected = self.transport.list_connected_peers().into_iter().chain(own_id);
        let stake = connected.map(|peer| roster.get_stake(peer)).sum();
        self.handle.has_connected_committee.store(roster.is_quorum(stake), Relaxed);
    }

    fn publish_status(&self, now: Instant) {
        let consensus = self.sequencer.get_serving_status();
        let state = self.sequencer.consensus().commit_state();
        let rounds = Round::iter(consensus.round + 1..).take(PUBLISHED_LEADER_COUNT);
        let leaders = rounds
            .map(|round| self.epoch.get_id(state.get_first_leader(&self.epoch, round)))
            .collect();
        let peers = self.sequencer.get_peer_statuses();
        *self.handle.status.write() =
            PublishedStatus { consensus, peers, leaders, published_at: Some(now) };
        for (&validator, evidence) in self.sequencer.equivocations() {
            self.feeds.equivocations.write().entry(validator).or_insert_with(|| evidence.clone());
        }
        for (peer, usage) in self.sequencer.iter_peer_usages() {
            self.peer_metrics.update_peer(peer, usage, self.transport.has_duplicate_key(peer));
        }
    }
}

fn handle_event(sequencer: &mut Sequencer<Ticket>, now: Duration, event: TransportEvent) {
    match event {
        TransportEvent::Connected(peer) => sequencer.handle_connected(now, peer),
        TransportEvent::Disconnected(peer) => sequencer.handle_disconnected(now, peer),
        TransportEvent::Message(peer, bytes) => sequencer.handle_encoded_message(now, peer, bytes),
        TransportEvent::Read { peer, byte_count, overhead_bytes } => {
            sequencer.charge_read(peer, byte_count, overhead_bytes);
        }
    }
}

/// Handles whole requests, until the items that `handle_batch` reports reach an iteration's limit.
fn drain_requests<T>(
    mut requests: impl Iterator<Item = Vec<T>>,
    mut handle_batch: impl FnMut(T) -> usize,
) {
    let mut item_count = 0;
    while item_count < MAX_ITEMS_PER_ITERATION
        && let Some(batches) = requests.next()
    {
        item_count += batches.into_iter().map(&mut handle_batch).sum::<usize>();
    }
}

#[test]
fn an_iteration_handles_whole_requests_up_to_its_limit_and_leaves_the_others() {
    let mut requests = vec![vec![MAX_ITEMS_PER_ITERATION / 8; 3]; 10].into_iter();
    let mut handled_count = 0;
    drain_requests(&mut requests, |item_count| {
        handled_count += 1;
        item_count
    });
    assert_eq!((handled_count, requests.len()), (9, 7));
}
