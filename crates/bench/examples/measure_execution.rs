//! Measures the elapsed and the CPU time of the executor on a synthetic market, without the generator's.
//!
//! `cargo run --release -p proofledger-bench --example measure_execution`
//!
//! The executor's threads are named `executor`, which `perf report --comms` can select.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use proofledger_bench::SlotFiles;
use proofledger_ledger::{CommitOutput, Executor, OrderedCommit, PayloadHeader};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::prelude::*;
use rand_distr::Zipf;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEED: TestnetSeed = TestnetSeed(1);
const CUSTOMER_COUNT: u32 = 2000;
/// A prime, so that its multiples visit every slot once, in an order that defeats the caches.
const SLOT_STRIDE: u64 = 2_654_435_761;

/// The defaults are the production market in its stampede: 16,700 items per checkpoint.
/// `journal/tenfold.md` has the arguments for ten times that.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000)]
    providers: u32,
    #[arg(long, default_value_t = 2_000_000)]
    slots: u32,
    /// The length of the one period that is measured. Each round has one commit.
    #[arg(long, default_value_t = 3000)]
    rounds: u64,
    #[arg(long, default_value_t = 500)]
    challenges_per_commit: u32,
    #[arg(long, default_value_t = 1)]
    challenges_per_submission: u32,
    /// The Zipf exponent of the challenged slots. With a lower one, fewer challenges share an opening.
    #[arg(long, default_value_t = 1.0)]
    challenge_exponent: f64,
    #[arg(long, default_value_t = 500)]
    fragments_per_commit: usize,
    /// Use `token` evidence instead of `compact`.
    #[arg(long)]
    token: bool,
    #[arg(long, default_value_t = 8)]
    proof_sample_count: u32,
    #[arg(long, default_value_t = 1_500_000_000)]
    slot_bytes: u64,
    /// Verify the client signatures, as a live validator does, instead of replaying.
    #[arg(long)]
    verify_signatures: bool,
    /// Use Ed25519 and BLS instead of simulated signatures.
    #[arg(long)]
    real_signatures: bool,
    /// The size of the executor's thread pool.
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

struct Generator {
    arguments: Arguments,
    chain: Arc<Chain>,
    registry: Arc<Registry>,
    files: SlotFiles,
    provider_keys: Vec<SigningKey>,
    customer_keys: Vec<SigningKey>,
    rng: StdRng,
}

