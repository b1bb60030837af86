//! Applies the submissions that no commit up to the base has ordered.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_ledger::Ledger;
use proofledger_types::{
    AuthorityAction, Digest, Domain, MarketOperation, OrderedSubmission, SignedMessage,
    SubmissionBody, encode,
};

use crate::RestartError;
use crate::error::Result;

/// Returns the digest by which `--select-operation` names the operation in `body`.
pub fn hash_operation(body: &SubmissionBody) -> Digest {
    match body {
        SubmissionBody::Authority(operation) => operation.compute_digest(),
        _ => Digest::hash_value("proofledger/v5/unordered-operation", body),
    }
}

pub(crate) fn get_sequence(body: &SubmissionBody) -> Option<u64> {
    match *body {
        SubmissionBody::Market { sequence, .. } => Some(sequence),
        _ => None,
    }
}

/// Returns a short description of `body` for an error message.
pub(crate) fn describe_submission(body: &SubmissionBody) -> String {
    match (body, body.get_obligation(0)) {
        (_, Some(obligation)) => format!("the evidence for {obligation}"),
        (SubmissionBody::Acceptances { provider, .. }, _) => {
            format!("an acceptance by provider {provider}")
        }
        _ => serde_json::to_string(body).expect("a submission has a JSON form"),
    }
}

/// What [`apply_submissions`] has done.
#[derive(Default)]
pub(crate) struct AppliedSubmissions {
    /// The submissions that counted, and the authentic operations that lost their sequence to one.
    /// They alone give the same result.
    pub relevant: Vec<OrderedSubmission>,
    /// A description of each operation that was selected.
    pub selected_operations: Vec<String>,
    /// The number of proofs, responses, acceptances and providers' operations in the other submissions that counted.
    pub item_count: usize,
}

/// The operations of the market or of its authority, by sequence number and digest.
type Operations<'a> = BTreeMap<u64, BTreeMap<Digest, Vec<&'a OrderedSubmission>>>;

/// Applies the market operations by sequence, then the providers' operations by sequence, and then the
/// acceptances and the evidence in order.
///
/// A key rotation or an authority operation waits until nothing else applies, and then all that
/// repeats. So a rotation cannot invalidate what the replaced key had signed before it.
///
/// # Errors
/// If two operations of the market or its authority could use one sequence number, and `selected` names
/// neither. A commit that the exports cannot decide may have confirmed either, and only the market knows which.
pub(crate) fn apply_submissions(
    ledger: &mut Ledger,
    submissions: &[OrderedSubmission],
    selected: &[Digest],
) -> Result<AppliedSubmissions> {
    let (mut market, mut authority, mut others) =
        (Operations::new(), Operations::new(), Vec::new());
    for submission in submissions {
        let (operations, sequence) = match submission.body {
            SubmissionBody::Market { sequence, .. } => (&mut market, sequence),
            SubmissionBody::Authority(ref operation) => (&mut authority, operation.sequence),
            _ => {
                others.push(submission);
                continue;
            }
        };
        let rivals = operations.entry(sequence).or_default();
        rivals.entry(hash_operation(&submission.body)).or_default().push(submission);
    }
    others.sort_by_key(|submission| match &submission.body {
        SubmissionBody::Provider(operation) => (false, operation.sequence),
        _ => (true, 0),
    });
    let first_sequence = ledger.get_status().market_sequence;
    let mut replay = Replay {
        ledger,
        authority: &authority,
        unused_selections: selected.iter().copied().collect(),
        applied: Default::default(),
    };
    loop {
        let get_sequence = |replay: &Replay| replay.ledger.get_status().market_sequence;
        while replay.apply_next(&market, get_sequence(&replay), false)? {}
        for &submission in &others {
            if replay.ledger.apply_unordered(submission) {
                replay.applied.item_count += submission.body.count_items();
                replay.applied.relevant.push(submission.clone());
            }
        }
        let authority_sequence = replay.ledger.get_authority_status().next_sequence;
        if !(replay.apply_next(&market, get_sequence(&replay), true)?
            || replay.apply_next(&authority, authority_sequence, true)?)
        {
            break;
        }
    }
    // A rival can have a key that only a later rotation has added.
    let used = market.range(first_sequence..replay.ledger.get_status().market_sequence);
    let bodies = replay.applied.relevant.iter().map(|submission| &submission.body);
    let winners =
        BTreeSet::from_iter(bodies.filter(|body| get_sequence(body).is_some()).map(hash_operation));
    for (_, copies) in
        used.flat_map(|(_, rivals)| rivals).filter(|rival| !winners.contains(rival.0))
    {
        let copy = copies.iter().copied().find(|copy| replay.ledger.is_authentic(copy));
        replay.applied.relevant.extend(copy.cloned());
    }
    match replay.unused_selections.pop_first() {
        Some(digest) => Err(RestartError::UnknownOperation(digest)),
        None => Ok(replay.applied),
    }
}

