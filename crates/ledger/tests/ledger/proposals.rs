//! Proposals of another committee or other parameters, and when they end the epoch.

use proofledger_ledger::{ItemCheck, PayloadHeader};
use proofledger_types::api::{ItemResult, ProposalWait, Rejection};
use proofledger_types::*;

use crate::harness::*;

const APPLIED: ItemCheck = ItemCheck::Decided(ItemResult::Applied);
const CANDIDATE: ValidatorId = ValidatorId(4);
const EVERYONE: &[usize] = &[0, 1, 2, 3];

fn reject(reason: Rejection) -> ItemCheck {
    ItemCheck::Decided(ItemResult::Rejected { reason })
}

fn derive_keys(id: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(id)))
}

fn build_member(id: u16) -> Member {
    Member {
        id: ValidatorId(id),
        entry: derive_keys(id).build_entry(format!("validator-{id}"), Stake(1)),
    }
}

/// Returns the keys of the market and of `validators`.
fn list_keys(validators: &[u16]) -> Vec<SigningKey> {
    let keys = validators.iter().map(|&id| derive_keys(id).signing_key);
    keys.chain([SEED.derive_market_seed().to_signing_key()]).collect()
}

impl Harness {
    /// Starts four equal validators, whose periods have 100 rounds.
    fn start_proposal_test(registry: Registry) -> Self {
        Self::start_proposal_test_with(build_parameters(), registry)
    }

    fn start_proposal_test_with(parameters: Parameters, registry: Registry) -> Self {
        let parameters = Parameters {
            period_rounds: 100,
            response_window_rounds: 50,
            exit_notice_periods: Some(1),
            unbonding_periods: Some(2),
            heartbeat_sample_size: Some(0),
            ..parameters
        };
        let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &registry);
        let mut harness = Self::from_genesis(Chain::new(genesis).unwrap().into(), registry.into());
        harness.announce_first_period();
        harness
    }

    fn get_committee_digest(&self) -> Digest {
        self.read_ledger().epoch().epoch_identity().committee_digest
    }

    fn build_committee_action(&self, validators: Vec<Member>) -> AuthorityAction {
        let committee_digest = self.get_committee_digest();
        AuthorityAction::ProposeCommittee(CommitteeProposal { committee_digest, validators })
    }

    fn propose_committee(&mut self, validators: Vec<Member>) -> ItemCheck {
        self.commit_authority(self.build_committee_action(validators), &list_keys(&[1, 2, 3]))
    }

    fn propose_slash_amount(&mut self, amount: Amount) -> ItemCheck {
        let committee_digest = self.get_committee_digest();
        let proposal = ParameterProposal {
            committee_digest,
            slash_amount: Some(amount),
            ..Default::default()
        };
        self.commit_authority(AuthorityAction::ProposeParameters(proposal), &list_keys(&[1, 2, 3]))
    }

    /// Commits blocks of the first `running_count` validators. Those of `reporters` list the candidate.
    fn commit_reports(
        &mut self,
        round: Round,
        running_count: usize,
        reporters: &[usize],
    ) -> Option<EpochDescriptor> {
        let build_payload = |author| {
            let ready_candidates = Vec::from_iter(reporters.contains(&author).then_some(CANDIDATE));
            self.encode_header(&PayloadHeader { ready_candidates, ..PayloadHeader::default() })
        };
        let payloads = Vec::from_iter((0..running_count).map(build_payload));
        // The harness would add a block of the last validator.
        self.is_revealing = false;
        let next_epoch = self.commit_payloads(round, &payloads).next_epoch;
        self.is_revealing = true;
        next_epoch
    }

    /// Closes the open period with such a commit, and announces the next unless the epoch ends.
    fn close_with_reports(
        &mut self,
        running_count: usize,
        reporters: &[usize],
    ) -> Option<EpochDescriptor> {
        let round = self.get_status().deadline_round;
        self.certify_each_round(round - 25);
        let next_epoch = self.commit_reports(round, running_count, reporters);
        assert!(self.get_status().deadline_round > round, "the period has not closed");
        if next_epoch.is_none() {
            self.commit_certificate(round + 1, self.get_status().checkpoint_index);
        }
        next_epoch
    }

    fn find_proposal_wait(&self) -> Option<ProposalWait> {
        self.read_ledger().get_proposal_status().committee.unwrap().wait
    }
}

