use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use proofledger_client::{Client, ClientConfig};
use proofledger_devnet::Devnet;
use proofledger_types::{Roster, ValidatorId};

use super::conditions::Conditions;
use super::victims::{Victims, select_fixed_victims};
use super::{FaultInjector, FaultState, LeaderSource, Stage};
use crate::monitor::Monitor;
use crate::scenario::Scenario;
use crate::workload::Workload;

fn select_victims(text: &str) -> (Scenario, Roster, Vec<Victims>) {
    let text = format!("committee.stake = [30, 29, 20, 10, 8, 3]\n{text}");
    let scenario = Scenario::new(Workload::parse(&text).unwrap());
    let committee = Roster::from_stakes(scenario.workload.derive_stakes());
    let indexes = 0..scenario.workload.faults.len();
    let victims =
        indexes.map(|index| select_fixed_victims(&scenario, &committee, index).unwrap()).collect();
    (scenario, committee, victims)
}

#[test]
fn victims_are_as_many_as_fit_and_never_more() {
    let (scenario, _, victims) = select_victims(
        "market.slots_per_provider = 'zipf:1.0'
        fault = [
            { kind = 'kill', stake_fraction = 0.33, select = 'largest' },
            { kind = 'kill', stake_fraction = 0.29, select = 'largest' },
            { kind = 'kill', stake_fraction = 0.33, select = 'smallest' },
            { kind = 'kill', stake_fraction = 1.0 },
            { kind = 'provider_outage', slots = 600 },
        ]",
    );
    assert_eq!(victims[0].validators, [0, 5].map(ValidatorId));
    assert_eq!(victims[1].validators, [1].map(ValidatorId));
    assert_eq!(victims[2].validators, [5, 4, 3].map(ValidatorId));
    assert_eq!(victims[3].validators.len(), 6);
    let slot_counts =
        victims[4].providers.iter().map(|&provider| scenario.market.get_slots(provider).len());
    assert!((590..=600).contains(&slot_counts.sum::<usize>()));
}

#[test]
fn overlapping_faults_combine() {
    let (scenario, committee, victims) = select_victims(
        "network = { regions = 2, round_trip_ms = 80, jitter_ms = 8 }
        fault = [
            { kind = 'partition', validators = [4, 5] },
            { kind = 'partition', validators = [3], one_way = true },
            { kind = 'slow', validators = [0, 1], delay_ms = 5 },
            { kind = 'slow', validators = [0], delay_ms = 2 },
            { kind = 'pause', validators = [2] },
            { kind = 'slow_disk', validators = [0, 1], delay_ms = 30 },
            { kind = 'slow_disk', validators = [0], delay_ms = 4 },
            { kind = 'slow_cpu', validators = [0], cpu_fraction = 0.2 },
            { kind = 'slow_cpu', validators = [0, 1], cpu_fraction = 0.5 },
            { kind = 'api_outage', validators = [1] },
        ]",
    );
    let conditions = Conditions(scenario.workload.faults.iter().zip(&victims).collect());
    let get_links = |sender| {
        conditions
            .build_control(&scenario.workload.network, committee.size(), ValidatorId(sender))
            .links
    };
    let list_cut_peers =
        |sender| (0..6).filter(|&peer| get_links(sender)[peer].is_cut).collect::<Vec<usize>>();
    assert_eq!(list_cut_peers(0), [4, 5]);
    assert_eq!(list_cut_peers(3), [0, 1, 2, 4, 5]);
    assert_eq!(list_cut_peers(4), [0, 1, 2, 3]);
    assert_eq!((get_links(0)[1].delay_us, get_links(0)[2].delay_us), (47_000, 7000));
    assert_eq!(get_links(0)[1].jitter_us, 4000);
    let local_faults = [0, 1, 2].map(ValidatorId).map(|validator| {
        let control =
            conditions.build_control(&scenario.workload.network, committee.size(), validator);
        (control.sync_delay_us, conditions.get_cpu_fraction(validator), control.has_api_outage)
    });
    assert_eq!(local_faults, [(34_000, 0.2, false), (30_000, 0.5, true), (0, 1.0, false)]);
    assert_eq!(conditions.find_largest_component(&committee, |_| true), [0, 1].map(ValidatorId));
}

/// There is no backup, so the rollback ends with an error before it deletes anything.
#[tokio::test]
async fn span_without_a_quorum_starts_before_the_disks_are_replaced() {
    let text =
        "fault = [{ kind = 'rollback', validators = [0, 1], at_second = 2, age_seconds = 1 }]";
    let scenario = Arc::new(Scenario::new(Workload::parse(text).unwrap()));
    let directory = tempfile::tempdir().unwrap();
    let binary = directory.path().join("validator");
    std::fs::write(&binary, "#!/bin/sh\nif [ \"$1\" = node ]; then exec cat; fi\n").unwrap();
    std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o700)).unwrap();
    let config = scenario.build_devnet_config(directory.path(), &binary);
    let devnet = Devnet::create(config, &scenario.build_registry()).unwrap();
    let client = Client::new(devnet.chain().clone(), ClientConfig::default()).unwrap();
    let monitor = Monitor::start(
        devnet.chain().clone(),
        client,
        FaultState::new(4, 400),
        Duration::from_secs(1),
    );
    let mut injector =
        FaultInjector::start(scenario, monitor, Some(devnet), &binary, LeaderSource::Genesis)
            .unwrap();
    let result = injector.change_stage(0, Stage::Active { undo_at: None }, Duration::ZERO).await;
    assert!(result.unwrap_err().to_string().contains("backup-0 does not exist"));
    assert_eq!(injector.record().no_quorum_spans.len(), 1);
}
