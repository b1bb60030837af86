//! Checks that covered evidence and admitted evidence are never missed. It reads only what
//! validators send, and shares no code with their witness or mempool.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use super::ReferenceLedger;
use super::order::{ReferencePayload, sum_stake};
use super::penalties::PenaltyChecker;
use crate::violation::Checked;
use crate::{Counter, Counters, Schedule};

/// Rounds step back at a boundary, so only these pairs are ordered.
pub type Instant = (EpochIndex, Round);

/// A reason why an obligation with valid evidence must not be missed.
#[derive(Clone, Copy, Debug)]
enum Claim {
    /// The honest promises for a fragment, with those that anyone can forge, are a quorum.
    Certified(FragmentHeader),
    Admitted(Admitted),
}

/// An honest witness cleared the `due_round` of its promise when the order ended with
/// `commit_index`, although the fragment had not counted and that round was not settled.
#[derive(Clone, Copy, Debug)]
struct Release {
    witness: ValidatorId,
    header: FragmentHeader,
    commit_index: CommitIndex,
}

/// When an honest validator admitted a request.
#[derive(Clone, Copy, Debug)]
pub struct Admitted {
    pub validator: ValidatorId,
    pub own_round: Round,
    /// The number of times that its process had started.
    pub start_count: u64,
    /// The blocks that this process had signed.
    pub block_count: u64,
}

/// The state in which deadlines passed.
#[derive(Debug)]
struct Close {
    epoch: EpochIndex,
    closed_round: Round,
    margin_rounds: u64,
    cleared_rounds: Vec<Round>,
    start_counts: Vec<u64>,
}

#[derive(Clone)]
struct PromisedFragment {
    header: FragmentHeader,
    /// Those with valid and authentic evidence in the fragment.
    obligations: Vec<Obligation>,
    /// It has a submission that makes the ledger ignore it.
    is_invalid: bool,
    signers: BTreeSet<ValidatorId>,
}

#[derive(Clone)]
pub struct EvidenceChecker {
    chain: Arc<Chain>,
    seed: TestnetSeed,
    /// The keys with index 0.
    provider_keys: Vec<PublicKey>,
    /// The validators that are Byzantine or rolled back, whose promises mean nothing.
    unreliable: BTreeSet<ValidatorId>,
    pub start_counts: Vec<u64>,
    /// The leader that seeded each period, and each challenge.
    period_seeds: Vec<Instant>,
    challenge_seeds: HashMap<ChallengeId, Instant>,
    fragments: HashMap<Digest, PromisedFragment>,
    ordered_digests: BTreeSet<Digest>,
    /// The last commit and the round that it settles.
    settlement: (CommitIndex, Instant),
    /// For each validator, the promises whose `due_round` it has not cleared.
    open_promises: Vec<BTreeSet<(Instant, Digest)>>,
    /// The highest round that each validator has cleared.
    cleared: Vec<Instant>,
    /// The highest `due_round` that an honest validator has promised in each epoch.
    max_due_rounds: HashMap<EpochIndex, Round>,
    /// The releases whose commit no checkpoint covers yet.
    releases: Vec<(Obligation, Release)>,
    claims: HashMap<Obligation, Vec<Claim>>,
    misses: HashMap<Obligation, Arc<Close>>,
}

impl EvidenceChecker {
    pub fn new(schedule: &Schedule, chain: Arc<Chain>) -> Self {
        let (seed, validator_count) = (TestnetSeed(schedule.seed), schedule.stakes.len());
        let derive_key =
            |index| seed.derive_provider_seed(ProviderId(index)).to_signing_key().public_key();
        let validators = schedule.iter_hosts();
        Self {
            seed,
            provider_keys: (0..=schedule.load.provider_count).map(derive_key).collect(),
            unreliable: validators.filter(|&each| !schedule.keeps_promises(each)).collect(),
            start_counts: vec![0; validator_count],
            period_seeds: vec![Instant::default()],
            challenge_seeds: HashMap::new(),
            fragments: HashMap::new(),
            ordered_digests: BTreeSet::new(),
            settlement: Default::default(),
            open_promises: vec![BTreeSet::new(); validator_count],
            cleared: vec![Instant::default(); validator_count],
            max_due_rounds: HashMap::new(),
            releases: Vec::new(),
            claims: HashMap::new(),
            misses: HashMap::new(),
            chain,
        }
    }