struct Replay<'a> {
    ledger: &'a mut Ledger,
    authority: &'a Operations<'a>,
    unused_selections: BTreeSet<Digest>,
    applied: AppliedSubmissions,
}

impl Replay<'_> {
    /// Returns whether the next authority operation makes `submission` a valid market operation. The
    /// replaced key, which may be stolen, must not win their sequence number by default.
    fn is_signed_by_next_market_key(&self, submission: &OrderedSubmission) -> bool {
        let (body @ SubmissionBody::Market { .. }, Some(signature)) =
            (&submission.body, submission.signature)
        else {
            return false;
        };
        let rivals = self.authority.get(&self.ledger.get_authority_status().next_sequence);
        rivals.into_iter().flat_map(BTreeMap::values).flatten().any(|rotation| {
            let SubmissionBody::Authority(signed) = &rotation.body else { return false };
            let AuthorityAction::RotateMarketKey { public_key } = signed.operation else {
                return false;
            };
            let signed = SignedMessage { public_key, message: &encode(body), signature };
            self.ledger.is_applicable(rotation)
                && self.ledger.epoch().identity().verify_signature(Domain::Submission, &signed)
        })
    }

    /// Applies the one of `operations` that can use `sequence`, and returns whether there was one.
    fn apply_next(
        &mut self,
        operations: &Operations,
        sequence: u64,
        may_rotate: bool,
    ) -> Result<bool> {
        let Some(rivals) = operations.get(&sequence) else { return Ok(false) };
        // Copies of one operation can differ in their signatures.
        let select_copies = |is_selected: &dyn Fn(&OrderedSubmission) -> bool| {
            let copies = rivals.iter().filter_map(|(&digest, copies)| {
                Some((digest, copies.iter().copied().find(|copy| is_selected(copy))?))
            });
            BTreeMap::from_iter(copies)
        };
        let applicable = select_copies(&|copy| self.ledger.is_applicable(copy));
        if applicable.is_empty() {
            return Ok(false);
        }
        let mut candidates = select_copies(&|copy| self.is_signed_by_next_market_key(copy));
        candidates.extend(&applicable);
        let is_chosen =
            |digest: &&Digest| candidates.len() == 1 || self.unused_selections.contains(*digest);
        let digest = candidates.keys().find(is_chosen);
        let digest = digest.ok_or_else(|| report_conflict(sequence, &candidates))?;
        let Some(&submission) = applicable.get(digest) else { return Ok(false) };
        let body = &submission.body;
        if !may_rotate
            && matches!(
                body,
                SubmissionBody::Market { operation: MarketOperation::RotateKey(_), .. }
            )
        {
            return Ok(false);
        }
        self.ledger.apply_unordered(submission);
        if self.unused_selections.remove(digest) {
            self.applied.selected_operations.push(describe_submission(body));
        }
        self.applied.relevant.push(submission.clone());
        Ok(true)
    }
}

