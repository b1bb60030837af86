//! Key rotations and the market's authority.

use proofledger_ledger::ItemCheck;
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::*;

use crate::harness::*;

pub const PROVIDER: Account = Account::Provider(ProviderId(0));
pub const CUSTOMER: Account = Account::Customer(CustomerId(0));
pub const APPLIED: ItemCheck = ItemCheck::Decided(ItemResult::Applied);

pub fn derive_key(owner: KeyOwner, key_index: KeyIndex) -> SigningKey {
    SEED.derive_key_seed(owner, key_index).to_signing_key()
}

pub fn derive_offline_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[index; 32])
}

pub fn build_authority(threshold: u8, key_indexes: &[u8]) -> AuthorityAction {
    let public_keys = key_indexes.iter().map(|&index| derive_offline_key(index).public_key());
    AuthorityAction::SetAuthority(Authority { threshold, public_keys: public_keys.collect() })
}

fn build_market_rotation(key_index: KeyIndex) -> AuthorityAction {
    let public_key = derive_key(KeyOwner::Market, key_index).public_key();
    AuthorityAction::RotateMarketKey { public_key }
}

impl Harness {
    /// Returns the rotation from the key before `key_index` to the one at it.
    pub fn build_rotation(&self, account: Account, key_index: KeyIndex) -> MarketOperation {
        let [current_key, new_key] =
            [key_index - 1, key_index].map(|index| derive_key(KeyOwner::Account(account), index));
        let rotation =
            KeyRotation::sign(self.chain.identity(), account, key_index, &current_key, &new_key);
        MarketOperation::RotateKey(Box::new(rotation))
    }

    /// Returns the next authority operation, which expires with the open period.
    pub fn build_authority_operation(
        &self,
        operation: AuthorityAction,
        keys: &[SigningKey],
    ) -> SubmissionBody {
        let sequence = self.read_ledger().get_authority_status().next_sequence;
        let expiry_period = self.get_status().period;
        let mut signed =
            AuthorityOperation { sequence, expiry_period, operation, signatures: Vec::new() };
        let digest = signed.compute_digest();
        signed.signatures =
            keys.iter().map(|key| self.chain.identity().sign_approval(key, &digest)).collect();
        Submission::from(signed).body
    }

    /// Commits each of `bodies` under the given key of its signer.
    fn commit_signed(&mut self, bodies: &[(&SubmissionBody, KeyIndex)]) {
        let payload = self.sign_payload(None, bodies.iter().copied());
        let output = self.commit_payloads(self.get_status().commit_round + 1, &[payload]);
        assert!(output.ignored_blocks.is_empty());
    }

    pub fn commit_authority(&mut self, action: AuthorityAction, keys: &[SigningKey]) -> ItemCheck {
        let body = self.build_authority_operation(action, keys);
        self.commit_in_next_round(std::slice::from_ref(&body));
        self.check_item(&body)
    }

    fn get_authority_sequence(&self) -> u64 {
        self.read_ledger().get_authority_status().next_sequence
    }

    /// Starts with an authority of offline keys 1 to 3, of which 2 must sign.
    fn start_with_authority() -> Self {
        let mut harness = Self::start_announced();
        let mut keys = [1, 2, 3].map(derive_offline_key).to_vec();
        keys.push(derive_key(KeyOwner::Market, 0));
        assert_eq!(harness.commit_authority(build_authority(2, &[1, 2, 3]), &keys), APPLIED);
        harness
    }
}

pub fn reject(reason: Rejection) -> ItemCheck {
    ItemCheck::Decided(ItemResult::Rejected { reason })
}

#[test]
fn evidence_counts_under_every_key_of_its_provider() {
    let mut harness = Harness::start_announced();
    let rotations = [1, 2].map(|key_index| harness.build_rotation(PROVIDER, key_index));
    harness.commit_in_next_round(&harness.build_operations(&rotations));
    let account = harness.read_ledger().get_provider(ProviderId(0)).unwrap();
    let public_key = derive_key(KeyOwner::Account(PROVIDER), 2).public_key();
    assert_eq!(account.public_key, public_key);
    let expected = ListedKey { public_key, key_index: 2, activated_round: Round(12) };
    assert_eq!(account.lifecycle.rotated_key, Some(expected));

    harness.commit_signed(&[(&harness.build_proofs(&[0]), 0), (&harness.build_proofs(&[2]), 1)]);
    assert_eq!(harness.get_status().proved_count, 2);
}

