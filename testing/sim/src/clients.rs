//! Providers, customers and the market operator.

mod extents;
mod lifecycle;
mod upgrades;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{ChallengeInfo, SubmitRequest};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::CertifiedView;
use rand::RngExt;

use crate::checker::ReferenceLedger;
use crate::{Load, Random};

/// An unconfirmed submission goes to the next validator after this many rounds.
const RETRY_ROUNDS: u64 = 6;
/// The announcement of a challenge typically moves its deadline by this many rounds.
const ANNOUNCEMENT_ROUNDS: u64 = 8;
/// Every customer but the first files a challenge at this interval.
const CHALLENGE_INTERVAL_ROUNDS: u64 = 4;
/// Timed proofs start this long after their period opens, when all validators are ready.
const TIMED_START_DELAY: Duration = Duration::from_secs(2);

/// A submission with its remaining attempts.
struct Task {
    submission: Submission,
    target: ValidatorId,
    attempt_count: usize,
    /// The positions of the valid proofs in `ProviderStatus::proved`.
    status_bits: Vec<usize>,
}

pub struct Clients {
    chain: Arc<Chain>,
    seed: TestnetSeed,
    pub load: Load,
    random: Random,
    /// The last key belongs to a provider that the first market operation registers.
    provider_keys: Vec<SigningKey>,
    customer_keys: Vec<SigningKey>,
    market_key: SigningKey,
    pub later_committees: Vec<Vec<(ValidatorId, Stake)>>,
    tasks: BTreeMap<Round, Vec<Task>>,
    /// The action and the `expiry_period` of each authority operation, by sequence.
    authority_actions: BTreeMap<u64, (AuthorityAction, Period)>,
    provider_operations: BTreeMap<(ProviderId, u64), ProviderOperation>,
    round: Round,
    /// The `sequence` of the first opening that no validator has published.
    pub next_opening: u64,
    pub cheated_obligations: BTreeSet<Obligation>,
    /// A valid proof that its provider never sent, signed with the wrong key.
    pub unauthorized_proof: Option<Submission>,
}

impl Clients {
    pub fn new(chain: Arc<Chain>, seed: TestnetSeed, load: Load, random: Random) -> Self {
        let derive_key = |index| seed.derive_provider_seed(ProviderId(index)).to_signing_key();
        Self {
            chain,
            seed,
            load,
            random,
            provider_keys: (0..=load.provider_count).map(derive_key).collect(),
            customer_keys: (0..load.customer_count)
                .map(|index| seed.derive_customer_seed(CustomerId(index)).to_signing_key())
                .collect(),
            market_key: seed.derive_market_seed().to_signing_key(),
            later_committees: Vec::new(),
            tasks: BTreeMap::new(),
            authority_actions: BTreeMap::new(),
            provider_operations: BTreeMap::new(),
            round: Round(0),
            next_opening: 0,
            cheated_obligations: BTreeSet::new(),
            unauthorized_proof: None,
        }
    }

    /// Plans the proofs of the period that `ledger` has just opened.
    pub fn plan_proofs(&mut self, ledger: &ReferenceLedger) {
        self.extend_load(ledger);
        if ledger.period >= self.load.period_count {
            return;
        }
        let mut owed_slots = BTreeMap::<_, Vec<_>>::new();
        for (slot, provider) in
            ledger.iter_owed_slots().filter(|&(_, provider)| !self.load.uses_sdk(provider))
        {
            let slots = owed_slots.entry(provider).or_default();
            slots.push((slots.len(), slot));
        }
        for (provider, slots) in owed_slots {
            for batch in slots.chunks(self.load.proofs_per_submission) {
                self.plan_proof_batch(ledger, provider, batch);
            }
        }
    }

    /// Takes the planned proofs if `Load::proofs_per_second` is set, each with its delay.
    pub fn take_timed_requests(&mut self) -> Vec<(Duration, SubmitRequest)> {
        let Some(rate) = self.load.proofs_per_second else { return Vec::new() };
        let interval = Duration::from_secs(self.load.proofs_per_submission as u64) / rate;
        let is_proof =
            |task: &mut Task| matches!(task.submission.body, SubmissionBody::Proofs { .. });
        let proofs = self.tasks.values_mut().flat_map(|tasks| tasks.extract_if(.., is_proof));
        let requests = proofs.zip(0..).map(|(task, index)| {
            let request =
                SubmitRequest { submissions: vec![task.submission], wait_for_commit: false };
            (TIMED_START_DELAY + interval * index, request)
        });
        requests.collect()
    }