impl Generator {
    fn new(arguments: Arguments) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let owners = (0..arguments.slots).map(|slot| match slot < arguments.providers {
            true => ProviderId(slot),
            false => ProviderId(sample_zipf(&mut rng, arguments.providers, 0.9)),
        });
        let mut registry = SEED.build_registry(arguments.providers, CUSTOMER_COUNT, owners);
        let scheme = if arguments.token { ProofScheme::Token } else { ProofScheme::Compact };
        let defaults = Parameters::default().with_scheme(scheme);
        let parameters = Parameters {
            signatures: match arguments.real_signatures {
                true => SignatureMode::Real,
                false => SignatureMode::Simulated,
            },
            period_rounds: arguments.rounds,
            proof_sample_count: defaults.proof_sample_count.and(Some(arguments.proof_sample_count)),
            ..defaults
        };
        let files =
            SlotFiles::new(SEED, LATEST_PROTOCOL_VERSION, parameters.clone(), arguments.slot_bytes);
        for (record, slot) in registry.slots.iter_mut().zip(0..) {
            record.content = files.get_content(SlotId(slot));
        }
        let registry = Arc::new(registry);
        let chain =
            Chain::new(SEED.build_genesis(parameters, &[Stake(1)], &registry)).unwrap().into();
        let provider_seeds =
            (0..arguments.providers).map(|id| SEED.derive_provider_seed(ProviderId(id)));
        let customer_seeds =
            (0..CUSTOMER_COUNT).map(|id| SEED.derive_customer_seed(CustomerId(id)));
        let provider_keys = provider_seeds.map(|seed| seed.to_signing_key()).collect();
        let customer_keys = customer_seeds.map(|seed| seed.to_signing_key()).collect();
        Self { arguments, chain, registry, files, provider_keys, customer_keys, rng }
    }

    /// Returns the proofs and challenges of `round`, and responses to the `previous` challenges.
    /// One obligation in 1,000 is left unfulfilled.
    fn build_submissions(&mut self, round: Round, previous: &CommitOutput) -> Vec<Submission> {
        let (chain, slot_count) = (&self.chain, u64::from(self.arguments.slots));
        let count_proofs = |round: Round| round.0 * slot_count / self.arguments.rounds;
        let indexes = (count_proofs(round - 1)..count_proofs(round)).into_par_iter();
        let proofs = indexes.filter(|index| index % 1000 > 0).map(|index| {
            let slot = SlotId((index * SLOT_STRIDE % slot_count) as u32);
            let SlotRecord { provider, content } = self.registry.slots[slot.to_usize()];
            let obligation = Obligation::Proof { slot, period: 0 };
            let statement = Statement::new(obligation, chain.id(), content, self.files.scheme());
            let evidence = self.files.build_evidence(slot, &statement);
            let proofs = vec![SlotProof { slot, evidence }];
            let body = SubmissionBody::Proofs { provider, period: 0, proofs };
            body.sign(chain, &self.provider_keys[provider.to_usize()])
        });
        let mut submissions: Vec<_> = proofs.collect();
        let batch_size = self.arguments.challenges_per_submission;
        for offset in (0..self.arguments.challenges_per_commit).step_by(batch_size as usize) {
            let customer = CustomerId(self.rng.random_range(0..CUSTOMER_COUNT));
            let Arguments { slots, challenge_exponent, .. } = self.arguments;
            let ranks =
                (0..batch_size).map(|_| sample_zipf(&mut self.rng, slots, challenge_exponent));
            let slots =
                ranks.map(|rank| SlotId((u64::from(rank) * SLOT_STRIDE % slot_count) as u32));
            let body = SubmissionBody::Challenges {
                customer,
                slots: slots.collect(),
                first_nonce: round.0 << 32 | u64::from(offset),
                expiry_round: round + self.rng.random_range(140..150),
            };
            submissions.push(body.sign(chain, &self.customer_keys[customer.to_usize()]));
        }
        let answered =
            previous.new_challenges.par_iter().filter(|info| info.terms.challenge.0 % 1000 > 0);
        submissions.par_extend(answered.map(|info| {
            let (provider, challenge) = (info.provider, info.terms.challenge);
            let statement = info.terms.to_statement(info.content, self.files.scheme());
            let evidence = self.files.build_evidence(info.terms.slot, &statement);
            let body = SubmissionBody::Response { provider, challenge, evidence };
            body.sign(chain, &self.provider_keys[provider.to_usize()])
        }));
        submissions.shuffle(&mut self.rng);
        submissions
    }

    fn build_fragments(&self, submissions: &[Submission]) -> Vec<Arc<Fragment>> {
        let build_fragment = |group: &[Submission]| {
            let ordered = group.iter().cloned().map(OrderedSubmission::from);
            let submissions = ordered.map(|submission| encode(&submission).into()).collect();
            Arc::new(Fragment::new(FragmentBody { submissions, ..FragmentBody::default() }))
        };
        let group_size = submissions.len().div_ceil(self.arguments.fragments_per_commit).max(1);
        submissions.par_chunks(group_size).map(build_fragment).collect()
    }

    fn build_header(&self, round: Round, previous: &CommitOutput) -> Vec<u8> {
        let key = ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorIndex(0)));
        let certificate = previous.records.last().map(|CheckpointRecord { checkpoint, .. }| {
            let Vote { index, digest, share } = Vote::sign(
                self.chain.latest_epoch(),
                &key.bls_key,
                checkpoint.index,
                checkpoint.compute_digest(),
            );
            Certificate { index, digest, signers: Bitmap(vec![1]), signature: share }
        });
        let mut header = PayloadHeader { certificate, ..Default::default() };
        header.add_reveal(self.chain.latest_epoch(), &key.bls_key, round);
        encode(&header)
    }
}

fn sample_zipf(rng: &mut StdRng, count: u32, exponent: f64) -> u32 {
    Zipf::new(count.into(), exponent).unwrap().sample(rng) as u32 - 1
}

fn time_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = Instant::now();
    (call(), started_at.elapsed())
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap()
}

fn compute_percentile(durations: &mut [Duration], percentile: usize) -> Duration {
    durations.sort();
    durations.get(durations.len() * percentile / 100).copied().unwrap_or_default()
}

