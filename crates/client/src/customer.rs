//! Challenges and market operations.

use std::time::SystemTime;

use proofledger_types::api::{Account, ItemResult, LedgerStatus, NodeStatus, Rejection};
use proofledger_types::{
    ChallengeId, CustomerId, Digest, KeyOwner, MarketOperation, ProtocolConfig, Roster, Round,
    SigningKey, SlotId, SubmissionBody,
};
use tokio::time::{Instant, sleep};

use crate::challenge_batches::Filing;
use crate::submit_outcomes::Trust;
use crate::submit_queue::Group;
use crate::{Client, ClientError, ItemOutcome};

/// The least lifetime to which a challenge is shortened so that it expires with a period.
const MIN_LIFETIME_ROUNDS: u64 = 20;

/// What the next market operation depends on. Each count is also the next unused identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarketStatus {
    pub provider_count: u32,
    pub customer_count: u32,
    pub slot_count: u32,
    pub market_sequence: u64,
}

impl Client {
    /// Files a challenge against `slot`, and returns its identifier once it is committed. Pass
    /// `Obligation::Response { challenge }` to [`Self::wait_for_verdict`] to follow it. A customer's
    /// concurrent calls share signatures.
    ///
    /// A rejection needs more than 1/3 of stake. So does the identifier, except as
    /// `ClientConfig::challenge_audit_interval` allows. After [`ClientError::UnknownResult`], the
    /// challenge may still be filed until it expires, even by a validator that has shed it.
    pub async fn file_challenge(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        slot: SlotId,
    ) -> Result<ChallengeId, ClientError> {
        let deliver = |expiry_round| self.deliver_challenge(customer, key, slot, expiry_round);
        let deadline = Instant::now() + self.shared.config.retry_timeout;
        let result = self.file_until_final(customer, key, (deadline, false), deliver).await;
        result.inspect(|&challenge| self.record_challenge(challenge, slot, false))
    }

    /// Calls `deliver` with an `expiry_round`, and again whenever its challenge has expired unfiled.
    /// With `may_file_twice`, it also does if the ledger can have filed and forgotten that challenge.
    pub(crate) async fn file_until_final<F: Future<Output = Filing>>(
        &self,
        customer: CustomerId,
        key: &SigningKey,
        (deadline, may_file_twice): (Instant, bool),
        deliver: impl Fn(Round) -> F,
    ) -> Result<ChallengeId, ClientError> {
        let lifetime = self.chain().latest_epoch().parameters().challenge_lifetime_rounds;
        self.check_key(KeyOwner::Account(Account::Customer(customer)), key).await?;
        self.shared.add_account(Account::Customer(customer), key);
        let mut min_round = Round(0);
        loop {
            let round_deadline = deadline.min(Instant::now() + self.shared.config.retry_timeout);
            let round = self.wait_for_recent_round(min_round, round_deadline).await?;
            // Only a challenge that expires with its period gets a final rejection for its slot or quota
            // at once. After that has been too short, it gets its whole lifetime.
            let max_expiry_round = if min_round == 0 { self.find_period_end() } else { Round::MAX };
            let expiry_round = max_expiry_round.min(round + lifetime);
            let signed_at = SystemTime::now();
            let (result, expiry_round) = deliver(expiry_round).await;
            // Without a result, a rejection is the client's own, and no validator has the challenge.
            let is_sent = result.is_ok();
            match result.and_then(require_acceptance) {
                Ok(ItemResult::Filed { challenge }) => return Ok(challenge),
                Ok(other) => unreachable!("{other:?} passed as the result of a challenge"),
                Err(error @ ClientError::Rejected(Rejection::TooLate))
                    if !may_file_twice && self.may_be_forgotten(signed_at) =>
                {
                    let instruction = format!(
                        "the challenge may have been filed before it expired. \
                         `proofledger quota --customer {customer}` shows whether it has used the quota"
                    );
                    return Err(to_unknown_result(error, instruction));
                }
                Err(ClientError::Rejected(Rejection::TooLate)) if Instant::now() < deadline => {
                    min_round = round + 1;
                }
                // Validators of release 0.3.0 report a limit, which can end before the expiry.
                Err(ClientError::Rejected(reason))
                    if !is_sent
                        || !(reason.is_retryable() || reason == Rejection::LimitExceeded) =>
                {
                    return Err(ClientError::Rejected(reason));
                }
                Err(error) => {
                    let instruction = format!(
                        "the challenge may be filed until round {expiry_round}. After that, \
                         `proofledger quota --customer {customer}` shows whether it has used the quota"
                    );
                    return Err(to_unknown_result(error, instruction));
                }
            }
        }
    }