fn list_ids(descriptor: &EpochDescriptor) -> Vec<u16> {
    descriptor.validators.iter().map(|member| member.id.0).collect()
}

#[test]
fn proposal_needs_the_authority_and_a_quorum_of_the_current_committee() {
    let mut harness = Harness::start_proposal_test(build_registry());
    let validators = [0, 1, 2, 3, 4].map(build_member).to_vec();
    let action = harness.build_committee_action(validators.clone());
    let outdated = CommitteeProposal { committee_digest: Digest::default(), validators };
    for (action, keys) in [
        (action.clone(), list_keys(&[0, 1])),
        (action.clone(), list_keys(&[0, 1, 1, 4])),
        (action.clone(), list_keys(&[0, 1, 2, 3])[..4].to_vec()),
    ] {
        assert_eq!(harness.commit_authority(action, &keys), reject(Rejection::MissingApproval));
        assert_eq!(harness.read_ledger().get_proposal_status().committee, None);
    }
    let other = AuthorityAction::ProposeCommittee(outdated);
    let result = harness.commit_authority(other, &list_keys(&[0, 1, 2, 3]));
    assert_eq!(result, reject(Rejection::UnknownKey));
    assert_eq!(harness.read_ledger().get_proposal_status().committee, None);
    assert_eq!(harness.commit_authority(action, &list_keys(&[0, 1, 2])), APPLIED);

    let cancel = AuthorityAction::CancelProposal { kind: ProposalKind::Committee };
    assert_eq!(harness.commit_authority(cancel.clone(), &list_keys(&[])), APPLIED);
    assert_eq!(
        harness.commit_authority(cancel, &list_keys(&[])),
        reject(Rejection::NoPendingProposal)
    );
    assert!((0..3).all(|_| harness.close_with_reports(4, EVERYONE).is_none()));
}

#[test]
fn invalid_proposal_never_reaches_a_descriptor() {
    let mut harness = Harness::start_proposal_test(build_registry());
    let edits: [fn(&mut Vec<Member>); 12] = [
        |members| members.clear(),
        |members| _ = members.pop(),
        |members| _ = members.drain(..2),
        |members| members[4].entry.stake = Stake(0),
        |members| members[4].id = ValidatorId(3),
        |members| members[4].id = ValidatorId(5),
        |members| members[4].entry.name = "a".repeat(MAX_NAME_BYTES + 1),
        |members| members[4].entry.public_key = PublicKey([0; 32]),
        |members| members[4].entry.transport_public_key = members[1].entry.public_key,
        |members| {
            members[4].entry.bls_proof_of_possession = members[0].entry.bls_proof_of_possession
        },
        |members| members[0].entry = build_member(9).entry,
        |members| {
            let leaving = members.remove(0);
            members[3].entry = leaving.entry;
        },
    ];
    let mut real = harness.chain.genesis().clone();
    real.parameters.signatures = SignatureMode::Real;
    let real = Chain::new(real).unwrap();
    for (index, edit) in edits.into_iter().enumerate() {
        let mut validators = [0, 1, 2, 3, 4].map(build_member).to_vec();
        edit(&mut validators);
        let proposal = CommitteeProposal {
            committee_digest: Digest::default(),
            validators: validators.clone(),
        };
        assert!(proposal.validate(real.genesis_epoch(), &[]).is_err(), "edit {index}");
        if index != 9 || harness.chain.identity().signature_mode() == SignatureMode::Real {
            assert_eq!(
                harness.propose_committee(validators),
                reject(Rejection::InvalidProposal),
                "edit {index}"
            );
        }
    }
    let current = harness.read_ledger().epoch().parameters().slash_amount;
    for amount in [Amount(0), current, Amount(2 * current.0 + 1)] {
        assert_eq!(harness.propose_slash_amount(amount), reject(Rejection::InvalidProposal));
    }
    assert!((0..4).all(|_| harness.close_with_reports(4, EVERYONE).is_none()));
}