fn print_resident_memory(label: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let lines =
        status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
    println!("{label}: {}", lines.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "));
}

/// Executes one period, prints its timings and returns the last snapshot.
fn run_period(generator: &mut Generator, executor: &mut Executor) -> Option<(Checkpoint, Vec<u8>)> {
    let (mut output, mut last_snapshot) = (CommitOutput::default(), None);
    let (mut total_time, mut cpu_time, mut item_count) = (Duration::ZERO, Duration::ZERO, 0);
    let mut durations: [Vec<Duration>; 4] = Default::default();
    let known_ignored = (!generator.arguments.verify_signatures).then_some(&[][..]);
    let pool_builder = ThreadPoolBuilder::new()
        .num_threads(generator.arguments.threads)
        .thread_name(|_| "executor".into());
    let pool = pool_builder.build().unwrap();
    for round in 1..=generator.arguments.rounds {
        let submissions = generator.build_submissions(Round(round), &output);
        let header = generator.build_header(Round(round), &output);
        let fragments = generator.build_fragments(&submissions);
        let digest = Digest::hash_value("commit", &round);
        let commit = OrderedCommit {
            index: CommitIndex(round),
            digest,
            leader_round: Round(round),
            time_ms: 0,
            is_first_rank: true,
            blocks: vec![(ValidatorIndex(0), &header)],
            fragments: &fragments,
            verified_fragments: &[],
            settled_round: Round(round),
            saturated_stake: Stake(0),
        };
        let duration;
        let start_cpu_time = read_cpu_time();
        (output, duration) = pool.install(|| {
            time_call(|| executor.execute_commit(&commit, known_ignored, Vec::new).unwrap())
        });
        cpu_time += read_cpu_time() - start_cpu_time;
        assert!(output.ignored_blocks.is_empty());
        let [plain, checkpoints, snapshots, closes] = &mut durations;
        match output.records.last().map(|record| &record.checkpoint) {
            None => plain.push(duration),
            Some(checkpoint) if checkpoint.closed_period.is_some() => closes.push(duration),
            Some(checkpoint) if checkpoint.snapshot.is_some() => {
                snapshots.push(duration);
                last_snapshot = Some(checkpoint.clone()).zip(output.snapshot.take());
            }
            Some(_) => checkpoints.push(duration),
        }
        total_time += duration;
        item_count += submissions.iter().map(|each| each.body.count_items() as u32).sum::<u32>();
    }
    println!("{item_count} items in {total_time:.2?}, or {:?} each", total_time / item_count);
    let [plain, checkpoint, snapshot, _] =
        durations.each_ref().map(|durations| durations.iter().copied().max().unwrap_or_default());
    println!("CPU time: {cpu_time:.2?}");
    println!(
        "longest commit: plain {plain:.1?}, checkpoint {checkpoint:.1?}, snapshot {snapshot:.1?}"
    );
    // On a loaded machine, the 5th percentile is more repeatable than the median.
    for percentile in [5, 50] {
        let [plain, checkpoint, snapshot, close] =
            durations.each_mut().map(|durations| compute_percentile(durations, percentile));
        println!(
            "p{percentile}: item {:?}, checkpoint {:.2?}, snapshot {:.1?}, close {close:.1?}",
            plain / (item_count / generator.arguments.rounds as u32),
            checkpoint.saturating_sub(plain),
            snapshot.saturating_sub(checkpoint),
        );
    }
    last_snapshot
}

fn main() {
    let mut generator = Generator::new(Arguments::parse());
    print_resident_memory("registry and generator");
    let (mut executor, duration) = time_call(|| {
        Executor::new(generator.chain.latest_epoch().clone(), generator.registry.clone())
    });
    print_resident_memory(&format!("genesis state in {duration:.2?}"));
    let snapshot = run_period(&mut generator, &mut executor);
    print_resident_memory("after the period");
    if let Some((checkpoint, bytes)) = snapshot {
        let ((_, view), duration) = time_call(|| {
            executor
                .install_snapshot(generator.chain.latest_epoch().clone(), &checkpoint, &bytes)
                .unwrap()
        });
        println!("installed a snapshot of {} bytes in {duration:.2?}", bytes.len());
        println!("its checkpoint has the digest {}", checkpoint.compute_digest());
        let providers = (0..generator.arguments.providers).map(ProviderId);
        let (count, duration) =
            time_call(|| providers.filter_map(|id| view.prove_status(id)).count());
        println!("mean per status proof: {:.2?}", duration / count as u32);
    }
}
