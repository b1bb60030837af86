//! Measures the elapsed and the CPU time of the executor on a synthetic market, without the generator's.
//!
//! `cargo run --release -p proofledger-bench --example measure_execution`
//!
//! The executor's threads are named `executor`, which `perf report --comms` can select.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use proofledger_bench::SlotFiles;
use proofledger_ledger::{CommitOutput, Executor, OrderedCommit, PayloadHeader, SnapshotBytes};
use proofledger_types::compact::CommitmentKind;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use rand::prelude::*;
use rand_distr::Zipf;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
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
    /// The last slots, which operations add and their providers accept in earlier periods.
    #[arg(long, default_value_t = 0)]
    added_slots: u32,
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
    /// Give the slots tuple commitments instead of keyed ones
    #[arg(long)]
    tuples: bool,
    #[arg(long, default_value_t = 1_500_000_000)]
    slot_bytes: u64,
    /// Verify the client signatures, as a live validator does, instead of replaying.
    #[arg(long)]
    verify_signatures: bool,
    /// With `--verify-signatures`: treat every fragment as attested, as a small validator does.
    #[arg(long)]
    attested: bool,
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
    /// Of every slot, also of the added ones.
    owners: Vec<ProviderId>,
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
        let owners = Vec::from_iter(owners);
        let genesis_owners =
            owners[..(arguments.slots - arguments.added_slots) as usize].iter().copied();
        let mut registry = SEED.build_registry(arguments.providers, CUSTOMER_COUNT, genesis_owners);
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
        let kind = if arguments.tuples { CommitmentKind::Tuple } else { CommitmentKind::Keyed };
        let files = SlotFiles::new(
            SEED,
            (LATEST_PROTOCOL_VERSION, kind),
            parameters.clone(),
            arguments.slot_bytes,
        );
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
        Self { arguments, chain, registry, files, owners, provider_keys, customer_keys, rng }
    }

    /// Returns the proofs and challenges of the period's commit `step`, and responses to the `previous` challenges.
    /// One obligation in 1,000 is left unfulfilled.
    fn build_submissions(
        &mut self,
        status: &api::LedgerStatus,
        step: u64,
        previous: &CommitOutput,
    ) -> Vec<Submission> {
        let (round, period) = (status.commit_round + 1, status.period);
        let (chain, slot_count) = (&self.chain, u64::from(self.arguments.slots));
        let count_proofs = |step: u64| step * slot_count / self.arguments.rounds;
        let indexes = (count_proofs(step - 1)..count_proofs(step)).into_par_iter();
        let proofs = indexes.filter(|index| index % 1000 > 0).map(|index| {
            let slot = SlotId((index * SLOT_STRIDE % slot_count) as u32);
            let (provider, proofs) =
                (self.owners[slot.to_usize()], vec![self.build_proof(status, slot)]);
            let body = SubmissionBody::Proofs { provider, period, proofs };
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

    fn build_proof(&self, status: &api::LedgerStatus, slot: SlotId) -> SlotProof {
        let (obligation, content) =
            (Obligation::Proof { slot, period: status.period }, self.files.get_content(slot));
        let statement =
            Statement::new(obligation, status.period_seed, content, self.files.scheme());
        SlotProof { slot, evidence: self.files.build_evidence(slot, &statement) }
    }

    /// Commits `submissions` in the round after the last commit, and returns how long that took.
    fn execute_commit(
        &self,
        (executor, pool): (&mut Executor, &ThreadPool),
        submissions: &[Submission],
        output: &mut CommitOutput,
    ) -> (Duration, Duration) {
        let round = executor.ledger().read().get_status().commit_round + 1;
        let (header, fragments) =
            (self.build_header(round, output), self.build_fragments(submissions));
        let commit = OrderedCommit {
            index: CommitIndex(round.0),
            digest: Digest::hash_value("commit", &round),
            leader_round: round,
            time_ms: 0,
            is_first_rank: true,
            blocks: vec![(ValidatorIndex(0), &header)],
            fragments: &fragments,
            verified_fragments: &vec![self.arguments.attested; fragments.len()],
            settled_round: round,
            saturated_stake: Stake(0),
            outage_stake: Stake(0),
            witnessing_stake: Stake(0),
        };
        let known_ignored = (!self.arguments.verify_signatures).then_some(&[][..]);
        let start_cpu_time = read_cpu_time();
        let duration;
        (*output, duration) = pool.install(|| {
            time_call(|| executor.execute_commit(&commit, known_ignored, Vec::new).unwrap())
        });
        assert!(output.ignored_blocks.is_empty());
        (duration, read_cpu_time() - start_cpu_time)
    }

    /// Returns the submissions of commit `step` of a period in which the market adds `new_slots`. Each is
    /// accepted one commit later, and every earlier slot is proved.
    fn build_growth(
        &self,
        status: &api::LedgerStatus,
        step: u64,
        new_slots: &Range<u32>,
    ) -> Vec<Submission> {
        let get_share = |slots: &Range<u32>, step: u64| {
            let step_count = self.arguments.rounds * 3 / 4;
            let get_end = |step: u64| {
                slots.start + (step.min(step_count) * slots.len() as u64 / step_count) as u32
            };
            (get_end(step.saturating_sub(1))..get_end(step)).into_par_iter().map(SlotId)
        };
        let (period, first_added) = (status.period, self.registry.slots.len() as u32);
        let build_offer = |slot: SlotId| Offer {
            slot,
            content: self.files.get_content(slot),
            provider: self.owners[slot.to_usize()],
            sequence: (slot.0 - first_added).into(),
            origin: OfferOrigin::Market,
            is_accepted: false,
        };
        let market_key = SEED.derive_market_seed().to_signing_key();
        let assignments = get_share(new_slots, step).map(build_offer).map(|offer| {
            let Offer { slot, content, provider, sequence, .. } = offer;
            let operation =
                MarketOperation::AssignSlot { slot, record: SlotRecord { provider, content } };
            SubmissionBody::Market { sequence, operation }.sign(&self.chain, &market_key)
        });
        let acceptances = get_share(new_slots, step - 1).map(build_offer).map(|offer| {
            let Offer { slot, provider, sequence, .. } = offer;
            let evidence = self
                .files
                .build_evidence(slot, &offer.to_statement(self.chain.latest_epoch(), period));
            let acceptances = vec![SlotAcceptance { slot, sequence, evidence }];
            (provider, SubmissionBody::Acceptances { provider, period, acceptances })
        });
        let proofs = get_share(&(0..new_slots.start), step).map(|slot| {
            let (provider, proofs) =
                (self.owners[slot.to_usize()], vec![self.build_proof(status, slot)]);
            (provider, SubmissionBody::Proofs { provider, period, proofs })
        });
        let evidence = acceptances.chain(proofs);
        let signed = evidence.map(|(provider, body)| {
            body.sign(&self.chain, &self.provider_keys[provider.to_usize()])
        });
        assignments.chain(signed).collect()
    }

    /// Returns the slots from `start` on that the limits on offers let one period add.
    fn find_new_slots(&self, start: u32) -> Range<u32> {
        let (limits, mut counts) = (Limits::default(), vec![0; self.arguments.providers as usize]);
        let owners = self.owners[start as usize..].iter().take(limits.offers).take_while(|owner| {
            counts[owner.to_usize()] += 1;
            counts[owner.to_usize()] <= limits.offers_per_provider
        });
        start..start + owners.count() as u32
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

/// Executes one period, prints its timings and returns the last snapshot. It adds `new_slots`, if there are
/// any, and otherwise has the measured load.
fn run_period(
    generator: &mut Generator,
    executor: &mut Executor,
    output: &mut CommitOutput,
    new_slots: Range<u32>,
) -> Option<(Checkpoint, SnapshotBytes)> {
    let (mut total_time, mut cpu_time, mut item_count) = (Duration::ZERO, Duration::ZERO, 0);
    let mut durations: [Vec<Duration>; 4] = Default::default();
    let (mut last_snapshot, mut max_changed_bytes) = (None::<(_, SnapshotBytes)>, 0);
    let pool_builder = ThreadPoolBuilder::new()
        .num_threads(generator.arguments.threads)
        .thread_name(|_| "executor".into());
    let pool = pool_builder.build().unwrap();
    for step in 1..=generator.arguments.rounds {
        let status = executor.ledger().read().get_status();
        let submissions = match new_slots.is_empty() {
            true => generator.build_submissions(&status, step, output),
            false => generator.build_growth(&status, step, &new_slots),
        };
        let (duration, commit_cpu_time) =
            generator.execute_commit((executor, &pool), &submissions, output);
        cpu_time += commit_cpu_time;
        let [plain, checkpoints, snapshots, closes] = &mut durations;
        match output.records.last().map(|record| &record.checkpoint) {
            None => plain.push(duration),
            Some(checkpoint) if checkpoint.closed_period.is_some() => closes.push(duration),
            Some(checkpoint) if checkpoint.snapshot.is_some() => {
                snapshots.push(duration);
                let bytes = output.snapshot.take().unwrap();
                if let Some((_, previous)) = &last_snapshot {
                    let (latest, previous) = (bytes.list_segments(), previous.list_segments());
                    let changed = latest.iter().filter(|segment| !previous.contains(segment));
                    max_changed_bytes =
                        max_changed_bytes.max(changed.map(|segment| segment.byte_count).sum());
                }
                last_snapshot = Some((checkpoint.clone(), bytes));
            }
            Some(_) => checkpoints.push(duration),
        }
        total_time += duration;
        item_count += submissions.iter().map(|each| each.body.count_items() as u32).sum::<u32>();
    }
    println!("{item_count} items in {total_time:.2?}, or {:?} each", total_time / item_count);
    let [plain, checkpoint, snapshot, _] =
        durations.each_ref().map(|durations| durations.iter().copied().max().unwrap_or_default());
    println!("CPU time: {cpu_time:.2?}; most new bytes in a snapshot: {max_changed_bytes}");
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
    let (mut output, mut new_slots) =
        (CommitOutput::default(), generator.find_new_slots(generator.registry.slots.len() as u32));
    while !new_slots.is_empty() {
        run_period(&mut generator, &mut executor, &mut output, new_slots.clone());
        print_resident_memory(&format!("after adding the slots {new_slots:?}"));
        let last_slot = executor.ledger().read().get_slot(SlotId(new_slots.end - 1));
        assert!(last_slot.is_some_and(|slot| slot.provider.is_some()), "the slots are not owed");
        new_slots = generator.find_new_slots(new_slots.end);
    }
    let snapshot = run_period(&mut generator, &mut executor, &mut output, new_slots);
    print_resident_memory("after the period");
    if let Some((checkpoint, bytes)) = snapshot {
        let ((_, view), duration) = time_call(|| {
            executor
                .install_snapshot(generator.chain.latest_epoch().clone(), &checkpoint, &bytes)
                .unwrap()
        });
        println!("installed a snapshot of {} bytes in {duration:.2?}", bytes.count_bytes());
        println!("its checkpoint has the digest {}", checkpoint.compute_digest());
        let providers = (0..generator.arguments.providers).map(ProviderId);
        let (count, duration) =
            time_call(|| providers.filter_map(|id| view.prove_status(id)).count());
        println!("mean per status proof: {:.2?}", duration / count as u32);
    }
}