#[test]
fn former_member_never_returns() {
    let mut harness = Harness::start_proposal_test(build_registry());
    assert_eq!(harness.propose_committee([4, 3, 1, 2].map(build_member).to_vec()), APPLIED);
    assert_eq!(harness.close_with_reports(4, EVERYONE), None);
    assert_eq!(list_ids(&harness.close_with_reports(4, EVERYONE).unwrap()), [4, 3, 1, 2]);
    harness.start_next_epoch();
    harness.is_revealing = false;
    assert_eq!(harness.read_ledger().get_proposal_status().committee, None);
    for (added, expected) in [
        (build_member(0), reject(Rejection::InvalidProposal)),
        (Member { id: ValidatorId(5), ..build_member(0) }, reject(Rejection::InvalidProposal)),
        (Member { id: ValidatorId(0), ..build_member(5) }, reject(Rejection::InvalidProposal)),
        (build_member(5), APPLIED),
    ] {
        let members = [4, 3, 1, 2].map(build_member).into_iter().chain([added]);
        assert_eq!(harness.propose_committee(members.collect()), expected);
    }
}

#[test]
fn absent_candidate_delays_only_its_proposal() {
    let mut harness = Harness::start_proposal_test(build_registry());
    let amount = Amount(harness.read_ledger().epoch().parameters().slash_amount.0 + 1);
    assert_eq!(harness.propose_committee([0, 1, 2, 3, 4].map(build_member).to_vec()), APPLIED);
    assert_eq!(harness.propose_slash_amount(amount), APPLIED);
    assert_eq!(harness.close_with_reports(4, EVERYONE), None, "it is not due");
    // A due proposal bounds the epoch although it is not ready, because it could become so in any commit.
    assert_eq!(harness.read_ledger().get_earliest_epoch_end(), harness.get_status().deadline_round);
    assert_eq!(harness.close_with_reports(4, &[0]), None, "one validator may be Byzantine");
    assert_eq!(
        harness.find_proposal_wait(),
        Some(ProposalWait::Candidate { validator: CANDIDATE })
    );

    let next = harness.close_with_reports(4, &[]).unwrap();
    assert_eq!((list_ids(&next), next.parameters.slash_amount), (vec![0, 1, 2, 3], amount));
    harness.start_next_epoch();
    assert_eq!(list_ids(&harness.close_with_reports(4, &[0, 1]).unwrap()), [0, 1, 2, 3, 4]);
}

#[test]
fn committee_without_a_running_quorum_does_not_start() {
    let mut harness = Harness::start_proposal_test(build_registry());
    let mut validators = [0, 1, 2, 3].map(build_member).to_vec();
    validators[2].entry.stake = Stake(2);
    assert_eq!(harness.propose_committee(validators), APPLIED);
    assert_eq!(harness.close_with_reports(4, &[]), None);
    // The harness has committed only blocks of validators 0 and 3 for 25 rounds.
    assert_eq!(harness.close_with_reports(2, &[]), None);
    assert!(matches!(harness.find_proposal_wait(), Some(ProposalWait::Quorum { .. })));
    assert!(harness.close_with_reports(3, &[]).is_some());
}

#[test]
fn opening_that_raises_the_slash_amount_releases_what_the_new_one_does_not_cover() {
    let (mut registry, amount) = (build_registry(), build_parameters().slash_amount);
    registry.providers.iter_mut().for_each(|provider| provider.collateral = Amount(u64::MAX / 64));
    let owed_count =
        registry.slots.iter().filter(|slot| slot.provider == ProviderId(0)).count() as u64;
    // The three periods that close without a proof cost the first term.
    registry.providers[0].collateral =
        Amount(3 * owed_count * amount.0 + 2 * amount.0 * (owed_count - 1));
    let mut harness = Harness::start_proposal_test(registry);
    assert_eq!(harness.propose_slash_amount(Amount(2 * amount.0)), APPLIED);
    let count_owed =
        |harness: &Harness| harness.read_ledger().get_provider(ProviderId(0)).unwrap().owed_count;
    for _ in 0..2 {
        assert_eq!(harness.close_with_reports(4, &[]), None);
        assert_eq!(u64::from(count_owed(&harness)), owed_count);
    }
    assert!(harness.close_with_reports(4, &[]).is_some());
    assert!(u64::from(count_owed(&harness)) < owed_count);
}