fn report_conflict(sequence: u64, rivals: &BTreeMap<Digest, &OrderedSubmission>) -> RestartError {
    let descriptions = (rivals.iter()).map(|(digest, submission)| {
        format!("  {digest} {}", describe_submission(&submission.body))
    });
    RestartError::ConflictingOperations { sequence, descriptions: descriptions.collect() }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proofledger_ledger::Executor;
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::*;

    use super::*;

    const SEED: TestnetSeed = TestnetSeed(1);
    const PROVIDER: ProviderId = ProviderId(0);

    struct Fixture {
        chain: Chain,
        registry: Arc<Registry>,
    }

    fn derive_key(owner: KeyOwner, key_index: KeyIndex) -> SigningKey {
        SEED.derive_key_seed(owner, key_index).to_signing_key()
    }

    fn build_deposit(amount: u64) -> SubmissionBody {
        let operation =
            MarketOperation::AddCollateral { provider: PROVIDER, amount: Amount(amount) };
        SubmissionBody::Market { sequence: 0, operation }
    }

    impl Fixture {
        fn new() -> Self {
            let registry = SEED.build_registry(1, 1, [PROVIDER]);
            let genesis = SEED.build_genesis(Parameters::default(), &[Stake(1)], &registry);
            Self { chain: Chain::new(genesis).unwrap(), registry: registry.into() }
        }

        fn sign_body(&self, body: SubmissionBody, key_index: KeyIndex) -> OrderedSubmission {
            let key = derive_key(body.get_key_owner().unwrap(), key_index);
            OrderedSubmission::new(body.sign(&self.chain, &key), key_index)
        }

        /// Returns the account of the provider, which the relevant submissions alone must give too.
        fn apply_all(
            &self,
            submissions: &[OrderedSubmission],
            selected: &[Digest],
        ) -> Result<api::ProviderAccount> {
            let apply_once = |submissions: &[OrderedSubmission]| -> Result<_> {
                let executor =
                    Executor::new(self.chain.genesis_epoch().clone(), self.registry.clone());
                let mut ledger = executor.ledger().write();
                let applied = apply_submissions(&mut ledger, submissions, selected)?;
                Ok((applied.relevant, ledger.get_provider(PROVIDER).unwrap()))
            };
            let (relevant, account) = apply_once(submissions)?;
            assert_eq!(relevant.len(), submissions.len());
            assert_eq!(apply_once(&relevant)?.1, account);
            Ok(account)
        }
    }

    #[test]
    fn rotation_invalidates_no_operation_before_or_after_it() {
        let (fixture, account) = (Fixture::new(), Account::Provider(PROVIDER));
        let [old_key, new_key] = [0, 1].map(|index| derive_key(KeyOwner::Account(account), index));
        let rotation = KeyRotation::sign(fixture.chain.identity(), account, 1, &old_key, &new_key);
        let operation = MarketOperation::RotateKey(Box::new(rotation));
        let sign_request = |key_index: KeyIndex| {
            let operation = ProviderAction::RequestWithdrawal { amount: Amount(5) };
            let sequence = key_index.into();
            let signed =
                ProviderOperation { provider: PROVIDER, sequence, expiry_period: 0, operation };
            fixture.sign_body(SubmissionBody::Provider(signed), key_index)
        };
        let rotation = fixture.sign_body(SubmissionBody::Market { sequence: 0, operation }, 0);
        let account =
            fixture.apply_all(&[sign_request(1), rotation, sign_request(0)], &[]).unwrap();
        assert_eq!((account.next_sequence, account.public_key), (2, new_key.public_key()));
    }

    #[test]
    fn replaced_market_key_wins_no_sequence_without_a_selection() {
        let fixture = Fixture::new();
        let keys = [0, 1].map(|index| derive_key(KeyOwner::Market, index));
        let operation = AuthorityAction::RotateMarketKey { public_key: keys[1].public_key() };
        let mut rotation =
            AuthorityOperation { sequence: 0, expiry_period: 0, operation, signatures: Vec::new() };
        keys.iter().for_each(|key| rotation.add_signature(fixture.chain.identity(), key));
        let submissions = [
            fixture.sign_body(build_deposit(7), 0),
            OrderedSubmission::new(rotation.into(), 0),
            fixture.sign_body(build_deposit(9), 1),
        ];
        let result = fixture.apply_all(&submissions, &[]);
        assert!(matches!(result, Err(RestartError::ConflictingOperations { sequence: 0, .. })));
        for amount in [7, 9] {
            let account =
                fixture.apply_all(&submissions, &[hash_operation(&build_deposit(amount))]);
            assert_eq!(account.unwrap().pending_deposit, Amount(amount));
        }
    }
}
