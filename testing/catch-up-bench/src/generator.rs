//! Writes the data directory of a live validator, with the product's consensus and evaluator.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use proofledger_bench::SlotFiles;
use proofledger_consensus::{
    Block, BlockEnvelope, Commit, CommitState, Config, Consensus, DEFAULT_LEADER_TIMEOUT, Event,
    Message,
};
use proofledger_storage::{LogWriter, Storage};
use proofledger_types::api::LedgerStatus;
use proofledger_types::{
    Chain, Checkpoint, Digest, Fragment, ProtocolConfig, Registry, Round, ValidatorId, decode,
    encode,
};
use proofledger_validator::{
    CommitSource, CommitSummary, Evaluator, EvaluatorEffect, EvaluatorInput, EvaluatorReport,
    LogCommand, PayloadOrder, Store, extract_votes,
};

use crate::authors::{Authors, Feedback, SignedRounds, is_offline};
use crate::scenario::{ABSENT_VALIDATOR, Scenario, derive_keys};

/// Client signatures are verified, and the log is synced, at one in this many commits.
const VERIFICATION_INTERVAL_COMMITS: u64 = 97;
/// A longer step waits less for its slowest thread, but delays responses and votes by three steps.
const ROUNDS_PER_STEP: usize = 5;

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct GeneratedHistory {
    pub last_blocks: Vec<Arc<Block>>,
    pub submission_count: usize,
    pub ledger: LedgerStatus,
    /// The last checkpoint whose certificate was ordered.
    pub settled_checkpoint: Checkpoint,
}

/// Opens the history in `directory`, and generates it unless an earlier run completed it.
pub fn open_history(
    directory: &Path,
    scenario: Scenario,
    chain: &Arc<Chain>,
    registry: Registry,
    files: SlotFiles,
    max_log_bytes: u64,
) -> Result<(Arc<Storage>, GeneratedHistory)> {
    let (storage, log_writer) =
        Storage::open(directory, chain, ValidatorId(ABSENT_VALIDATOR.0), max_log_bytes)?;
    // The chain id, which `Storage::open` checks, covers every other option of the scenario.
    let summary_file = directory.join(format!("summary-{}.bin", scenario.challenges_per_round));
    if !summary_file.exists() {
        ensure!(
            storage.get_last_summary_index() == 0,
            "{} holds an incomplete or different history",
            directory.display()
        );
        let history =
            generate_history(scenario, chain, registry.into(), files, &storage, log_writer)?;
        fs::write(&summary_file, encode(&history))?;
    }
    Ok((storage, decode(&fs::read(summary_file)?)?))
}

/// Signs, orders and evaluates three consecutive steps at the same time.
fn generate_history(
    scenario: Scenario,
    chain: &Arc<Chain>,
    registry: Arc<Registry>,
    files: SlotFiles,
    storage: &Storage,
    log_writer: LogWriter,
) -> Result<GeneratedHistory> {
    let keys = derive_keys(ABSENT_VALIDATOR);
    let config = Config {
        epoch: chain.genesis_epoch().clone(),
        own_index: None,
        leader_timeout: DEFAULT_LEADER_TIMEOUT,
    };
    let mut consensus =
        Consensus::new(config, CommitState::new(chain.genesis_epoch()), Vec::new(), Duration::ZERO);
    let mut authors = Authors::new(scenario, chain.clone(), registry.clone(), files);
    let evaluator = Evaluator::new(chain.clone(), registry.clone(), Some(keys.bls_key));
    let (order, (fragments, feedback)) =
        (PayloadOrder::new(chain.genesis_epoch()), Default::default());
    let mut recorder = Recorder { evaluator, order, fragments, storage, log_writer, feedback };

    let (mut blocks, mut events) = (Vec::new(), Vec::new());
    for rounds in
        Vec::from_iter(Round::iter(Round(1)..=scenario.get_last_round())).chunks(ROUNDS_PER_STEP)
    {
        let feedback = std::mem::take(&mut recorder.feedback);
        let (outcome, fragments);
        (outcome, (events, SignedRounds { blocks, fragments })) = rayon::join(
            || recorder.record_events(events),
            || {
                rayon::join(
                    || order_rounds(&mut consensus, blocks),
                    || authors.sign_rounds(rounds, &feedback),
                )
            },
        );
        outcome?;
        recorder
            .fragments
            .extend(fragments.into_iter().map(|fragment| (fragment.digest(), fragment)));
    }
    events.extend(order_rounds(&mut consensus, blocks));
    recorder.record_events(events)?;
    recorder.log_writer.execute([LogCommand::Sync])?;

    let ledger = recorder.evaluator.ledger().read().get_status();
    let settled = storage.history().get_certified_checkpoint(ledger.settled_checkpoint_index)?;
    let settled_checkpoint = settled.context("the history has no ordered certificate")?.checkpoint;
    check_missing_proofs(storage, &registry)?;
    let Authors { last_blocks, submission_count, .. } = authors;
    Ok(GeneratedHistory { last_blocks, submission_count, ledger, settled_checkpoint })
}

