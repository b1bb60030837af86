//! The certified receipts that a censor can collect without protecting the evidence.

use proofledger_types::api::SubmitRequest;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use crate::ReceiptDefect;

/// Returns a receipt for the one submission of `request`, which has proofs of period 0. Its promises
/// are signed here, so that no witness has the fragment and forwards it in time by chance.
pub fn build_non_covering_receipt(
    (epoch, seed): (&Epoch, TestnetSeed),
    author: ValidatorId,
    request: &SubmitRequest,
    deadline_round: Round,
    defect: ReceiptDefect,
) -> CertifiedReceipt {
    let promise_rounds = epoch.config().max_promise_rounds;
    let round = match defect {
        ReceiptDefect::LateDueRound => deadline_round + 1 - promise_rounds,
        ReceiptDefect::EarlyRound => Round(0),
    };
    let submission = OrderedSubmission::from(request.submissions[0].clone());
    let body = FragmentBody {
        epoch: FragmentEpoch::new(epoch),
        author: epoch.find_index(author).unwrap_or_default(),
        round,
        due_round: round + promise_rounds,
        submissions: vec![encode(&submission).into()],
        ..Default::default()
    };
    let header = body.build_header(&body.build_tree());
    let (committee, digest) = (epoch.roster(), header.compute_digest());
    let sign_promise = |witness| {
        let keys = ValidatorKeys::from_seed(&seed.derive_validator_seed(witness));
        epoch.identity().sign_promise(&keys.signing_key, &digest)
    };
    CertifiedReceipt {
        header,
        submission_paths: vec![SubmissionPath {
            request_index: 0,
            leaf_index: 0,
            siblings: vec![],
        }],
        signers: StakeTally::from_validators(
            epoch.committee(),
            epoch.committee().iter_validators(),
        )
        .into_bitmap(),
        signatures: committee.iter_validators().map(sign_promise).collect(),
    }
}
