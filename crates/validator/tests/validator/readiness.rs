//! When a validator reports that it is ready.

use proofledger_types::Stake;
use proofledger_types::api::NodePhase;

use crate::cluster::*;

#[test]
fn catch_up_lasts_until_its_commits_are_evaluated() {
    let network = Network::new(&[Stake(1); 4]);
    let mut cluster = Cluster::start(&network, 4);
    let get_phase = |cluster: &Cluster| cluster.validators[0].sequencer.get_status().phase;
    cluster.validators[0].is_evaluator_paused = true;
    cluster.run_until(|cluster| get_phase(cluster) == NodePhase::CatchingUp);
    // The remaining backlog is too short to start a catch-up.
    cluster.validators[0].run_evaluator(cluster.now, 25);
    for _ in 0..10 {
        cluster.run_step();
        assert_eq!(get_phase(&cluster), NodePhase::CatchingUp);
    }
    cluster.validators[0].is_evaluator_paused = false;
    cluster.run_until(|cluster| get_phase(cluster) == NodePhase::Ready);
}
