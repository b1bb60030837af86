//! The text that identifies a payment.

use anyhow::Result;
use proofledger_client::compute_deposit_reference;
use proofledger_types::Digest;

#[derive(Clone)]
pub struct DepositReference {
    /// As the user wrote it.
    pub text: Box<str>,
    /// The `reference` of the `deposit` operation.
    pub digest: Digest,
}

pub fn parse_reference(text: &str) -> Result<DepositReference> {
    Ok(DepositReference { text: text.into(), digest: compute_deposit_reference(text)? })
}
