//! The phases of a run, on one machine and in the roles of separate machines.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use proofledger_devnet::{Devnet, DevnetConfig, HostLayout, Placement};
use proofledger_types::Chain;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::collect::{fetch_certified_state, fetch_histories};
use crate::foreign_network::check_first_status;
use crate::history::{History, LedgerRecord};
use crate::load::{Generator, Shard};
use crate::report::{Outcome, evaluate_history};
use crate::samples::{Samples, SharedSamples, sample_validator};
use crate::scenario::Scenario;
use crate::supervisor::{Progress, Scope, Supervisor};
use crate::upgrade::{check_upgrade, schedule_upgrades};
use crate::workload::Workload;

/// How long sessions get, after the last certificate, to learn their outcomes.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `proofledger` executable. Byzantine faults need `proofledger-byzantine` beside it.
    pub binary: PathBuf,
    /// The network is created, and kept, in a new subdirectory. The default is a temporary
    /// directory that is deleted at the end.
    pub data_directory: Option<PathBuf>,
    /// The threads of the load generator. The default depends on the offered rate.
    pub thread_count: Option<usize>,
}

/// Runs `workload` on this machine. It blocks, so call it outside any async runtime.
///
/// A run that starts but fails, or that SIGINT or SIGTERM stops, gives a report with `errors`.
pub fn run_workload(
    workload: &Workload,
    options: &RunOptions,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<Outcome> {
    let scenario = Arc::new(Scenario::new(workload.clone()));
    let (_directory, devnet) = create_devnet(&scenario, options, Placement::Loopback)?;
    let history = supervise_scope(
        &scenario,
        Scope::WholeRun(devnet),
        options,
        report_progress,
        async |supervisor| record_history(supervisor, Shard::WHOLE, options.thread_count).await,
    )?;
    evaluate_history(&scenario, &history)
}

/// Offers the load of `shard` to the validators of `layout`.
pub(crate) fn run_generator(
    scenario: &Arc<Scenario>,
    options: &RunOptions,
    layout: &HostLayout,
    shard: Shard,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<History> {
    let mut genesis = scenario.build_genesis();
    layout.write_addresses(&mut genesis)?;
    let scope = Scope::Generator(Arc::new(Chain::new(genesis)?));
    supervise_scope(scenario, scope, options, report_progress, async |supervisor| {
        record_history(supervisor, shard, options.thread_count).await
    })
}

/// Runs the validators that `placement` puts on this machine until `linger` after the last verdict,
/// which is the time that a generator has to fetch their history.
pub(crate) fn run_validators(
    scenario: &Arc<Scenario>,
    options: &RunOptions,
    placement: Placement,
    linger: Duration,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<()> {
    let (_directory, devnet) = create_devnet(scenario, options, placement)?;
    supervise_scope(
        scenario,
        Scope::Validators(devnet),
        options,
        report_progress,
        async |supervisor| {
            supervisor.wait_for_verdicts().await?;
            supervisor.wait_for_undos().await?;
            supervisor
                .report_event(format!("every verdict is certified; serving for {linger:?} more"));
            supervisor.run_task(tokio::time::sleep(linger)).await
        },
    )
}

fn create_devnet(
    scenario: &Scenario,
    options: &RunOptions,
    placement: Placement,
) -> Result<(TempDir, Devnet)> {
    let parent = options.data_directory.clone().unwrap_or_else(std::env::temp_dir);
    let mut builder = tempfile::Builder::new();
    builder.prefix("proofledger-bench-").disable_cleanup(options.data_directory.is_some());
    let directory = std::fs::create_dir_all(&parent)
        .and_then(|()| builder.tempdir_in(&parent))
        .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    let config = DevnetConfig {
        placement,
        ..scenario.build_devnet_config(directory.path(), &options.binary)
    };
    let devnet = Devnet::create(config, &scenario.build_registry())?;
    Ok((directory, devnet))
}

/// Runs `phases` under a new supervisor, then kills the validators of `scope`.
fn supervise_scope<T>(
    scenario: &Arc<Scenario>,
    scope: Scope,
    options: &RunOptions,
    report_progress: &mut dyn FnMut(Progress),
    phases: impl AsyncFnOnce(&mut Supervisor) -> Result<T>,
) -> Result<T> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    runtime.block_on(async {
        phases(&mut Supervisor::start(scenario.clone(), scope, &options.binary, report_progress)?)
            .await
    })
}

async fn record_history(
    supervisor: &mut Supervisor<'_>,
    shard: Shard,
    thread_count: Option<usize>,
) -> Result<History> {
    let (scenario, monitor) = (supervisor.scenario.clone(), supervisor.monitor.clone());
    let generator = Generator::start(scenario.clone(), monitor.clone(), shard, thread_count)?;
    let samples = SharedSamples::default();
    let load_result = offer_load(supervisor, &generator, shard, &samples).await;
    let (obligations, measurements) = generator.finish();
    let result = match load_result {
        Ok(Some(record)) => compare_validators(supervisor, record, samples.clone()).await,
        other => other.map(|_| Default::default()),
    };
    let (ledger, errors) =
        result.unwrap_or_else(|error| (LedgerRecord::default(), vec![format!("{error:#}")]));
    Ok(History {
        workload_digest: scenario.compute_workload_digest(),
        shard,
        genesis: monitor.chain.genesis().clone(),
        errors,
        obligations,
        measurements,
        faults: supervisor.injector.record().clone(),
        ledger,
        samples: Samples { proof_counts: monitor.get_proof_counts(), ..samples.lock().clone() },
    })
}

/// Runs the load to its last verdict. The primary generator also schedules the upgrade, fills
/// `samples`, and returns the certified state.
async fn offer_load(
    supervisor: &mut Supervisor<'_>,
    generator: &Generator,
    shard: Shard,
    samples: &SharedSamples,
) -> Result<Option<LedgerRecord>> {
    let monitor = supervisor.monitor.clone();
    let samples = shard.is_primary(&supervisor.scenario).then_some(samples);
    let first_status = supervisor.wait_for("a validator", |_| monitor.first_status.get()).await?;
    let has_daemons = supervisor.scenario.workload.market.daemons > 0;
    check_first_status(first_status, shard == Shard::WHOLE && !has_daemons)?;
    supervisor.wait_for("the provider sessions", |_| generator.is_ready().then_some(())).await?;
    if samples.is_some() {
        supervisor
            .run_task(schedule_upgrades(supervisor.scenario.clone(), monitor.clone()))
            .await??;
    }
    let load_start = generator.start_load();
    supervisor.start_fault_clock();
    supervisor.report_event(format!("started the load in round {}", monitor.get_round()));
    if let Some(samples) = samples {
        for validator in monitor.client.chain().latest_epoch().committee().iter_validators() {
            tokio::spawn(sample_validator(monitor.clone(), validator, load_start, samples.clone()));
        }
    }

    supervisor
        .wait_for("the end of the load", |_| generator.is_load_offered().then_some(()))
        .await?;
    let validator = supervisor.wait_for_verdicts().await?;
    let mut record = None;
    if samples.is_some() {
        let (client, scenario) =
            (monitor.client.with_validator(validator), supervisor.scenario.clone());
        supervisor.run_task(check_upgrade(scenario.clone(), client.clone())).await??;
        record = Some(supervisor.run_task(fetch_certified_state(client, scenario)).await??);
    }
    let drain_deadline = Instant::now() + DRAIN_TIMEOUT;
    let is_done = || generator.is_drained() || drain_deadline <= Instant::now();
    supervisor.wait_for("the last confirmations", |_| is_done().then_some(())).await?;
    Ok(record)
}

async fn compare_validators(
    supervisor: &mut Supervisor<'_>,
    record: LedgerRecord,
    samples: SharedSamples,
) -> Result<(LedgerRecord, Vec<String>)> {
    let validators = supervisor.wait_for_undos().await?;
    supervisor.report_event(format!("comparing the histories of {} validators", validators.len()));
    supervisor
        .run_task(fetch_histories(supervisor.monitor.clone(), validators, record, samples))
        .await
}
