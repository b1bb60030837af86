//! Runs the product's derivation and refusals on the simulated disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofledger_migrate::*;
use proofledger_types::*;
use rand::RngExt;
use rand::seq::SliceRandom;
use tracing::info;

use super::Simulation;
use crate::checker::RestartInputs;
use crate::disk::Disk;
use crate::network::HostId;
use crate::violation::Checked;
use crate::{Counter, Violation};

/// A prepared bundle, and what `apply` makes of it at each validator.
pub struct Derivation {
    bundle: Bundle,
    pub inputs: RestartInputs,
    pub manifest: Manifest,
    /// The validator from whose directory it is prepared.
    pub source: ValidatorId,
    pub accepting: BTreeSet<ValidatorId>,
    pub refusals: BTreeMap<ValidatorId, String>,
    /// The checkpoints that the replay of each validator's own log yields.
    replayed_ranges: Vec<(CheckpointIndex, CheckpointIndex)>,
}

impl Simulation<'_> {
    fn get_network(&self) -> Network {
        Network { chain: self.chain.clone(), registry: self.registry.clone() }
    }

    fn get_disk(&self, validator: ValidatorId) -> &Disk {
        &self.hosts[HostId::from(validator).to_usize()].disk
    }

    /// Also returns the index of the directory's snapshot.
    fn replay_disk(
        &self,
        validator: ValidatorId,
        certificates: &[Certificate],
    ) -> Checked<(ReplayedLog, CheckpointIndex)> {
        let id = self.chain.genesis_epoch().get_member(ValidatorIndex(validator.0)).id;
        let contents = self.get_disk(validator).read_contents(&self.chain, id);
        let contents = contents.map_err(Violation::from_error)?;
        let index = contents.snapshot.as_ref().map(|snapshot| snapshot.certified.checkpoint.index);
        let log =
            ReplayedLog::new(&self.get_network(), contents, certificates).map_err(|error| {
                Violation::from_error(format!("validator {validator} cannot export: {error}"))
            })?;
        Ok((log, index.unwrap_or_default()))
    }

    /// Prepares and checks a bundle. Returns `None` if `migrate` asks to finish a handover first.
    pub(super) fn derive_restart(
        &mut self,
        kind: RestartKind,
        exporters: &[ValidatorId],
    ) -> Checked<Option<Derivation>> {
        let validators = self.list_validators().into_iter();
        let logs =
            validators.map(|each| self.replay_disk(each, &[])).collect::<Checked<Vec<_>>>()?;
        let mut exports = Vec::new();
        for &validator in exporters {
            let mut export = logs[validator.to_usize()].0.export.clone();
            if !self.schedule.is_honest(validator) {
                self.forge_export(&mut export);
            }
            exports.push((validator, export));
        }
        exports.shuffle(&mut self.restarts.random);
        let Some((mut derivation, base)) = self.prepare_bundle(kind, exports)? else {
            return Ok(None);
        };
        let confirmation = Confirmation {
            checkpoint: Some(base.get_checkpoint_index()),
            abandoned_checkpoint: Some(CheckpointIndex::MAX),
            ..Confirmation::default()
        };
        for (validator, (log, snapshot_index)) in self.list_validators().into_iter().zip(&logs) {
            let mut range = (*snapshot_index + 1, log.get_checkpoint_index());
            let mut result = base.check_log(log, &confirmation);
            if kind == RestartKind::Recovery
                && (matches!(result, Err(RestartError::ConflictingHistory))
                    || result.is_ok() && self.has_foreign_history(validator, &derivation))
            {
                // The error asks to move the directory away.
                self.get_host(validator).disk = Disk::default();
                self.get_operation().damaged.insert(validator);
                (result, range) = (Ok(()), (CheckpointIndex(1), CheckpointIndex(0)));
            }
            derivation.replayed_ranges.push(range);
            match result {
                Ok(()) => drop(derivation.accepting.insert(validator)),
                Err(error) => drop(derivation.refusals.insert(validator, error.to_string())),
            }
        }
        info!(?derivation.inputs.restart, %derivation.source, ?derivation.refusals, "prepared a bundle");
        self.checker.report.counters.add(Counter::RefusedBundles, derivation.refusals.len() as u64);
        self.check_derivation(&derivation)?;
        Ok(Some(derivation))
    }

    /// The simulated market ends no grace, so the operator always limits it.
    fn get_grace_rounds(&mut self) -> u64 {
        let default_rounds = self.schedule.parameters.response_window_rounds;
        self.get_operation().plan.grace_rounds.unwrap_or(default_rounds)
    }

    /// Stands for the record beside the key. The simulated providers never
    /// delete a file, so that of a backup need not be true.
    fn sign_voted_period(&self, validator: ValidatorId, export: &Export) -> Option<VotedPeriod> {
        let certified = export.certified.as_ref()?;
        let seed = testnet::TestnetSeed(self.schedule.seed).derive_validator_seed(validator);
        let key = ValidatorKeys::from_seed(&seed).signing_key;
        let position = PeriodPosition::from_checkpoint(&certified.checkpoint);
        Some(VotedPeriod::sign(self.chain.identity(), &key, export.validator, position))
    }

    /// Returns whether the history database refuses the bundle's records as a fork.
    fn has_foreign_history(&self, validator: ValidatorId, derivation: &Derivation) -> bool {
        let Manifest { chain, pending, .. } = &derivation.manifest;
        self.get_disk(validator).get_state().iter_records().any(|record| {
            record.checkpoint.index < pending.record.checkpoint.index
                && (chain.check_history(&record.checkpoint).is_err()
                    || record.checkpoint.get_incarnation().generation
                        > chain.latest_epoch().epoch_identity().generation)
        })
    }

    /// Follows the errors of `prepare`, as an operator does. Returns the base that `apply` derives.
    fn prepare_bundle(
        &mut self,
        kind: RestartKind,
        mut exports: Vec<(ValidatorId, Export)>,
    ) -> Checked<Option<(Derivation, Base)>> {
        // A directory of the current history, unless the exporters have none.
        let rank_source = |&(validator, _): &(ValidatorId, Export)| {
            let incarnation = self.incarnations.current;
            (
                self.schedule.is_honest(validator),
                self.get_disk(validator).is_intact_in(&self.chain, incarnation),
            )
        };
        let mut source =
            exports.iter().max_by_key(|it| rank_source(it)).expect("a validator exports").0;
        self.restarts.generation += self.restarts.random.random_range(1..=2);
        let statements = exports
            .iter()
            .filter_map(|(validator, export)| self.sign_voted_period(*validator, export))
            .collect();
        let mut request = RestartRequest {
            kind,
            requires_upgrade: false,
            incarnation_id: Digest(self.restarts.random.random()),
            generation: Some(self.restarts.generation),
            known_generation: 0,
            grace_rounds: Some(self.get_grace_rounds()),
            selected_operations: Vec::new(),
            periods: PeriodEvidence { statements, ..PeriodEvidence::default() },
        };
        for _ in 0..100 {
            let certificates = match kind {
                RestartKind::Migration => Vec::new(),
                RestartKind::Recovery => self.get_disk(source).list_certificates(),
            };
            let (log, _) = self.replay_disk(source, &certificates)?;
            let all_exports = [&log.export].into_iter().chain(exports.iter().map(|(_, it)| it));
            let submissions = all_exports.flat_map(list_submissions).collect();
            let result = BundleBuilder::new(self.get_network(), log).and_then(|mut builder| {
                exports.iter().try_for_each(|(_, export)| builder.add_export(export.clone()))?;
                builder.finish(request.clone())
            });
            let find_exporter = |id| exports.iter().position(|(_, export)| export.validator == id);
            match result {
                Ok((_, base)) if self.has_later_period(&base)? => request.periods.is_lost = true,
                Ok((bundle, base)) => {
                    return self.verify_bundle(bundle, base, source, submissions).map(Some);
                }
                Err(RestartError::UnfinishedHandover { .. }) => return Ok(None),
                Err(RestartError::NewerExport { validator, .. }) => {
                    source = exports[find_exporter(validator).expect("it has exported")].0;
                    request.selected_operations.clear();
                }
                Err(RestartError::ConflictingExport { validator, .. }) => {
                    let index = find_exporter(validator).expect("it has exported");
                    let [own, other] = [source, exports[index].0]
                        .map(|it| self.get_disk(it).get_state_incarnation(&self.chain));
                    ensure!(
                        OneHistoryPerIncarnation,
                        own != other,
                        "the exports of validators {source} and {validator} conflict in {own:?}"
                    );
                    match other.generation > own.generation {
                        true => source = exports[index].0,
                        false => drop(exports.remove(index)),
                    }
                    request.selected_operations.clear();
                }
                Err(RestartError::Verification(VerificationError::AbandonedCheckpoint {
                    index,
                    generation,
                })) => {
                    // The directory of `source` is a backup from before that restart.
                    let get_generation = |validator| {
                        self.get_disk(validator).get_state_incarnation(&self.chain).generation
                    };
                    let mut exporters = exports.iter().map(|&(validator, _)| validator);
                    let later = exporters.find(|&each| get_generation(each) >= generation);
                    ensure!(
                        OneHistoryPerIncarnation,
                        get_generation(source) < generation && later.is_some(),
                        "generation {generation} cannot have abandoned checkpoint {index} of validator {source}"
                    );
                    source = later.expect("the check requires it");
                    request.selected_operations.clear();
                }
                Err(RestartError::ConflictingOperations { sequence, descriptions }) => {
                    request
                        .selected_operations
                        .push(self.select_operation(sequence, &descriptions));
                }
                Err(error) => {
                    return Err(Violation::from_error(format!("prepare failed: {error}")));
                }
            }
        }
        Err(Violation::from_error("prepare has failed 100 times"))
    }

    /// Returns whether a validator would refuse the statements of `base`.
    fn has_later_period(&self, base: &Base) -> Checked<bool> {
        let confirmation = Confirmation {
            checkpoint: Some(base.get_checkpoint_index()),
            abandoned_checkpoint: Some(CheckpointIndex::MAX),
            ..Confirmation::default()
        };
        for validator in self
            .list_validators()
            .into_iter()
            .filter(|_| !base.summarize().stating_validators.is_empty())
        {
            let result = base.check_log(&self.replay_disk(validator, &[])?.0, &confirmation);
            if matches!(result, Err(RestartError::LostPeriod { .. })) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The market chooses the operation that it knows as committed, or else the first.
    fn select_operation(&mut self, sequence: u64, descriptions: &[String]) -> Digest {
        self.increment_counter(Counter::SelectedOperations);
        let digests = descriptions.iter().map(|line| {
            line.split_whitespace()
                .next()
                .and_then(|word| word.parse::<Digest>().ok())
                .expect("a description starts with a digest")
        });
        let digests = Vec::from_iter(digests);
        let committed = (self.checker.ledger.used_operations.get(&sequence).cloned())
            .map(|operation| hash_operation(&SubmissionBody::Market { sequence, operation }));
        committed.filter(|digest| digests.contains(digest)).unwrap_or(digests[0])
    }

    /// Repeats the derivation from the encoded bundle, as `apply` does.
    fn verify_bundle(
        &mut self,
        bundle: Bundle,
        prepared: Base,
        source: ValidatorId,
        submissions: Vec<OrderedSubmission>,
    ) -> Checked<(Derivation, Base)> {
        let bundle: Bundle = decode(&encode(&bundle)).map_err(Violation::from_error)?;
        let (network, stated) = (self.get_network(), prepared.close_epoch().compute_digest());
        let derive_base = || Base::new(&network, &bundle).map_err(Violation::from_error);
        let (manifest, base) = (derive_base()?.close_epoch(), derive_base()?);
        let derived = manifest.compute_digest();
        ensure!(
            OneHistoryPerIncarnation,
            derived == stated,
            "apply derives the manifest {derived}, but prepare has derived {stated}"
        );
        let inputs = RestartInputs {
            restart: bundle.restart,
            grace_rounds: self.get_grace_rounds(),
            has_voted_periods: !bundle.voted_periods.is_empty(),
            submissions,
            selected_operations: bundle.selected_operations.clone(),
        };
        let (accepting, refusals, replayed_ranges) = Default::default();
        Ok((
            Derivation { bundle, inputs, manifest, source, accepting, refusals, replayed_ranges },
            base,
        ))
    }

    /// Returns what a second `prepare` with the same inputs and generation yields.
    pub(super) fn derive_rival(&mut self, derivation: &Derivation) -> Checked<Derivation> {
        let mut bundle = derivation.bundle.clone();
        bundle.restart.incarnation.incarnation_id = Digest(self.restarts.random.random());
        let base = Base::new(&self.get_network(), &bundle).map_err(Violation::from_error)?;
        let rival = Derivation {
            inputs: RestartInputs { restart: bundle.restart, ..derivation.inputs.clone() },
            manifest: base.close_epoch(),
            source: derivation.source,
            accepting: BTreeSet::new(),
            refusals: BTreeMap::new(),
            replayed_ranges: derivation.replayed_ranges.clone(),
            bundle,
        };
        self.check_derivation(&rival).map(|()| rival)
    }

    /// Checks the manifest, and adds the checker of its incarnation.
    fn check_derivation(&mut self, derivation: &Derivation) -> Checked {
        let Derivation { manifest, inputs, bundle, .. } = derivation;
        let period = self.checker.ledger.period;
        self.select_incarnation(manifest.chain.latest_epoch().epoch_identity().get_incarnation());
        self.checker.check_base(manifest, &bundle.blocks)?;
        let fork = self.checker.fork_history(manifest, inputs)?;
        self.select_current_incarnation();
        if self.checker.ledger.period > period {
            self.plan_proofs();
        }
        // Whether or not they do so here, the faulty validators could vote for it.
        let may_vote = |validator: &ValidatorId| {
            derivation.accepting.contains(validator) || !self.schedule.keeps_promises(*validator)
        };
        if inputs.restart.kind == RestartKind::Migration
            && self.is_quorum(self.list_validators().into_iter().filter(may_vote))
        {
            self.checker.check_migration(&fork)?;
        }
        self.incarnations.unselected.insert(fork.incarnation, fork);
        Ok(())
    }

    pub(super) fn build_applied_disk(
        &self,
        validator: ValidatorId,
        derivation: &Derivation,
    ) -> Disk {
        let Derivation { manifest, inputs, bundle, source, .. } = derivation;
        let records = &self.incarnations.unselected[&inputs.restart.incarnation].report.records;
        let (first_index, last_index) = derivation.replayed_ranges[validator.to_usize()];
        let snapshot_index = bundle.snapshot.as_ref().map(|(it, _)| it.checkpoint.index);
        let replayed = records.iter().filter(|record| {
            let index = record.checkpoint.index;
            Some(index) > snapshot_index || (first_index..=last_index).contains(&index)
        });
        let imported =
            (inputs.restart.kind == RestartKind::Recovery).then(|| self.get_disk(*source));
        // What a Byzantine validator has refused can be of another history.
        let own = match derivation.refusals.contains_key(&validator)
            || self.has_foreign_history(validator, derivation)
        {
            true => &Disk::default(),
            false => self.get_disk(validator),
        };
        own.apply_manifest(manifest, imported, replayed.cloned())
    }

    /// Omits data, inflates the claimed commit, and adds blocks and a proof with invalid signatures.
    fn forge_export(&mut self, export: &mut Export) {
        self.increment_counter(Counter::ForgedExports);
        let random = &mut self.restarts.random;
        let omitted_percent = crate::choose_item(&[0, 20, 100], random);
        export.fragments.retain(|_| !random.random_ratio(omitted_percent, 100));
        export.blocks.retain(|_| !random.random_ratio(omitted_percent, 100));
        export.certified = export.certified.take().filter(|_| random.random());
        export.commit_index = CommitIndex::MAX;
        export.promised_submissions.extend(self.clients.unauthorized_proof.clone().map(Into::into));
        for envelope in &mut export.blocks {
            match random.random_range(0..4) {
                0 => envelope.parent_digests.iter_mut().flatten().for_each(|it| it.0[0] ^= 1),
                1 => envelope.parent_digests = None,
                2 => {
                    let mut bytes = encode(&envelope.block);
                    *bytes.last_mut().expect("a block ends with its signature") ^= 1;
                    envelope.block = Arc::new(decode(&bytes).expect("any signature decodes"));
                }
                _ => {}
            }
        }
    }
}

fn list_submissions(export: &Export) -> Vec<OrderedSubmission> {
    let mut fragments = Vec::from_iter(&export.fragments);
    fragments.sort_by_key(|fragment| fragment.round);
    let encodings = fragments.into_iter().flat_map(|fragment| &fragment.submissions);
    let submissions = encodings.filter_map(|bytes| decode(bytes).ok());
    submissions.chain(export.promised_submissions.iter().cloned()).collect()
}