    /// Continues from the state of a manifest, in which no promise and no admission is left.
    pub fn restart_history(
        &mut self,
        chain: Arc<Chain>,
        ledger: &ReferenceLedger,
        penalties: &PenaltyChecker,
    ) {
        self.chain = chain;
        self.period_seeds.truncate(ledger.period as usize + 1);
        self.challenge_seeds
            .retain(|&challenge, _| ledger.is_seeded(Obligation::Response { challenge }));
        self.misses.retain(|obligation, _| penalties.uncounted_obligations.contains(obligation));
        self.settlement = (ledger.get_commit_index(), Instant::default());
        self.open_promises.fill(BTreeSet::new());
        self.cleared.fill(Instant::default());
        (self.max_due_rounds, self.releases, self.claims) = Default::default();
    }

    /// Iterates over the unmissed obligations for which a certified receipt can exist.
    pub fn iter_covered(&self) -> impl Iterator<Item = Obligation> {
        self.claims.iter().filter_map(|(&obligation, claims)| {
            let is_covering = |claim: &Claim| {
                matches!(*claim, Claim::Certified(header) if self.precedes_fragment(obligation, header))
            };
            claims.iter().any(is_covering).then_some(obligation)
        })
    }

    /// A validator has published `challenge` after it evaluated `leader`.
    pub fn record_challenge(&mut self, challenge: ChallengeId, leader: Instant) {
        let earliest = self.challenge_seeds.entry(challenge).or_insert(leader);
        *earliest = leader.min(*earliest);
    }

    pub fn record_commit(
        &mut self,
        epoch: EpochIndex,
        index: CommitIndex,
        payload: &ReferencePayload,
    ) {
        self.settlement = (index, (epoch, payload.settled_round));
        self.ordered_digests.extend(payload.fragments.iter().map(|fragment| fragment.digest()));
    }

    /// Returns the obligation of each item of `body` whose evidence is valid.
    pub fn list_valid_items(body: &SubmissionBody) -> Vec<Option<Obligation>> {
        let is_valid =
            |&index: &usize| !body.get_evidence(index).is_some_and(crate::slots::is_corrupt);
        let indexes = (0..body.count_items()).map(|index| Some(index).filter(is_valid));
        indexes.map(|index| body.get_obligation(index?)).collect()
    }

    /// Only the signatures of evidence are ever forged.
    fn is_authentic(&self, submission: &OrderedSubmission) -> bool {
        let OrderedSubmission { body, signature, key_index } = submission;
        let (SubmissionBody::Proofs { provider, .. } | SubmissionBody::Response { provider, .. }) =
            body
        else {
            return true;
        };
        signature.is_some_and(|signature| {
            let owner = KeyOwner::Account(Account::Provider(*provider));
            let public_key = match *key_index {
                0 => self.provider_keys[provider.to_usize()],
                index => self.seed.derive_key_seed(owner, index).to_signing_key().public_key(),
            };
            let signed = SignedMessage { public_key, message: &encode(body), signature };
            self.chain.identity().verify_signature(Domain::Submission, &signed)
        })
    }

    fn inspect_fragment(&self, fragment: &Fragment) -> PromisedFragment {
        let submissions = fragment.submissions.iter().filter_map(|bytes| decode(bytes).ok());
        let authentic = Vec::from_iter(submissions.filter(|each| self.is_authentic(each)));
        let items = authentic.iter().flat_map(|each| Self::list_valid_items(&each.body));
        PromisedFragment {
            header: fragment.build_header(&fragment.build_tree()),
            obligations: items.flatten().collect(),
            is_invalid: authentic.len() < fragment.submissions.len(),
            signers: BTreeSet::new(),
        }
    }