#[test]
fn open_challenge_gets_a_whole_window_from_the_next_committee() {
    let mut harness = Harness::start_proposal_test(build_registry());
    assert_eq!(harness.propose_committee([3, 2, 1, 0].map(build_member).to_vec()), APPLIED);
    assert_eq!(harness.close_with_reports(4, &[]), None);
    let close_round = harness.get_status().deadline_round;
    harness.certify_each_round(close_round - 41);
    harness.file_challenges(close_round - 40, &[build_challenge(0, 1, close_round - 34)]);
    harness.certify_each_round(close_round - 1);
    let get_deadline = |harness: &Harness| {
        harness.read_ledger().get_challenge(ChallengeId(0)).unwrap().deadline_round
    };
    assert!(get_deadline(&harness).is_some_and(|round| round < close_round + 50));
    assert!(harness.commit_reports(close_round, 4, &[]).is_some());
    harness.start_next_epoch();
    harness.commit_reports(close_round + 1, 4, &[]);
    assert!(get_deadline(&harness).is_some_and(|round| round > close_round + 50));
}

/// The window of 50 rounds was rounded up to 59, and has not shrunk in the pause.
#[test]
fn committee_change_in_a_pause_moves_no_deadline_earlier() {
    let mut harness = Harness::start_proposal_test(build_registry());
    assert_eq!(harness.propose_committee([3, 2, 1, 0].map(build_member).to_vec()), APPLIED);
    assert_eq!(harness.close_with_reports(4, &[]), None);
    let close_round = harness.get_status().deadline_round;
    harness.commit_in_next_round(&[harness.build_proofs(&[0, 2]), harness.build_proofs(&[1])]);
    harness.certify_each_round(close_round - 41);
    harness.file_challenges(close_round - 40, &[build_challenge(0, 1, close_round - 34)]);
    let get_deadline = |harness: &Harness| {
        harness.read_ledger().get_challenge(ChallengeId(0)).unwrap().deadline_round
    };
    harness.streams.is_saturated = true;
    harness.certify_each_round(close_round - 1);
    let published_round = get_deadline(&harness).unwrap();
    assert!(published_round > close_round + 55, "{published_round} is within a whole window");
    assert!(harness.commit_reports(close_round + 8, 4, &[]).is_some());
    harness.start_next_epoch();
    harness.commit_reports(close_round + 9, 4, &[]);
    assert!(get_deadline(&harness).unwrap() >= published_round + 9);
}

#[test]
fn proposal_enables_extents_after_the_notice_and_no_earlier_rejection_contradicts_it() {
    let parameters = Parameters { provider_extent_limit: Some(0), ..build_parameters() };
    let mut harness = Harness::start_proposal_test_with(
        parameters.with_scheme(ProofScheme::Compact),
        build_registry(),
    );
    let (customer, slot) = (CustomerId(0), SlotId(0));
    let operations = harness.build_operations(&[
        MarketOperation::SetSlotCustomer { customer: Some(customer), slots: vec![slot] },
        MarketOperation::SetQuota { customer, challenge_quota: 1, extent_quota: 1 },
    ]);
    harness.commit_bodies(Round(12), &operations);
    let committee_digest = harness.get_committee_digest();
    for (limit, expected) in
        [(4097, ItemCheck::from_rejection(Rejection::InvalidProposal)), (5, APPLIED)]
    {
        let proposal = ParameterProposal {
            committee_digest,
            provider_extent_limit: Some(limit),
            ..Default::default()
        };
        let action = AuthorityAction::ProposeParameters(proposal);
        assert_eq!(harness.commit_authority(action, &list_keys(&[1, 2, 3])), expected);
    }
    let build_body = |harness: &Harness| {
        let expiry_round = harness.get_status().commit_round + 20;
        SubmissionBody::ExtentChallenge { customer, slot, extent_index: 0, nonce: 0, expiry_round }
    };
    for _ in 0..2 {
        assert_eq!(harness.close_with_reports(4, &[]), None);
        harness.assert_rejected(&build_body(&harness), Rejection::ExtentsDisabled);
    }
    assert!(harness.close_with_reports(4, &[]).is_some());
    harness.assert_rejected(&build_body(&harness), Rejection::NotReady);
    harness.start_next_epoch();
    assert!(harness.check_item(&build_body(&harness)).is_admissible());
}