#[test]
fn replaced_key_cannot_challenge_or_accept_even_in_the_commit_of_the_rotation() {
    let mut harness = Harness::start_announced();
    let offer = MarketOperation::MoveSlot { slot: SlotId(1), provider: ProviderId(0) };
    harness.commit_in_next_round(&harness.build_operations(&[offer]));
    let (challenge, acceptance) = (build_challenge(0, 0, Round(40)), harness.build_acceptance(1));
    let rotations = [PROVIDER, CUSTOMER].map(|account| harness.build_rotation(account, 1));
    let rotations = harness.build_operations(&rotations);
    let count_effects = |harness: &Harness| {
        let is_accepted = harness.read_ledger().get_offer(SlotId(1)).unwrap().is_accepted;
        harness.get_status().challenge_count + u64::from(is_accepted)
    };

    harness
        .commit_in_next_round(&[&rotations[..], &[challenge.clone(), acceptance.clone()]].concat());
    harness.commit_signed(&[(&challenge, 0), (&acceptance, 0)]);
    assert_eq!(count_effects(&harness), 0);
    assert_eq!(harness.read_ledger().get_customer(CustomerId(0)).unwrap().filed_count, 0);
    harness.commit_signed(&[(&challenge, 1), (&acceptance, 1)]);
    assert_eq!(count_effects(&harness), 2);
}

#[test]
fn unauthorized_copy_does_not_block_the_authorized_submission() {
    let mut harness = Harness::start_with_authority();
    let keys = [derive_offline_key(1), derive_offline_key(3), derive_key(KeyOwner::Market, 1)];
    // A copy without the new key's signature, or below the threshold, precedes the operation.
    let copies = [&keys[..2], &keys[1..], &keys[..]]
        .map(|keys| harness.build_authority_operation(build_market_rotation(1), keys));
    harness.assert_rejected(&copies[0], Rejection::MissingApproval);
    harness.assert_rejected(&copies[1], Rejection::MissingApproval);
    harness.commit_in_next_round(&copies);
    assert_eq!((harness.check_item(&copies[2]), harness.get_authority_sequence()), (APPLIED, 2));

    let deposit = |amount| MarketOperation::AddCollateral { provider: ProviderId(0), amount };
    let [forged, genuine] =
        [1000, 1].map(|amount| harness.build_operations(&[deposit(Amount(amount))]).remove(0));
    harness.commit_signed(&[(&forged, 0), (&genuine, 0), (&genuine, 1)]);
    assert_eq!(harness.check_item(&genuine), APPLIED);
    assert_eq!(harness.read_ledger().get_provider(ProviderId(0)).unwrap().pending_deposit, 1);
}

#[test]
fn market_alone_cannot_rotate_a_provider_key() {
    let mut harness = Harness::start_announced();
    let (market_key, new_key) = (derive_key(KeyOwner::Market, 0), derive_offline_key(1));
    let rotation = KeyRotation::sign(harness.chain.identity(), PROVIDER, 1, &market_key, &new_key);
    let build_body = |harness: &Harness, rotation| {
        harness.build_operations(&[MarketOperation::RotateKey(Box::new(rotation))])
    };
    let bodies = build_body(&harness, rotation.clone());
    harness.assert_rejected(&bodies[0], Rejection::MissingApproval);
    harness.commit_in_next_round(&bodies);

    // Naming the provider's key makes the signature invalid, so no validator admits it.
    let public_key = derive_key(KeyOwner::Account(PROVIDER), 0).public_key();
    let forged = KeyRotation { approval: Approval { public_key, ..rotation.approval }, ..rotation };
    let payload = harness.build_payload(None, &build_body(&harness, forged));
    assert_eq!(harness.commit_payloads(Round(13), &[payload]).ignored_blocks.len(), 1);
    assert_eq!(harness.read_ledger().get_provider(ProviderId(0)).unwrap().public_key, public_key);
    assert_eq!(harness.get_status().market_sequence, 0);
}

