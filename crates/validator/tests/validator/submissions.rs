//! Client requests to the first validator of a cluster.

use proofledger_types::api::*;
use proofledger_types::*;
use proofledger_validator::BatchOutcome;

use crate::cluster::Cluster;

pub const FIRST: ValidatorIndex = ValidatorIndex(0);

pub fn build_challenge(expiry_round: Round) -> SubmissionBody {
    SubmissionBody::Challenge {
        customer: CustomerId(0),
        slot: SlotId(0),
        nonce: expiry_round.0,
        expiry_round,
    }
}

pub fn build_deposit(sequence: u64) -> SubmissionBody {
    let operation = MarketOperation::AddCollateral { provider: ProviderId(0), amount: Amount(5) };
    SubmissionBody::Market { sequence, operation }
}

pub fn replace_evidence(body: &mut SubmissionBody, start_index: usize, evidence: &Evidence) {
    let SubmissionBody::Proofs { proofs, .. } = body else { panic!("{body:?} has no proofs") };
    proofs[start_index..].iter_mut().for_each(|proof| proof.evidence = evidence.clone());
}

impl Cluster<'_> {
    /// Runs until the request has its response.
    pub fn submit_request(&mut self, submissions: Vec<Submission>) -> SubmitResponse {
        let (pending, tickets) = self.validators[0].start_request(self.now, submissions);
        self.run_until(|cluster| !cluster.validators[0].outcomes[tickets.clone()].contains(&None));
        let validator = &self.validators[0];
        let outcomes: Vec<_> = validator.outcomes[tickets].iter().flatten().cloned().collect();
        validator.admission.finish_request(pending, &outcomes)
    }

    /// Submits `body`, and returns a refusal that arrives before any time passes.
    pub fn queue_body(&mut self, body: SubmissionBody) -> Result<(), Rejection> {
        let submission = self.sign_body(body);
        let (_, tickets) = self.validators[0].start_request(self.now, vec![submission]);
        self.apply_effects(ValidatorId(FIRST.0));
        match self.validators[0].outcomes[tickets] {
            [None] => Ok(()),
            [Some(BatchOutcome::Refused(reason))] => Err(reason),
            ref outcomes => panic!("expected one queued or refused batch, found {outcomes:?}"),
        }
    }

    pub fn get_ledger_status(&self) -> LedgerStatus {
        self.validators[0].evaluator.ledger().read().get_status()
    }
}