fn check_missing_proofs(storage: &Storage, registry: &Registry) -> Result<()> {
    let closing = storage.history().get_period_checkpoint(0)?;
    let actual = closing.context("period 0 has no certificate")?.checkpoint.missing_proof_count;
    let expected = registry.slots.iter().filter(|slot| is_offline(slot.provider)).count();
    ensure!(actual as usize == expected, "period 0 misses {actual} proofs, expected {expected}");
    Ok(())
}

fn order_rounds(consensus: &mut Consensus, rounds: Vec<Vec<Arc<Block>>>) -> Vec<Event> {
    for blocks in rounds {
        let now = Duration::from_millis(blocks[0].timestamp_ms());
        for block in blocks {
            let envelope = BlockEnvelope { block, parent_digests: None };
            consensus.handle_message(now, envelope.block.author(), Message::Block(envelope));
        }
        consensus.advance(now);
    }
    std::iter::from_fn(|| consensus.poll_event()).collect()
}

struct Recorder<'a> {
    evaluator: Evaluator,
    order: PayloadOrder,
    /// The fragments that no commit has ordered yet.
    fragments: HashMap<Digest, Arc<Fragment>>,
    storage: &'a Storage,
    log_writer: LogWriter,
    feedback: Feedback,
}

impl Recorder<'_> {
    fn record_events(&mut self, events: Vec<Event>) -> Result<()> {
        let mut votes = Vec::new();
        for event in events {
            match event {
                Event::Accepted(envelope) => {
                    votes.extend(extract_votes(&envelope.block, &ProtocolConfig::default()));
                    self.log_writer.execute([LogCommand::AppendBlock(envelope)])?;
                }
                Event::Committed(commit) => self.record_commit(commit)?,
                _ => {}
            }
        }
        let status = self.evaluator.ledger().read().get_status();
        self.feedback.second_period_seed = (status.period == 1).then_some(status.period_seed);
        self.evaluate_input(EvaluatorInput::Votes(votes))
    }

    fn record_commit(&mut self, commit: Arc<Commit>) -> Result<()> {
        let summary = CommitSummary {
            index: commit.index,
            digest: commit.compute_digest(),
            byte_count: borsh::object_length(&commit)? as u64,
            ignored_blocks: Vec::new(),
        };
        let payload = self.order.apply_commit(self.evaluator.epoch(), &commit);
        let fragments =
            payload.iter_fragments().map(|listed| self.fragments.remove(&listed.digest));
        let fragments: Vec<_> =
            fragments.collect::<Option<_>>().context("a fragment was ordered twice")?;
        self.log_writer.execute([
            LogCommand::AppendCommit(commit.clone()),
            LogCommand::AppendPayload(commit.index, fragments.clone()),
            LogCommand::AppendSummary(summary),
        ])?;
        let source = if commit.index.is_multiple_of(VERIFICATION_INTERVAL_COMMITS) {
            self.log_writer.execute([LogCommand::Sync])?;
            CommitSource::from_closed_round(commit.leader().round())
        } else {
            CommitSource::Replayed { ignored_blocks: Vec::new() }
        };
        self.evaluate_input(EvaluatorInput::Commit(commit, fragments, source))
    }

    fn evaluate_input(&mut self, input: EvaluatorInput) -> Result<()> {
        for effect in self.evaluator.handle_input(input)? {
            match effect {
                EvaluatorEffect::Archive(command) => self.storage.archive(vec![command])?,
                EvaluatorEffect::PublishChallenges(infos) => self.feedback.challenges.extend(infos),
                EvaluatorEffect::Report(EvaluatorReport::Voted { vote, .. }) => {
                    self.feedback.votes.push(vote);
                }
                EvaluatorEffect::Report(EvaluatorReport::Certified(certificate)) => {
                    self.feedback.certificate = Some(certificate);
                }
                EvaluatorEffect::Report(EvaluatorReport::Evaluated {
                    index,
                    ignored_blocks,
                    ..
                }) => {
                    ensure!(ignored_blocks.is_empty(), "commit {index} has an invalid block");
                }
                _ => {}
            }
        }
        Ok(())
    }
}