#[test]
fn invalid_rotations_name_their_cause() {
    let mut harness = Harness::start_announced();
    harness.commit_in_next_round(&harness.build_operations(&[harness.build_rotation(PROVIDER, 1)]));
    let owner = KeyOwner::Account(PROVIDER);
    let other_key = derive_key(KeyOwner::Account(Account::Provider(ProviderId(1))), 0);
    let (replaced, current, new) =
        (derive_key(owner, 0), derive_key(owner, 1), derive_key(owner, 2));
    for (account, key_index, keys, reason) in [
        (Account::Provider(ProviderId(2)), 1, [&current, &new], Rejection::UnknownProvider),
        (Account::Customer(CustomerId(1)), 1, [&current, &new], Rejection::UnknownCustomer),
        (PROVIDER, 1, [&current, &new], Rejection::UnexpectedIdentifier),
        (PROVIDER, 3, [&current, &new], Rejection::UnexpectedIdentifier),
        (PROVIDER, 2, [&replaced, &new], Rejection::MissingApproval),
        (PROVIDER, 2, [&current, &replaced], Rejection::DuplicateKey),
        (PROVIDER, 2, [&current, &other_key], Rejection::DuplicateKey),
    ] {
        let identity = harness.chain.identity();
        let rotation = KeyRotation::sign(identity, account, key_index, keys[0], keys[1]);
        let bodies = harness.build_operations(&[MarketOperation::RotateKey(Box::new(rotation))]);
        harness.assert_rejected(&bodies[0], reason);
    }
    let record = ProviderRecord { public_key: current.public_key(), collateral: Amount(1) };
    let registration = MarketOperation::RegisterProvider { provider: ProviderId(2), record };
    harness.assert_rejected(&harness.build_operations(&[registration])[0], Rejection::DuplicateKey);
}

#[test]
fn account_has_at_most_256_keys() {
    let mut harness = Harness::start_announced();
    let rotations = Vec::from_iter((1..=255).map(|index| harness.build_rotation(CUSTOMER, index)));
    harness.commit_in_next_round(&harness.build_operations(&rotations));
    let last_key = derive_key(KeyOwner::Account(CUSTOMER), 255);
    let identity = harness.chain.identity();
    let rotation = KeyRotation::sign(identity, CUSTOMER, 0, &last_key, &derive_offline_key(1));
    let bodies = harness.build_operations(&[MarketOperation::RotateKey(Box::new(rotation))]);
    harness.commit_in_next_round(&bodies);
    harness.assert_rejected(&bodies[0], Rejection::LimitExceeded);
    assert_eq!(harness.file_challenges(Round(20), &[build_challenge(0, 0, Round(40))]), 1);
}

#[test]
fn repeated_signer_does_not_reach_the_threshold() {
    let mut harness = Harness::start_with_authority();
    let action = || build_authority(1, &[1]);
    for keys in [[1, 1], [1, 4]].map(|indexes| indexes.map(derive_offline_key)) {
        assert_eq!(harness.commit_authority(action(), &keys), reject(Rejection::MissingApproval));
    }
    let with_market_key = [derive_offline_key(1), derive_key(KeyOwner::Market, 0)];
    let result = harness.commit_authority(action(), &with_market_key);
    assert_eq!((result, harness.get_authority_sequence()), (reject(Rejection::MissingApproval), 1));
    assert_eq!(harness.commit_authority(action(), &[1, 2].map(derive_offline_key)), APPLIED);
}

#[test]
fn new_authority_key_must_sign() {
    let mut harness = Harness::start_with_authority();
    let result =
        harness.commit_authority(build_authority(1, &[3, 4]), &[1, 2].map(derive_offline_key));
    assert_eq!(result, reject(Rejection::MissingApproval));
    let keys = [1, 2, 4].map(derive_offline_key);
    let result = harness.commit_authority(build_authority(1, &[4, 5]), &keys);
    assert_eq!(result, reject(Rejection::MissingApproval));
    assert_eq!(harness.commit_authority(build_authority(1, &[3, 4]), &keys), APPLIED);
}