    /// Drops the tasks that `manifest` may have abandoned, and plans the open period again.
    pub fn follow_restart(&mut self, ledger: &ReferenceLedger, manifest: &Checkpoint) {
        let is_kept = |task: &Task| match task.submission.body {
            SubmissionBody::Response { challenge, .. } => {
                ledger.is_seeded(Obligation::Response { challenge })
            }
            _ => false,
        };
        self.tasks.values_mut().for_each(|tasks| tasks.retain(is_kept));
        self.cheated_obligations.retain(|&obligation| ledger.is_seeded(obligation));
        let extension = manifest.extension.as_ref().expect("a manifest has an extension");
        (self.round, self.next_opening) = (manifest.round, extension.opening_count);
        self.load.period_count = self.load.period_count.max(ledger.period + 1);
        self.plan_proofs(ledger);
    }

    fn plan_proof_batch(
        &mut self,
        ledger: &ReferenceLedger,
        provider: ProviderId,
        slots: &[(usize, SlotId)],
    ) {
        let period = ledger.period;
        let (mut proofs, mut status_bits) = (Vec::new(), Vec::new());
        for &(status_bit, slot) in slots {
            let obligation = Obligation::Proof { slot, period };
            let valid = ledger.build_evidence(obligation, slot, ledger.period_seed);
            let evidence =
                self.draw_evidence(obligation, &valid, slot.0 < self.load.dark_slot_count);
            if evidence.as_ref() == Some(&valid) {
                status_bits.push(status_bit);
            } else {
                let proofs = vec![SlotProof { slot, evidence: valid }];
                let body = SubmissionBody::Proofs { provider, period, proofs };
                self.unauthorized_proof = Some(body.sign(&self.chain, &self.market_key));
            }
            proofs.extend(evidence.map(|evidence| SlotProof { slot, evidence }));
        }
        if !proofs.is_empty() {
            let deadline_round = ledger.deadline_round;
            let body = SubmissionBody::Proofs { provider, period, proofs };
            self.plan_obligation(body, deadline_round, status_bits);
        }
    }

    /// Plans a response to each opening that no validator has published before.
    pub fn plan_responses(&mut self, ledger: &ReferenceLedger, challenges: Vec<ChallengeInfo>) {
        for ChallengeInfo { terms, provider, .. } in challenges {
            let OpenChallenge { challenge, earliest_deadline_round, .. } = terms;
            let sequence = terms.get_opening().sequence.expect("a published opening is seeded");
            if sequence < self.next_opening {
                continue;
            }
            self.next_opening = sequence + 1;
            if self.load.uses_sdk(provider) {
                continue;
            }
            let obligation = Obligation::Response { challenge };
            let valid = ledger.build_response_evidence(&terms);
            if let Some(evidence) = self.draw_evidence(obligation, &valid, false) {
                let deadline_round = earliest_deadline_round + ANNOUNCEMENT_ROUNDS;
                let body = SubmissionBody::Response { provider, challenge, evidence };
                self.plan_obligation(body, deadline_round, Vec::new());
            }
        }
    }

    /// Returns `valid`, or for a cheater a wrong token or nothing.
    fn draw_evidence(
        &mut self,
        obligation: Obligation,
        valid: &Evidence,
        is_dark: bool,
    ) -> Option<Evidence> {
        if !is_dark && !self.random.random_bool(self.load.cheating_probability) {
            return Some(valid.clone());
        }
        self.cheated_obligations.insert(obligation);
        (!is_dark && self.random.random()).then(|| crate::slots::corrupt_evidence(valid))
    }

    fn plan_obligation(
        &mut self,
        body: SubmissionBody,
        deadline_round: Round,
        status_bits: Vec<usize>,
    ) {
        let Load { late_rounds, min_lead_rounds, late_attempt_count, .. } = self.load;
        let lead_rounds = self.random.random_range(min_lead_rounds..=late_rounds as i64);
        // A second attempt would hide a broken receipt for the first.
        let (round, attempt_count) = match self.random.random_bool(self.load.late_probability) {
            true => {
                (Round(deadline_round.0.saturating_sub_signed(lead_rounds)), late_attempt_count)
            }
            false => (
                self.round + lead_rounds.abs_diff(min_lead_rounds).min(late_rounds + 1),
                self.chain.latest_epoch().roster().size() + 1,
            ),
        };
        self.add_task(round, body, attempt_count, status_bits);
    }