    /// Returns whether the ledger may have filed and pruned a challenge since `signed_at`, so that
    /// `too_late` does not show that it was never filed. `Instant` would not count a suspension.
    fn may_be_forgotten(&self, signed_at: SystemTime) -> bool {
        let retention_rounds = self.chain().latest_epoch().config().challenge_retention_rounds;
        let retention = self.shared.timing.get_min_duration(retention_rounds);
        !signed_at.elapsed().is_ok_and(|elapsed| elapsed < retention)
    }

    /// Returns a lower bound on the first period deadline that is [`MIN_LIFETIME_ROUNDS`] ahead.
    fn find_period_end(&self) -> Round {
        let view = self.shared.view.load();
        let estimate = view.clock.estimate_rounds(view.clock.head);
        let round = estimate.get_round(&view.timing, self.shared.get_time());
        let missing_rounds =
            round.saturating_add(MIN_LIFETIME_ROUNDS).saturating_sub(view.period_deadline);
        let period_rounds = view.config().parameters.period_rounds;
        view.period_deadline.saturating_add(missing_rounds.next_multiple_of(period_rounds))
    }

    /// Returns a certified round, which no validator can inflate.
    pub(crate) async fn wait_for_recent_round(
        &self,
        min_round: Round,
        deadline: Instant,
    ) -> Result<Round, ClientError> {
        let (shared, timing) = (&self.shared, self.shared.timing);
        let max_age = timing
            .get_min_duration(self.chain().latest_epoch().parameters().challenge_lifetime_rounds)
            / 2;
        while Instant::now() < deadline {
            let clock = shared.view.load().clock;
            let age = shared.get_time().saturating_sub(clock.get_current_time(clock.head));
            let is_usable = clock.is_synced() && clock.head.commit_round >= min_round;
            // Refreshing at half the age keeps a busy customer from ever waiting.
            if !is_usable || age > max_age / 2 {
                shared.request_sync();
            }
            if is_usable && age <= max_age.max(shared.view.load().get_hedge_delay()) {
                return Ok(clock.head.commit_round);
            }
            sleep(timing.round_interval / 4).await;
        }
        let subject = "certificate from more than 1/3 of stake";
        Err(ClientError::Timeout { subject, timeout: shared.config.retry_timeout })
    }

    /// Applies `operation` once, and returns its sequence number. After
    /// [`ClientError::UnknownResult`], it may still be applied until another one uses its number.
    ///
    /// From protocol version 4 on, `AddCollateral` is sent as a `Deposit` with a random reference, so
    /// that an equal one of another signer does not pass for it.
    pub async fn apply_market_operation(
        &self,
        key: &SigningKey,
        mut operation: MarketOperation,
    ) -> Result<u64, ClientError> {
        self.check_key(KeyOwner::Market, key).await?;
        let mut next_sequence = self.shared.next_market_sequence.lock().await;
        let deadline = Instant::now() + self.shared.config.retry_timeout;
        loop {
            let (status, config) = self.fetch_market_state().await?;
            let sequence = status.market_sequence.max(*next_sequence);
            if let MarketOperation::AddCollateral { provider, amount } = operation
                && config.has_deposit_references
            {
                let reference = Digest(rand::random());
                operation = MarketOperation::Deposit { provider, amount, reference };
            }
            let result = match self.deliver_operation(key, sequence, operation.clone()).await {
                Ok(()) => Ok(()),
                Err(ClientError::Rejected(reason))
                    if reason.uses_sequence() && config.records_rejections =>
                {
                    *next_sequence = sequence + 1;
                    return Err(ClientError::Rejected(reason));
                }
                Err(error) => {
                    // For a whole `retry_timeout`, this means that a recovery has abandoned operations.
                    // A client that reads no checkpoint has no other sign of that.
                    if matches!(error, ClientError::Rejected(Rejection::FutureSequence)) {
                        *next_sequence = 0;
                    }
                    let mut error = self.classify_market_error(sequence, error).await;
                    if let ClientError::UnknownResult { instruction, .. } = &mut error
                        && let MarketOperation::Deposit { reference, .. } = operation
                    {
                        *instruction += &format!(". It is a `deposit` with reference {reference}");
                    }
                    Err(error)
                }
            };
            let is_taken = matches!(result, Err(ClientError::Rejected(Rejection::SequenceUsed)));
            if result.is_ok() || is_taken {
                *next_sequence = sequence + 1;
            }
            if !is_taken || Instant::now() >= deadline {
                return result.map(|()| sequence);
            }
        }
    }

