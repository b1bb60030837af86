//! What a witness promises. It holds a quorum of stake here, so it runs without the authors.

use proofledger_types::*;
use proofledger_validator::*;

use crate::cluster::*;
use crate::submissions::*;

/// The rounds from a fragment's label to the block that forwards it.
const FORWARD_DISTANCE: u64 = 16;

/// Returns whether the witness acknowledges `body` as a fragment with the label `round`.
fn send_fragment(cluster: &mut Cluster, author: u16, round: Round, body: SubmissionBody) -> bool {
    let (from, bytes) = (ValidatorIndex(author), encode(&cluster.sign_body(body)).into());
    let fragment =
        PrefixFragment { start: PayloadPosition { round, offset: 0 }, provider_count: 1, bytes };
    let message =
        PeerMessage::Replication(ReplicationMessage::Fragment { fragment, sync_delay_ms: 0 });
    cluster.packets.push(Packet { from, to: FIRST, message });
    cluster.run_step();
    cluster.packets.iter().filter(|packet| packet.to == from).any(|packet| {
        matches!(packet.message, PeerMessage::Replication(ReplicationMessage::Acknowledgement(_)))
    })
}

#[test]
fn witness_refuses_a_round_that_it_has_proposed_and_forwards_in_the_next() {
    let network = Network::new(&[Stake(100), Stake(1)]);
    let mut cluster = Cluster::start(&network, 1);
    cluster.run_until_round(Round(20));
    let [late, timely] = [0, 1].map(|slot| cluster.build_proofs([slot]));
    assert!(!send_fragment(&mut cluster, 1, Round(20 - FORWARD_DISTANCE), late));
    assert!(send_fragment(&mut cluster, 1, Round(21 - FORWARD_DISTANCE), timely.clone()));
    cluster.run_until_round(Round(21));
    assert_eq!(cluster.list_proposed_bodies(), [timely]);
}

#[test]
fn witness_refuses_distant_and_oversized_fragments() {
    let network = Network::new(&[Stake(100), Stake(1)]);
    let mut cluster = Cluster::start(&network, 1);
    for (round, proof_count, expected) in [(9, 1, false), (8, 500, false), (8, 400, true)] {
        let body = cluster.build_proofs(0..proof_count);
        assert_eq!(
            send_fragment(&mut cluster, 1, Round(round), body),
            expected,
            "{round}, {proof_count}"
        );
    }
}

/// The ledger ignores a block with too many items, including its receipted ones.
#[test]
fn fragments_of_the_smallest_items_do_not_invalidate_the_forwarding_block() {
    let network = Network::new(&[&[Stake(1000)][..], &[Stake(1); 29]].concat());
    let mut cluster = Cluster::start(&network, 1);
    let mut body = cluster.build_proofs(0..1440);
    replace_evidence(&mut body, 0, &Evidence::Merkle(Vec::new()));
    // The witness must forward the items of a period that it cannot judge yet.
    if let SubmissionBody::Proofs { period, .. } = &mut body {
        *period += 1;
    }
    for author in 2..30 {
        assert!(send_fragment(&mut cluster, author, Round(8), body.clone()));
    }
    let honest_body = cluster.build_proofs([0]);
    assert!(send_fragment(&mut cluster, 1, Round(8), honest_body));
    cluster.run_until_round(Round(8 + FORWARD_DISTANCE + 10));
    assert_eq!(cluster.get_ledger_status().proved_count, 1);
}