    fn add_task(
        &mut self,
        round: Round,
        body: SubmissionBody,
        attempt_count: usize,
        status_bits: Vec<usize>,
    ) {
        let key = match body {
            SubmissionBody::Proofs { provider, .. }
            | SubmissionBody::Response { provider, .. }
            | SubmissionBody::Acceptances { provider, .. }
            | SubmissionBody::Provider(ProviderOperation { provider, .. }) => {
                &self.provider_keys[provider.to_usize()]
            }
            SubmissionBody::Challenge { customer, .. }
            | SubmissionBody::Challenges { customer, .. }
            | SubmissionBody::ExtentChallenge { customer, .. } => {
                &self.customer_keys[customer.to_usize()]
            }
            _ => &self.market_key,
        };
        let submission = match body {
            SubmissionBody::Authority(operation) => Submission::from(*operation),
            body => body.sign(&self.chain, key),
        };
        let target = self.draw_validator(&submission);
        self.tasks.entry(round).or_default().push(Task {
            submission,
            target,
            attempt_count,
            status_bits,
        });
    }

    fn draw_validator(&mut self, submission: &Submission) -> ValidatorId {
        let target_count = self.count_targets(submission);
        self.chain.latest_epoch().get_id(ValidatorIndex(self.random.random_range(0..target_count)))
    }

    fn count_targets(&self, submission: &Submission) -> u16 {
        let target_count = submission.body.get_obligation(0).and(self.load.target_count);
        target_count.unwrap_or(u16::MAX).min(self.chain.latest_epoch().roster().size() as u16)
    }

