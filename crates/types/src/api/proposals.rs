//! The pending changes of the committee and of the parameters.

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::{CommitteeProposal, ParameterProposal, Period, Stake, ValidatorId};

/// `GET /v1/proposals`.
#[apply(wire_type)]
pub struct ProposalStatus {
    pub committee: Option<CommitteeProposalStatus>,
    pub parameters: Option<PendingParameters>,
}

#[apply(wire_type)]
pub struct CommitteeProposalStatus {
    pub proposal: CommitteeProposal,
    /// The first period that can open with the proposed committee.
    pub first_period: Period,
    /// The candidates that more than 1/3 of stake reports as current.
    pub ready_candidates: Vec<ValidatorId>,
    /// Why the proposal would not take effect if the open period closed now, although it were due.
    pub wait: Option<ProposalWait>,
}

#[apply(wire_type)]
#[derive(Copy)]
pub struct PendingParameters {
    pub proposal: ParameterProposal,
    /// The period that opens with the proposed values.
    pub first_period: Period,
}

/// What a committee proposal waits for.
#[apply(wire_type)]
#[derive(Copy, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum ProposalWait {
    #[error("a new protocol version starts first")]
    Upgrade,
    #[error("candidate {validator} is not ready")]
    Candidate { validator: ValidatorId },
    #[error(
        "the running members and the ready candidates hold {running_stake} of {total_stake} proposed \
         stake, which is not more than 2/3"
    )]
    Quorum { running_stake: Stake, total_stake: Stake },
}