    async fn deliver_operation(
        &self,
        key: &SigningKey,
        sequence: u64,
        operation: MarketOperation,
    ) -> Result<(), ClientError> {
        let outcomes =
            self.deliver_agreed(SubmissionBody::Market { sequence, operation }, key).await?;
        require_acceptance(outcomes[0].result).map(drop)
    }

    /// Converts the `error` of a market operation that was sent with `sequence`. The result is
    /// [`ClientError::Rejected`] only if the operation is certain not to be applied, and otherwise
    /// [`ClientError::UnknownResult`].
    pub async fn classify_market_error(&self, sequence: u64, error: ClientError) -> ClientError {
        let is_final = match error {
            // Validators recognize the repetition of an applied operation only while they retain it.
            ClientError::Rejected(Rejection::SequenceUsed) => {
                let retained_count = self.chain().latest_epoch().config().retained_operation_count;
                let status = self.get_market_status().await;
                status
                    .is_ok_and(|status| status.market_sequence <= sequence + retained_count as u64)
            }
            // Validators of release 0.3.0 also give these reasons to an operation that can apply later.
            ClientError::Rejected(Rejection::InactiveKind) => false,
            ClientError::Rejected(reason) if reason.uses_sequence() => {
                self.fetch_market_state().await.is_ok_and(|(_, config)| config.records_rejections)
            }
            ClientError::Rejected(reason) => !reason.is_retryable(),
            // It was never sent.
            ClientError::InvalidArgument(_) => true,
            _ => false,
        };
        if is_final { error } else { to_unknown_operation(error, sequence) }
    }

    /// Returns the registry counts and the next sequence number that a quorum reports. An operation
    /// signed with an inflated number could be replayed later, and one with an old number could
    /// pass for a duplicate of an identical predecessor.
    pub async fn get_market_status(&self) -> Result<MarketStatus, ClientError> {
        Ok(self.fetch_market_state().await?.0)
    }

    /// Also returns the rules of the active version, which may be ahead of this client's epochs.
    async fn fetch_market_state(&self) -> Result<(MarketStatus, ProtocolConfig), ClientError> {
        let deadline = Instant::now() + self.shared.config.request_timeout;
        loop {
            let agreed = self.fetch_agreed(Roster::is_quorum, |endpoint| async move {
                let status: NodeStatus = endpoint.fetch_json("/v1/status").await?;
                let LedgerStatus {
                    provider_count,
                    customer_count,
                    slot_count,
                    market_sequence,
                    ..
                } = status.ledger;
                let version = status.protocol.map_or(1, |protocol| protocol.version);
                Ok((
                    MarketStatus { provider_count, customer_count, slot_count, market_sequence },
                    version,
                ))
            });
            match agreed.await {
                Err(_) if Instant::now() < deadline => {
                    sleep(self.shared.timing.query_interval).await
                }
                result => {
                    let (status, version) = result?;
                    let epoch = self.chain().latest_epoch();
                    let config =
                        ProtocolConfig::new(version, epoch.parameters().clone(), *epoch.limits());
                    return Ok((status, config));
                }
            }
        }
    }

    pub(crate) async fn deliver_agreed(
        &self,
        body: SubmissionBody,
        key: &SigningKey,
    ) -> Result<Vec<ItemOutcome>, ClientError> {
        let group = Group::new(body.sign(self.chain(), key), false)?;
        self.deliver_group(group, Trust::OneThirdOfStake).await
    }
}

fn require_acceptance(result: ItemResult) -> Result<ItemResult, ClientError> {
    match result {
        ItemResult::Rejected { reason } => Err(ClientError::Rejected(reason)),
        result => Ok(result),
    }
}

fn to_unknown_operation(error: ClientError, sequence: u64) -> ClientError {
    let instruction = format!(
        "the operation may be applied until another one uses sequence {sequence}. Repeat it only \
         with that sequence, or once `proofledger market log` shows another operation with it"
    );
    to_unknown_result(error, instruction)
}

fn to_unknown_result(error: ClientError, instruction: String) -> ClientError {
    let cause = match error {
        ClientError::Rejected(reason) => reason.to_string(),
        error => error.to_string(),
    };
    ClientError::UnknownResult { cause, instruction }
}