#[test]
fn invalid_action_uses_its_sequence_and_changes_nothing_else() {
    let mut harness = Harness::start_with_authority();
    let before = harness.read_ledger().get_authority_status();
    let all_keys = Vec::from_iter((1..=3).map(derive_offline_key));
    let keys = [all_keys, vec![derive_key(KeyOwner::Market, 0)]].concat();
    let totals = vec![WithdrawnTotal { provider: ProviderId(2), withdrawn_total: Amount(1) }];
    let offline_key = derive_offline_key(1).public_key();
    for (action, reason) in [
        (build_authority(0, &[1]), Rejection::InvalidAuthority),
        (build_authority(2, &[1]), Rejection::InvalidAuthority),
        (build_authority(2, &[1, 1]), Rejection::InvalidAuthority),
        (build_authority(1, &[]), Rejection::InvalidAuthority),
        (build_market_rotation(0), Rejection::DuplicateKey),
        (AuthorityAction::RotateMarketKey { public_key: offline_key }, Rejection::DuplicateKey),
        (AuthorityAction::SetWithdrawnTotal { totals }, Rejection::UnknownProvider),
    ] {
        assert_eq!(harness.commit_authority(action, &keys), reject(reason));
    }
    let expected = api::AuthorityStatus { next_sequence: 8, ..before };
    assert_eq!(harness.read_ledger().get_authority_status(), expected);
}

#[test]
fn authority_operation_counts_once_and_only_until_it_expires() {
    let mut harness = Harness::start_with_authority();
    let keys = [1, 2].map(derive_offline_key);
    let [first, rival] = [[1, 2], [2, 3]]
        .map(|indexes| harness.build_authority_operation(build_authority(2, &indexes), &keys));
    harness.commit_in_next_round(&[first.clone(), rival.clone(), first.clone()]);
    assert_eq!((harness.check_item(&first), harness.get_authority_sequence()), (APPLIED, 2));
    harness.assert_rejected(&rival, Rejection::SequenceUsed);

    let delayed = harness.build_authority_operation(build_authority(1, &[1]), &keys);
    harness.settle_period(&[]);
    harness.commit_in_next_round(std::slice::from_ref(&delayed));
    harness.assert_rejected(&delayed, Rejection::TooLate);
}

#[test]
fn rotated_market_key_loses_its_position_in_the_authority() {
    let mut harness = Harness::start_announced();
    let keys = [0, 1].map(|key_index| derive_key(KeyOwner::Market, key_index));
    assert_eq!(harness.commit_authority(build_market_rotation(1), &keys), APPLIED);
    let takeover = [keys[0].clone(), derive_offline_key(1)];
    let result = harness.commit_authority(build_authority(1, &[1]), &takeover);
    assert_eq!(result, reject(Rejection::MissingApproval));
    let authority = harness.read_ledger().get_authority_status().authority;
    assert_eq!(authority.public_keys, [keys[1].public_key()]);
}

#[test]
fn forged_authority_signature_or_unknown_key_index_voids_its_fragment() {
    let mut harness = Harness::start_announced();
    let keys = [derive_key(KeyOwner::Market, 0), derive_offline_key(1)];
    let mut body = harness.build_authority_operation(build_authority(1, &[1]), &keys);
    let SubmissionBody::Authority(operation) = &mut body else { unreachable!() };
    operation.signatures[0].signature = operation.signatures[1].signature;
    let payload = harness.build_payload(None, &[body]);
    assert_eq!(harness.commit_payloads(Round(12), &[payload]).ignored_blocks.len(), 1);
    assert_eq!(harness.get_authority_sequence(), 0);

    let result = harness.read_ledger().find_required_key(&harness.build_proofs(&[0]), Some(1));
    assert_eq!(result, Err(Rejection::UnknownSigner));
}

#[test]
fn earlier_versions_ignore_the_new_submissions_also_in_a_replay() {
    for (version, known_ignored_blocks) in
        [(2, None), (4, None), (2, Some(&[][..])), (4, Some(&[]))]
    {
        let mut harness = Harness::with_version(version);
        let keys = [derive_key(KeyOwner::Market, 0), derive_offline_key(1)];
        let operation = ProviderAction::RequestWithdrawal { amount: Amount(1) };
        let payloads = [
            harness.build_authority_operation(build_authority(1, &[1]), &keys),
            harness.build_operations(&[harness.build_rotation(PROVIDER, 1)]).remove(0),
            SubmissionBody::Provider(ProviderOperation {
                provider: ProviderId(0),
                sequence: 0,
                expiry_period: 9,
                operation,
            }),
        ]
        .map(|body| harness.build_payload(None, &[body]));
        let output = harness.execute_commit(Round(1), &payloads, known_ignored_blocks).unwrap();
        assert_eq!(output.ignored_blocks.len(), 3, "version {version}");
    }
}