    /// Checks a promise that has left `witness`.
    pub fn check_promise(
        &mut self,
        witness: ValidatorId,
        fragment: &Fragment,
        counters: &mut Counters,
    ) -> Checked {
        let (digest, due) = (fragment.digest(), (fragment.epoch.index(), fragment.due_round));
        if self.unreliable.contains(&witness) {
            return Ok(());
        }
        if !self.fragments.contains_key(&digest) {
            self.fragments.insert(digest, self.inspect_fragment(fragment));
        }
        let epoch =
            self.chain.get_epoch(fragment.epoch.index()).expect("the witness is in this epoch");
        let is_certifiable = |signers: &BTreeSet<_>| {
            epoch.roster().is_quorum(sum_stake(epoch, signers.union(&self.unreliable).copied()))
        };
        let promised = self.fragments.get_mut(&digest).expect("the fragment is inspected");
        let was_certifiable = is_certifiable(&promised.signers);
        if !promised.signers.insert(witness) {
            return Ok(());
        }
        self.open_promises[witness.to_usize()].insert((due, digest));
        if was_certifiable || !is_certifiable(&promised.signers) {
            return Ok(());
        }
        let is_hostile = self.unreliable.contains(&epoch.get_id(fragment.author));
        let counter = if is_hostile { Counter::HostilePromises } else { Counter::HonestPromises };
        counters.add(counter, promised.obligations.len() as u64);
        let claim = Claim::Certified(promised.header);
        promised.obligations.clone().into_iter().try_for_each(|each| self.add_claim(each, claim))
    }

    /// Checks that a witness, which has just decided to promise `fragment`, can still keep that promise.
    pub fn check_new_promise(&mut self, witness: ValidatorId, fragment: &Fragment) -> Checked {
        if self.unreliable.contains(&witness) {
            return Ok(());
        }
        let (due, cleared) =
            ((fragment.epoch.index(), fragment.due_round), self.cleared[witness.to_usize()]);
        let max_rounds = self.chain.latest_epoch().config().max_promise_rounds;
        ensure!(
            Coverage,
            cleared < due && fragment.due_round <= fragment.round + max_rounds,
            "validator {witness} has cleared {cleared:?}, but promises {due:?} for a fragment of \
             round {}",
            fragment.round
        );
        let max_due_round = self.max_due_rounds.entry(fragment.epoch.index()).or_default();
        *max_due_round = fragment.due_round.max(*max_due_round);
        self.check_epoch_ends()
    }

    /// An epoch drops its promises, so none may be due after its last deadline.
    fn check_epoch_ends(&self) -> Checked {
        for checkpoint in self.chain.iter_handovers().map(|each| &each.certified.checkpoint) {
            let (epoch, end_round) = (checkpoint.get_epoch(), checkpoint.round);
            let due_round = self.max_due_rounds.get(&epoch).copied().unwrap_or_default();
            ensure!(
                Coverage,
                due_round <= end_round,
                "epoch {epoch} ends in round {end_round}, but has a promise for round {due_round}"
            );
        }
        Ok(())
    }

    /// Records the `cleared_round` of a block that `witness` has signed.
    pub fn record_cleared(&mut self, witness: ValidatorId, cleared: Instant) {
        let highest = &mut self.cleared[witness.to_usize()];
        *highest = cleared.max(*highest);
        while let Some(&(due, digest)) = self.open_promises[witness.to_usize()].first()
            && due <= cleared
        {
            self.open_promises[witness.to_usize()].pop_first();
            let (commit_index, settled) = self.settlement;
            let PromisedFragment { header, ref obligations, is_invalid, .. } =
                self.fragments[&digest];
            if due > settled && (is_invalid || !self.ordered_digests.contains(&digest)) {
                let release = Release { witness, header, commit_index };
                self.releases.extend(obligations.iter().map(|&obligation| (obligation, release)));
            }
        }
    }

    /// A witness may give up its promise only for evidence that has counted or closed. `ledger` has
    /// applied the commits through `applied_index`, and `missed` has closed with that one.
    pub fn check_releases(
        &mut self,
        ledger: &ReferenceLedger,
        applied_index: CommitIndex,
        missed: &[Obligation],
    ) -> Checked {
        let is_applied = |(_, release): &mut (_, Release)| release.commit_index < applied_index;
        for (obligation, release) in Vec::from_iter(self.releases.extract_if(.., is_applied)) {
            let Release { witness, header, commit_index } = release;
            let is_pending = ledger.is_outstanding(obligation) || missed.contains(&obligation);
            ensure!(
                Coverage,
                !(is_pending && self.precedes_fragment(obligation, header)),
                "after commit {commit_index}, validator {witness} cleared its promise for \
                 {header:?}, whose evidence for {obligation} had not counted"
            );
        }
        self.check_epoch_ends()
    }

