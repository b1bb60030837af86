//! Operations with an oversized list or text.

use proofledger_types::*;

use crate::harness::*;
use crate::keys::derive_key;

/// Returns oversized operations that are also invalid in a way that uses a sequence number.
fn build_oversized_bodies(harness: &Harness) -> Vec<SubmissionBody> {
    let (provider, key) = (ProviderId(0), derive_key(KeyOwner::Market, 0));
    let refund = MarketOperation::RefundSlash {
        slash_sequence: 0,
        provider,
        amount: Amount::MAX,
        reason: "x".repeat(MAX_REASON_BYTES + 1),
    };
    let total = WithdrawnTotal { provider, withdrawn_total: Amount(1) };
    let public_keys = vec![key.public_key(); MAX_AUTHORITY_KEYS + 1];
    let epoch = harness.chain.genesis_epoch();
    let actions = [
        AuthorityAction::SetWithdrawnTotal { totals: vec![total; MAX_WITHDRAWN_TOTALS + 1] },
        AuthorityAction::SetAuthority(Authority { threshold: 1, public_keys }),
        AuthorityAction::ProposeCommittee(CommitteeProposal {
            committee_digest: epoch.epoch_identity().committee_digest,
            validators: vec![epoch.members()[0].clone(); MAX_VALIDATORS + 1],
        }),
    ];
    let validator = ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(0)));
    let keys = [key, validator.signing_key];
    let mut bodies = harness.build_operations(&[refund]);
    bodies.extend(actions.map(|action| harness.build_authority_operation(action, &keys)));
    bodies
}

#[test]
fn oversized_operation_is_admitted_in_no_version() {
    for version in MIN_LIVE_PROTOCOL_VERSION..=LATEST_PROTOCOL_VERSION {
        let harness = Harness::with_version(version);
        for body in build_oversized_bodies(&harness) {
            harness.assert_rejected(&body, Rejection::InvalidLength);
        }
    }
}

/// A faulty validator can order what it must not admit. The rules of version 5 are frozen.
#[test]
fn ordered_oversized_operation_leaves_no_trace_from_version_6_on() {
    for index in 0..build_oversized_bodies(&Harness::default()).len() {
        let leaves_trace = |version| {
            let mut harness = Harness::with_version(version);
            harness.commit_bodies(Round(10), &[build_oversized_bodies(&harness).remove(index)]);
            let authority_sequence = harness.read_ledger().get_authority_status().next_sequence;
            authority_sequence + harness.get_status().market_sequence > 0
                || !harness.records[0].events.is_empty()
        };
        assert_eq!([5, 6].map(leaves_trace), [true, false], "operation {index}");
    }
}
