//! An observer trusts no validator, and no validator waits for it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Block, BlockEnvelope, Message};
use proofledger_types::api::{LedgerStatus, NodePhase};
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

fn start_cluster() -> Cluster {
    let parameters = Parameters {
        period_rounds: 160,
        min_round_interval_ms: 20,
        signatures: SignatureMode::Simulated,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start(parameters, &[Stake(1); 4], 4);
    cluster.run_until(|cluster| get_status(cluster, 0).settled_checkpoint_index > 0);
    cluster
}

fn get_status(cluster: &mut Cluster, node: usize) -> LedgerStatus {
    cluster.get_validator(node).evaluator.ledger().read().get_status()
}

/// Runs until `observer` has evaluated checkpoint `last_index`, and compares its records with validator 0's.
#[track_caller]
fn assert_same_history(cluster: &mut Cluster, observer: usize, last_index: CheckpointIndex) {
    cluster.run_until(|cluster| {
        get_status(cluster, observer).settled_checkpoint_index >= last_index
            && cluster.get_validator(observer).sequencer.get_status().backfill_checkpoint_count == 0
    });
    for index in CheckpointIndex::iter(CheckpointIndex(1)..=last_index) {
        let [expected, actual] = [0, observer]
            .map(|node| cluster.get_validator(node).storage.read_record(index).unwrap());
        assert_eq!(actual, Some(expected.unwrap()));
    }
    assert!(cluster.get_validator(observer).error.is_none());
}

/// Alters the part of a commit that `message` carries, and returns the name of that part.
fn alter_message(epoch: &Epoch, message: &mut PeerMessage) -> Option<&'static str> {
    // The forger lacks the author's key.
    let key = SEED.derive_market_seed().to_signing_key();
    let alter_block = |BlockEnvelope { block, .. }: &mut BlockEnvelope| {
        let mut header = block.header().clone();
        header.timestamp_ms += 1;
        *block = Arc::new(Block::sign_header(epoch, &key, header, block.payload().clone()));
    };
    match message {
        PeerMessage::Consensus(Message::Block(envelope)) => {
            alter_block(envelope);
            Some("block")
        }
        PeerMessage::Consensus(Message::FetchResponse(envelopes)) => {
            envelopes.iter_mut().for_each(alter_block);
            envelopes.first().map(|_| "block")
        }
        PeerMessage::CatchUpResponse(CatchUpResponse::Summaries(page)) => {
            // The ledger would skip the first block of each commit.
            page.summaries.iter_mut().for_each(|summary| summary.ignored_blocks = vec![0]);
            page.summaries.first().map(|_| "summary")
        }
        PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { bytes: Some(bytes), .. }) => {
            *bytes.last_mut()? ^= 1;
            Some("chunk")
        }
        PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(response)) => {
            let fragment = response.fragments.first_mut()?;
            let mut body = FragmentBody::clone(fragment);
            let mut bytes = body.submissions[0].to_vec();
            // This changes the proof's period.
            bytes[5] ^= 1;
            body.submissions[0] = bytes.into();
            *fragment = Arc::new(Fragment::new(body));
            Some("fragment")
        }
        _ => None,
    }
}

#[test]
fn observer_rejects_an_altered_commit() {
    for part in ["block", "summary", "chunk", "fragment"] {
        let mut cluster = start_cluster();
        cluster.obtain_receipt(0);
        cluster.run_until(|cluster| get_status(cluster, 0).commit_round > 100);
        let (observer, epoch) = (cluster.start_observer(), cluster.chain.genesis_epoch().clone());
        let mut altered_digests = BTreeSet::new();
        let mut altered_count = 0;
        // Summaries need only the word of more than 1/3 of stake. Everything else is authenticated.
        let forger_count = if part == "summary" { 1 } else { 4 };
        let mut alter_packets = |cluster: &mut Cluster| {
            for packet in
                cluster.packets.iter_mut().filter(|it| it.to == observer && it.from < forger_count)
            {
                let mut message = packet.message.clone();
                if alter_message(&epoch, &mut message) == Some(part) {
                    if let PeerMessage::Consensus(Message::Block(envelope)) = &message {
                        altered_digests.insert(envelope.block.reference().digest);
                    }
                    (packet.message, altered_count) = (message, altered_count + 1);
                }
            }
            let accepted = epoch.committee().iter_validators();
            let mut accepted =
                accepted.filter_map(|it| cluster.get_consensus(observer).get_latest_block(it));
            assert!(accepted.all(|block| !altered_digests.contains(&block.reference().digest)));
            false
        };
        cluster.run_with_timeout(3, &mut alter_packets);
        assert!(altered_count > 0, "no {part} was sent");
        let proved_count = get_status(&mut cluster, observer).proved_count;
        assert!(
            proved_count == 0 || !["chunk", "fragment"].contains(&part),
            "an altered {part} counted"
        );

        let last_index = get_status(&mut cluster, 0).settled_checkpoint_index;
        assert_same_history(&mut cluster, observer, last_index);
    }
}

#[test]
fn slow_observer_delays_no_round() {
    const DELAY: Duration = Duration::from_secs(2);
    let run_cluster = |has_observer: bool| {
        let mut cluster = start_cluster();
        let observer = has_observer.then(|| cluster.start_observer());
        cluster.obtain_receipt(0);
        let (mut delayed, mut rounds) = (VecDeque::new(), Vec::new());
        cluster.run_with_timeout(8, |cluster| {
            let (now, packets) = (cluster.now, &mut cluster.packets);
            delayed.extend(
                packets.extract_if(.., |it| Some(it.to) == observer).map(|it| (now + DELAY, it)),
            );
            while let Some((_, packet)) = delayed.pop_front_if(|(due_at, _)| *due_at <= now) {
                packets.push(packet);
            }
            rounds.push([0, 1, 2, 3].map(|index| cluster.get_consensus(index).own_round()));
            false
        });
        let status = get_status(&mut cluster, 0);
        assert!(status.period > 0);
        if let Some(observer) = observer {
            assert!(get_status(&mut cluster, observer).commit_round + 50 < status.commit_round);
            assert_same_history(&mut cluster, observer, status.settled_checkpoint_index);
        }
        rounds
    };
    assert!(run_cluster(true) == run_cluster(false), "a round started at another time");
}

/// Its peers' other messages arrive before their blocks, as address records do.
#[test]
fn restarted_observer_is_not_ready_before_it_has_caught_up() {
    let mut cluster = start_cluster();
    let observer = cluster.start_observer();
    for erases_disk in [false, true] {
        cluster.run_until(|cluster| get_status(cluster, observer).commit_round > 20);
        cluster.stop_validator(observer);
        if erases_disk {
            cluster.erase_disk(observer);
        }
        let round = get_status(&mut cluster, 0).commit_round + 50;
        cluster.run_until(|cluster| get_status(cluster, 0).commit_round > round);
        cluster.start_validator(observer);
        cluster.get_validator(observer).sequencer.mark_as_observer();
        let is_ready = |cluster: &mut Cluster| cluster.get_phase(observer) == NodePhase::Ready;
        let was_ready = cluster.run_with_timeout(1, |cluster| {
            for packet in cluster.packets.iter_mut().filter(|it| it.to == observer) {
                packet.message = PeerMessage::AddressRecords(Vec::new());
            }
            is_ready(cluster)
        });
        assert!(!was_ready, "erases_disk={erases_disk}");
        cluster.run_until(is_ready);
        assert!(get_status(&mut cluster, observer).commit_round > round);
    }
}