    /// Returns whether a leader below the fragment's `round` has seeded `obligation`.
    fn precedes_fragment(&self, obligation: Obligation, header: FragmentHeader) -> bool {
        let seeded = match obligation {
            Obligation::Proof { period, .. } => self.period_seeds.get(period as usize),
            Obligation::Response { challenge } => self.challenge_seeds.get(&challenge),
        };
        seeded.is_some_and(|&leader| leader < (header.epoch.index(), header.round))
    }

    /// `items` are the results of [`Self::list_valid_items`] for the request.
    pub fn check_admission(
        &mut self,
        admitted: Admitted,
        items: &[Option<Obligation>],
        results: &[ItemResult],
    ) -> Checked {
        let undecided = ItemResult::Rejected { reason: Rejection::Undecided };
        for (&obligation, result) in items.iter().zip(results) {
            if let Some(obligation) = obligation
                && [ItemResult::Receipted, undecided].contains(result)
                && !self.unreliable.contains(&admitted.validator)
            {
                let own_round = self.find_admission_before_restart(obligation, admitted);
                let own_round = own_round.unwrap_or(admitted.own_round);
                self.add_claim(obligation, Claim::Admitted(Admitted { own_round, ..admitted }))?;
            }
        }
        Ok(())
    }

    /// Evidence that is sent again in the first blocks of a process keeps its earlier admission.
    fn find_admission_before_restart(
        &self,
        obligation: Obligation,
        again: Admitted,
    ) -> Option<Round> {
        let margin_rounds = self.chain.latest_epoch().config().admission_margin_rounds;
        let rounds = self.claims.get(&obligation)?.iter().filter_map(|claim| match claim {
            Claim::Admitted(earlier) => ((earlier.validator, earlier.start_count + 1)
                == (again.validator, again.start_count))
                .then_some(earlier.own_round),
            _ => None,
        });
        rounds.min().filter(|_| again.block_count < margin_rounds)
    }

    /// Checks the obligations that closed at `checkpoint` without having counted.
    pub fn check_misses(
        &mut self,
        checkpoint: &Checkpoint,
        payload: &ReferencePayload,
        obligations: &[Obligation],
    ) -> Checked {
        let epoch = self.chain.find_certifying_epoch(checkpoint.index).clone();
        if checkpoint.closed_period.is_some() {
            self.period_seeds.push((epoch.index(), checkpoint.commit_round));
        }
        let close = Arc::new(Close {
            epoch: epoch.index(),
            closed_round: checkpoint.round.min(payload.settled_round),
            margin_rounds: epoch.config().admission_margin_rounds,
            cleared_rounds: payload.cleared_rounds.clone(),
            start_counts: self.start_counts.clone(),
        });
        for &obligation in obligations {
            self.misses.insert(obligation, close.clone());
            for claim in self.claims.remove(&obligation).into_iter().flatten() {
                self.add_claim(obligation, claim)?;
            }
        }
        Ok(())
    }

    fn add_claim(&mut self, obligation: Obligation, claim: Claim) -> Checked {
        let Some(close) = self.misses.get(&obligation) else {
            self.claims.entry(obligation).or_default().push(claim);
            return Ok(());
        };
        let message = || format!("{obligation} was missed at {close:?}, despite {claim:?}");
        match claim {
            Claim::Certified(header) => {
                let is_due =
                    (header.epoch.index(), header.due_round) <= (close.epoch, close.closed_round);
                let is_covered = is_due && self.precedes_fragment(obligation, header);
                ensure!(Coverage, !is_covered, "{}", message());
            }
            // Every quorum includes one of any honest validators with 1/3 of stake, so it is enough
            // that none of them clears the deadline.
            Claim::Admitted(Admitted { validator, own_round, start_count, .. }) => {
                let is_bound = own_round + close.margin_rounds < close.closed_round
                    && close.start_counts[validator.to_usize()] == start_count;
                let has_cleared =
                    close.cleared_rounds.get(validator.to_usize()) >= Some(&close.closed_round);
                ensure!(Admission, !(is_bound && has_cleared), "{}", message());
            }
        }
        Ok(())
    }
}
