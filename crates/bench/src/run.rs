//! The phases of a run, on one machine and in the roles of separate machines.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use proofledger_devnet::{Devnet, DevnetConfig, HostLayout, Placement};
use proofledger_types::Chain;
use tempfile::TempDir;

use crate::collect::{fetch_certified_state, fetch_histories};
use crate::file_limit::{count_generator_processes, raise_file_limit};
use crate::foreign_network::check_first_status;
use crate::history::{History, LedgerRecord};
use crate::load::{ChildGenerator, Generator, GeneratorState, Shard};
use crate::replacement::replace_validators;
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
    run_scenario(&Arc::new(Scenario::new(workload.clone())), options, report_progress)
}

pub(crate) fn run_scenario(
    scenario: &Arc<Scenario>,
    options: &RunOptions,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<Outcome> {
    let (_directory, devnet) = create_devnet(scenario, options, Placement::Loopback)?;
    let division = divide_load(scenario, options, devnet.chain(), Shard::WHOLE)?;
    let history = supervise_scope(
        scenario,
        Scope::WholeRun(devnet),
        options,
        report_progress,
        async |supervisor| record_history(supervisor, division).await,
    )?;
    evaluate_history(scenario, &history)
}

/// Offers the load of `shard` to the validators of `layout`.
pub(crate) fn run_generator(
    scenario: &Arc<Scenario>,
    options: &RunOptions,
    layout: &HostLayout,
    shard: Shard,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<History> {
    let chain = Arc::new(Chain::new(scenario.build_addressed_genesis(layout)?)?);
    let division = divide_load(scenario, options, &chain, shard)?;
    supervise_scope(
        scenario,
        Scope::Generator(chain),
        options,
        report_progress,
        async |supervisor| record_history(supervisor, division).await,
    )
}

/// The load of `shard`, divided between this process and `children`.
struct LoadDivision {
    shard: Shard,
    own_shard: Shard,
    /// Of each process.
    thread_count: Option<usize>,
    children: Vec<ChildGenerator>,
}

/// Starts as many children as the limit on open files requires.
fn divide_load(
    scenario: &Scenario,
    options: &RunOptions,
    chain: &Chain,
    shard: Shard,
) -> Result<LoadDivision> {
    let process_count = count_generator_processes(scenario, shard, raise_file_limit()?)?;
    let thread_count = options.thread_count.map(|count| count.div_ceil(process_count));
    let mut shards = shard.split(process_count);
    let own_shard = shards.next().expect("process_count is at least 1");
    let children =
        ChildGenerator::start_all(&options.binary, scenario, chain, shards, thread_count)?;
    Ok(LoadDivision { shard, own_shard, thread_count, children })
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
    raise_file_limit()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    runtime.block_on(async {
        phases(&mut Supervisor::start(scenario.clone(), scope, &options.binary, report_progress)?)
            .await
    })
}

async fn record_history(
    supervisor: &mut Supervisor<'_>,
    LoadDivision { shard, own_shard, thread_count, children }: LoadDivision,
) -> Result<History> {
    let (scenario, monitor) = (supervisor.scenario.clone(), supervisor.monitor.clone());
    let generator =
        Generator::start(scenario.clone(), monitor.clone(), own_shard, thread_count, children)?;
    let samples = SharedSamples::default();
    let load_result = offer_load(supervisor, &generator, shard, &samples).await;
    let (obligations, measurements, generator_errors) = generator.finish();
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
        handovers: monitor.client.chain().iter_handovers().cloned().collect(),
        errors: [errors, generator_errors].concat(),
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
    let (_, first_status) =
        supervisor.wait_for("a validator", |_| monitor.first_status.get()).await?;
    let has_daemons = supervisor.scenario.workload.market.daemons > 0;
    check_first_status(first_status, shard == Shard::WHOLE && !has_daemons)?;
    wait_for_generator(supervisor, generator, "the provider sessions", |state| state.is_ready)
        .await?;
    if samples.is_some() {
        supervisor
            .run_task(schedule_upgrades(supervisor.scenario.clone(), monitor.clone()))
            .await??;
    }
    let Workload { first_period, ref market, .. } = supervisor.scenario.workload;
    let slot_count = market.slots;
    if first_period > 0 {
        let find_head =
            |_: &Supervisor| monitor.get_head().filter(|head| head.ledger.period >= first_period);
        let owed_count = supervisor.wait_for("the added slots", find_head).await?.ledger.owed_count;
        anyhow::ensure!(
            owed_count == slot_count,
            "only {owed_count} of {slot_count} slots are owed after {first_period} periods, so \
             market.added_slot_fraction needs a higher protocol.period_rounds"
        );
    }
    let load_start = generator.start_load();
    supervisor.start_fault_clock();
    supervisor.report_event(format!("started the load in round {}", monitor.get_round()));
    if let Some(samples) = samples {
        let (owner, samples) = (monitor.clone(), samples.clone());
        tokio::spawn(monitor.clone().spawn_for_members(move |validator| {
            sample_validator(owner.clone(), validator, load_start, samples.clone())
        }));
    }
    let replacing = samples
        .map(|_| tokio::spawn(replace_validators(supervisor.scenario.clone(), monitor.clone())));

    wait_for_generator(supervisor, generator, "the end of the load", |state| state.is_load_offered)
        .await?;
    let validator = supervisor.wait_for_verdicts().await?;
    if let Some(task) = replacing {
        task.abort();
        task.await.unwrap_or(Ok(()))?;
    }
    let mut record = None;
    if samples.is_some() {
        let (client, scenario) =
            (monitor.client.with_validator(validator), supervisor.scenario.clone());
        supervisor.run_task(check_upgrade(scenario.clone(), client.clone())).await??;
        record = Some(supervisor.run_task(fetch_certified_state(client, scenario)).await??);
    }
    let drain_deadline = Instant::now() + DRAIN_TIMEOUT;
    let is_done = |state: GeneratorState| state.is_drained || drain_deadline <= Instant::now();
    wait_for_generator(supervisor, generator, "the last confirmations", is_done).await?;
    Ok(record)
}

async fn wait_for_generator(
    supervisor: &mut Supervisor<'_>,
    generator: &Generator,
    subject: &str,
    condition: impl Fn(GeneratorState) -> bool,
) -> Result<()> {
    let poll = |_: &Supervisor| {
        generator.get_state().map(|state| condition(state).then_some(())).transpose()
    };
    supervisor.wait_for(subject, poll).await?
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