    /// Returns the requests to send during `round`. `get_view` gives a validator's certified view.
    pub fn take_requests<'a>(
        &mut self,
        round: Round,
        ledger: &ReferenceLedger,
        get_view: impl Fn(ValidatorId) -> Option<&'a CertifiedView>,
    ) -> Vec<(ValidatorId, SubmitRequest)> {
        // The rounds of a closed epoch pass no deadline, so they must not use up the attempts.
        let next_epoch = ledger.upgrades.next_epoch.as_ref();
        let round = next_epoch.map_or(round, |next| round.min(next.first_round + RETRY_ROUNDS));
        self.round = round;
        self.plan_challenges(ledger);
        if self.load.extents_per_round > 0 {
            self.plan_extent_challenges(ledger);
        }
        self.plan_upgrade(ledger);
        self.plan_committee(ledger);
        if self.load.has_market_operations && self.random.random_bool(0.3) {
            self.plan_market_operation(ledger);
        }
        if self.load.has_lifecycle_operations {
            self.plan_lifecycle_operations(ledger);
        }
        self.plan_acceptances(ledger);
        let later_tasks = self.tasks.split_off(&(round + 1));
        let mut requests = Vec::from_iter(self.take_deposits(ledger));
        requests.extend(self.draw_customer_request(ledger));
        for mut task in std::mem::replace(&mut self.tasks, later_tasks).into_values().flatten() {
            if get_view(task.target).is_some_and(|view| task.is_confirmed(view)) {
                continue;
            }
            self.renew_signature(&mut task.submission, ledger);
            self.append_submission(&mut requests, task.target, task.submission.clone());
            task.attempt_count -= 1;
            let epoch = self.chain.latest_epoch();
            let next_index = epoch.find_index(task.target).map_or(0, |index| index.0 + 1);
            task.target =
                epoch.get_id(ValidatorIndex(next_index % self.count_targets(&task.submission)));
            if task.attempt_count > 0 {
                self.tasks.entry(round + RETRY_ROUNDS).or_default().push(task);
            }
        }
        if let Some(proof) =
            self.unauthorized_proof.clone().filter(|_| self.random.random_bool(0.2))
        {
            let target = self.draw_validator(&proof);
            self.append_submission(&mut requests, target, proof);
        }
        requests
    }

    /// Sometimes joins `submission` to another request, so that batches mix kinds and deadlines.
    fn append_submission(
        &mut self,
        requests: &mut Vec<(ValidatorId, SubmitRequest)>,
        target: ValidatorId,
        submission: Submission,
    ) {
        let joinable = requests.iter_mut().find(|(validator, request)| {
            let submissions = request.submissions.iter().chain([&submission]);
            *validator == target
                && submissions.clone().map(|each| each.body.count_items()).sum::<usize>()
                    <= self.chain.genesis_epoch().limits().submit_items
                && submissions.map(|each| encode(each).len()).sum::<usize>()
                    <= self.chain.genesis_epoch().limits().submit_bytes
        });
        match joinable.filter(|_| self.random.random()) {
            Some((_, request)) => request.submissions.push(submission),
            None => {
                let wait_for_commit = self.random.random_bool(0.05);
                requests.push((
                    target,
                    SubmitRequest { submissions: vec![submission], wait_for_commit },
                ));
            }
        }
    }

    fn plan_challenges(&mut self, ledger: &ReferenceLedger) {
        let lifetime_rounds = self.chain.genesis_epoch().parameters().challenge_lifetime_rounds;
        let is_due = self.round.is_multiple_of(CHALLENGE_INTERVAL_ROUNDS);
        let others = (1..self.load.customer_count).filter(|_| is_due);
        for index in (0..self.load.challenges_per_round).map(|_| 0).chain(others) {
            let body = SubmissionBody::Challenge {
                customer: CustomerId(index),
                slot: SlotId(self.random.random_range(0..ledger.count_slots())),
                nonce: self.random.random(),
                expiry_round: self.round + self.random.random_range(0..lifetime_rounds),
            };
            let attempt_count = self.random.random_range(1..=2);
            self.add_task(self.round, body, attempt_count, Vec::new());
        }
    }

    /// Each offer is accepted after a random delay, or gets a wrong token. A retry can arrive after
    /// the offer was replaced or its period has closed.
    fn plan_acceptances(&mut self, ledger: &ReferenceLedger) {
        for offer in ledger.iter_offers().filter(|offer| !offer.is_accepted) {
            if self.random.random_bool(0.1) {
                let mut acceptance = ledger.build_acceptance(offer);
                if self.random.random_bool(0.2) {
                    acceptance.evidence = Evidence::Token(Digest::default());
                }
                let (provider, period, acceptances) =
                    (offer.provider, ledger.period, vec![acceptance]);
                let body = SubmissionBody::Acceptances { provider, period, acceptances };
                self.add_task(self.round, body, 2, Vec::new());
            }
        }
    }

    /// Returns the request with the deposits of `Load::deposit_count`, once all validators are ready.
    fn take_deposits(&mut self, ledger: &ReferenceLedger) -> Option<(ValidatorId, SubmitRequest)> {
        if self.round < RETRY_ROUNDS || self.load.deposit_count == 0 {
            return None;
        }
        let operation =
            MarketOperation::AddCollateral { provider: ProviderId(0), amount: Amount(1) };
        let sequences =
            (ledger.market_sequence..).take(std::mem::take(&mut self.load.deposit_count) as usize);
        let bodies = sequences
            .map(|sequence| SubmissionBody::Market { sequence, operation: operation.clone() });
        let submissions = bodies.map(|body| body.sign(&self.chain, &self.market_key)).collect();
        Some((ValidatorId(0), SubmitRequest { submissions, wait_for_commit: false }))
    }

    /// Plans an operation that is valid if no other takes its sequence number first.
    fn plan_market_operation(&mut self, ledger: &ReferenceLedger) {
        let (sequence, new_provider) =
            (ledger.market_sequence, ProviderId(self.load.provider_count));
        let provider =
            ProviderId(self.random.random_range(0..=2 * new_provider.0)).min(new_provider);
        let slot = SlotId(self.random.random_range(0..ledger.count_slots()));
        // The new provider's collateral covers few slots, so its misses release some.
        let amount = self.chain.latest_epoch().parameters().slash_amount
            * self.random.random_range(0..8)
            / 4;
        let operation = match self.random.random_range(0..4) {
            _ if ledger.count_providers() == new_provider.0 => {
                let public_key = self.provider_keys[new_provider.to_usize()].public_key();
                let record = ProviderRecord { public_key, collateral: amount * 2 };
                MarketOperation::RegisterProvider { provider: new_provider, record }
            }
            0 => MarketOperation::AddCollateral { provider, amount },
            1 => MarketOperation::MoveSlot { slot, provider },
            2 => MarketOperation::ReleaseSlot { slot },
            _ => {
                let slot = SlotId(ledger.count_slots());
                let Genesis { parameters, .. } = self.chain.genesis();
                let content = crate::slots::derive_content(parameters, self.seed, slot);
                let record = SlotRecord { provider, content };
                MarketOperation::AssignSlot { slot, record }
            }
        };
        self.add_task(self.round, SubmissionBody::Market { sequence, operation }, 2, Vec::new());
    }
}

impl Task {
    /// Returns whether `view` shows that another attempt cannot change the outcome.
    fn is_confirmed(&self, view: &CertifiedView) -> bool {
        let checkpoint = &view.certified.checkpoint;
        let get_status = |provider| {
            let proof = view.statuses.prove_status(provider).expect("the provider is registered");
            proof.verify(checkpoint).expect("a published status matches its checkpoint");
            proof.status
        };
        match self.submission.body {
            SubmissionBody::Proofs { provider, period, .. } if period == checkpoint.period => {
                let proved = get_status(provider).proved;
                !self.status_bits.is_empty()
                    && self.status_bits.iter().all(|&bit| proved.contains(bit))
            }
            SubmissionBody::Proofs { period, .. } => period < checkpoint.period,
            SubmissionBody::Response { provider, challenge, .. } => {
                challenge.0 < checkpoint.challenge_count
                    && get_status(provider)
                        .open_challenges
                        .iter()
                        .all(|open| open.challenge != challenge)
            }
            _ => false,
        }
    }
}
