//! Less than 1/3 of stake must not stall the chain by giving one honest validator a history of
//! conflicting blocks that its peers refuse or fetch only slowly.

use std::collections::BTreeMap;

use crate::durable_cluster::*;
use proofledger_consensus::Message;
use proofledger_types::*;
use proofledger_validator::PeerMessage;

const HONEST_COUNT: usize = 21;
const BYZANTINE_COUNT: usize = 10;
const LAYER_COUNT: u64 = 7;

#[test]
fn history_of_conflicting_blocks_does_not_stall_an_honest_quorum() {
    let parameters = Parameters { signatures: SignatureMode::Simulated, ..Parameters::default() };
    let stakes = [1; HONEST_COUNT + BYZANTINE_COUNT];
    let mut cluster = Cluster::start(parameters, &stakes.map(Stake), HONEST_COUNT);
    // `root_author` never equivocates, so honest validators cite it.
    let (root_author, equivocators) = (HONEST_COUNT, HONEST_COUNT + 1..stakes.len());
    let conflict_count = 2 * BYZANTINE_COUNT;
    let (mut blocks, mut previous_layer) = (BTreeMap::new(), Vec::<Vec<_>>::new());
    for round in 10..10 + LAYER_COUNT {
        let honest_parents = cluster.run_until_round(Round(round - 1));
        let mut sign_conflicting = |author: usize, variant: usize| {
            let cited_variant = (variant * equivocators.len() + author) % conflict_count;
            let cited =
                previous_layer.iter().map(|conflicting_blocks| conflicting_blocks[cited_variant]);
            let parents: Vec<_> = honest_parents.iter().copied().chain(cited).collect();
            let envelope = cluster.sign_block(author, Round(round), variant as u64, &parents, &[]);
            let reference = envelope.block.reference();
            blocks.insert(reference.digest, (HONEST_COUNT + variant / 2, envelope));
            reference
        };
        previous_layer = (equivocators.clone())
            .map(|author| {
                (0..conflict_count).map(|variant| sign_conflicting(author, variant)).collect()
            })
            .collect();
    }
    let root_round = 10 + LAYER_COUNT;
    let mut parents = cluster.run_until_round(Round(root_round - 1));
    parents.extend(previous_layer.iter().map(|conflicting_blocks| conflicting_blocks[0]));
    let root = cluster.sign_block(root_author, Round(root_round), 0, &parents, &[]);

    // Each Byzantine validator supplies validator 0 with two conflicting blocks per position.
    let attack_start = cluster.now;
    cluster.get_validator(0).sequencer.handle_connected(attack_start, to_validator(root_author));
    cluster.send_block(&root, 0..1);
    cluster.run_until(|cluster| {
        let mut responses = Vec::new();
        for packet in cluster.packets.iter().filter(|packet| packet.to == root_author) {
            let PeerMessage::Consensus(Message::FetchRequest(queries)) = &packet.message else {
                continue;
            };
            for (from, envelope) in queries.iter().filter_map(|query| blocks.get(&query.digest?)) {
                let message =
                    PeerMessage::Consensus(Message::FetchResponse(vec![envelope.clone()]));
                responses.push(Packet { epoch: Default::default(), from: *from, to: 0, message });
            }
        }
        cluster.packets.extend(responses);
        cluster.get_consensus(0).find_block(root.block.reference()).is_some()
    });
    cluster.stop_validator(root_author);

    let (attack_end, round) = (cluster.now, cluster.get_consensus(1).own_round());
    cluster.run_with_timeout(1000, |cluster| {
        cluster.get_consensus(1).commit_state().leader_round() > round + 5
    });
    let (attack_duration, stall_duration) = (attack_end - attack_start, cluster.now - attack_end);
    assert!(
        stall_duration.as_secs() < 10,
        "an attack of {attack_duration:?} stalled commits for {stall_duration:?} (the limit of the \
         test is 1000 s)"
    );
}
