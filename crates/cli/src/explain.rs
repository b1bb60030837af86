//! `proofledger explain`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use proofledger_client::{Client, ClientError};
use proofledger_evidence::{
    EvidenceFile, Finding, Verifier, check_slash, find_broken_receipts, read_receipt,
};
use proofledger_query::wait_for_verdict;
use proofledger_types::api::{Refund, VerdictInfo};
use proofledger_types::{
    Chain, ChallengeId, EpochIdentity, Obligation, Period, Receipt, Slash, SlotId, Verdict,
    VerdictProof,
};
use serde_json::json;

use crate::connection::Connection;
use crate::output::print_json;
use crate::query::QueryOptions;
use crate::refunds::RefundFinder;
use crate::rows::read_slots;
use crate::slashes::{fetch_slashes, wait_for_slashes};

/// Explain why a proof or a challenge was or was not penalized, and write the evidence
///
/// The verdict and its slash are verified against genesis. Anyone can check the evidence file with
/// `proofledger verify`. A receipt for an obligation that is certified as missing is reported, and
/// kept in the evidence file, as proof against the validator that signed it.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger explain --slot 7 --period 3
  proofledger explain --slot 7 --period 3 --state-directory provider-state
  proofledger explain --challenge 42 --receipt receipt.json --output evidence.json")]
pub struct ExplainArguments {
    /// The slot whose storage proof to explain
    #[arg(long, required_unless_present_any = ["challenge", "from_csv"])]
    slot: Option<SlotId>,
    /// Explain each slot in the column `slot` of this file, with one evidence file each. `proofledger
    /// report` writes one file for all
    #[arg(long, value_name = "FILE", conflicts_with_all = ["slot", "challenge", "output", "receipt_files"])]
    from_csv: Option<PathBuf>,
    /// The period of that proof [default: the last certified period]
    #[arg(long)]
    period: Option<Period>,
    /// The challenge whose response to explain
    #[arg(long, conflicts_with_all = ["slot", "period"])]
    challenge: Option<ChallengeId>,
    /// A receipt to compare with the verdict; may be repeated
    #[arg(long = "receipt", value_name = "FILE")]
    receipt_files: Vec<PathBuf>,
    /// Search the receipts that `provider run` stored in this state directory
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// Wait for the verdict if it is not certified yet
    #[arg(long)]
    wait: bool,
    /// The evidence file [default: evidence-slot-S-period-P.json or evidence-challenge-C.json]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    options: QueryOptions,
}

impl ExplainArguments {
    pub async fn run(mut self) -> Result<()> {
        let Some(path) = &self.from_csv else { return self.explain_obligation().await };
        let slots = read_slots(path)?;
        if self.period.is_none() {
            self.period = Some(
                self.options.network.connect().await?.fetch_head().await?.period.saturating_sub(1),
            );
        }
        for slot in slots {
            self.slot = Some(slot);
            self.explain_obligation().await?;
        }
        Ok(())
    }

    async fn explain_obligation(&self) -> Result<()> {
        let network = &self.options.network;
        let receipts = self.receipt_files.iter().map(|path| read_receipt(path));
        let receipts = receipts.collect::<Result<Vec<_>>>()?;
        let client = match self.wait {
            true => network.create_checked_client().await?,
            false => network.create_client()?,
        };
        let obligation = self.resolve_obligation(&client).await?;
        if self.wait {
            wait_for_verdict(&client, obligation).await?;
        }
        let connection = network.connect_client(&client).await?;
        // The connection has followed the handovers that the receipts need.
        for (path, receipt) in self.receipt_files.iter().zip(&receipts) {
            receipt.verify(client.chain()).with_context(|| path.display().to_string())?;
        }
        let info = match connection.fetch_verdict(obligation).await {
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_not_found) => {
                bail!("{obligation} has no verdict ({error}); if it is still open, add --wait")
            }
            result => result?,
        };
        let receipts = self.collect_receipts(client.chain(), &info.proof, receipts)?;
        let path = self.output.clone().unwrap_or_else(|| match obligation {
            Obligation::Proof { slot, period } => {
                format!("evidence-slot-{slot}-period-{period}.json").into()
            }
            Obligation::Response { challenge } => {
                format!("evidence-challenge-{challenge}.json").into()
            }
        });
        report_verdict(connection, info, receipts, Some(path), self.options.json).await
    }

    async fn resolve_obligation(&self, client: &Client) -> Result<Obligation> {
        Ok(match (self.slot, self.period, self.challenge) {
            (Some(slot), Some(period), _) => Obligation::Proof { slot, period },
            (Some(slot), None, _) => {
                let head = self.options.network.connect_client(client).await?.fetch_head().await?;
                Obligation::Proof { slot, period: head.period.saturating_sub(1) }
            }
            (None, _, challenge) => {
                Obligation::Response { challenge: challenge.expect("clap requires one of the two") }
            }
        })
    }

    /// Returns each signer's shortest authentic receipt for the obligation of `proof`, or for the
    /// response that it shares. `receipts` are those of `receipt_files`.
    fn collect_receipts(
        &self,
        chain: &Chain,
        proof: &VerdictProof,
        mut receipts: Vec<Receipt>,
    ) -> Result<Vec<Receipt>> {
        let first_challenge = proof.find_missed_challenge().and_then(|miss| miss.first_challenge);
        let mut obligations = vec![proof.obligation];
        obligations.extend(first_challenge.map(|challenge| Obligation::Response { challenge }));
        for (path, receipt) in self.receipt_files.iter().zip(&receipts) {
            ensure!(
                receipt.obligations.iter().any(|listed| obligations.contains(listed)),
                "{}: the receipt does not list {}",
                path.display(),
                proof.obligation
            );
        }
        if let Some(directory) = &self.state_directory {
            for obligation in obligations {
                let stored = proofledger_provider::find_receipts(directory, obligation)?;
                // The directory may have served another chain before.
                receipts.extend(stored.into_iter().filter(|receipt| receipt.verify(chain).is_ok()));
            }
        }
        // Only a receipt of the verdict's incarnation can accuse its signer.
        let get_incarnation = |identity: Option<EpochIdentity>| Some(identity?.get_incarnation());
        let incarnation = get_incarnation(proof.certified.checkpoint.get_stated_identity());
        receipts.sort_by_key(|receipt| {
            (
                receipt.validator,
                get_incarnation(receipt.identity) != incarnation,
                receipt.obligations.len(),
            )
        });
        receipts.dedup_by_key(|receipt| receipt.validator);
        Ok(receipts)
    }
}

/// Prints the explanation of a verdict, and writes its evidence to `evidence_path`, if any.
pub async fn report_verdict(
    mut connection: Connection,
    mut info: VerdictInfo,
    receipts: Vec<Receipt>,
    evidence_path: Option<PathBuf>,
    is_json: bool,
) -> Result<()> {
    let slash = fetch_slash(&mut connection, &info).await.context("cannot verify the slash");
    info.slash = connection.omit_on_failure(slash, "any slash is omitted")?.flatten();
    let refund = match &info.slash {
        Some(slash) => RefundFinder::new(&connection).find_matching_refund(slash).await?,
        None => None,
    };
    let content_proof = match evidence_path {
        Some(_) => connection.fetch_content_proof(&info.proof).await,
        None => None,
    };
    let chain = connection.client.chain();
    let (mut sentences, slot_state) = (info.explain_verdict(chain), info.proof.find_slot_state());
    sentences.extend(refund.as_ref().map(|Refund { slash_sequence, period, reason, .. }| {
        format!("The market refunded slash {slash_sequence} in period {period}, with the reason {reason:?}.")
    }));
    let evidence = EvidenceFile::new(chain, (info.proof, content_proof), receipts);
    let mut verifier = Verifier::new(chain);
    verifier.verify_evidence(&evidence)?;
    let mut broken_receipts = find_broken_receipts(&verifier.findings, &verifier.segments);
    sentences.extend(broken_receipts.iter().map(|finding| finding.describe(chain)));
    broken_receipts.retain(|finding| matches!(finding, Finding::BrokenReceipt { .. }));
    if let Some(path) = &evidence_path {
        evidence.write_file(path)?;
    }
    if is_json {
        return print_json(&json!({
            "obligation": evidence.proof.obligation,
            "verdict": info.verdict,
            "slash": info.slash,
            "refund": refund,
            "slot_state": slot_state,
            "sentences": sentences,
            "receipt_count": evidence.receipts.len(),
            "broken_receipts": broken_receipts,
            "evidence_file": evidence_path.as_ref().map(|path| path.to_string_lossy()),
        }));
    }
    print_line!("{}", sentences.join("\n"))?;
    if let Some(path) = evidence_path {
        print_line!("Check the verdict offline: proofledger verify {}", path.display())?;
    }
    Ok(())
}

/// Returns the certified slash for the slot and period of `info`, or its confirmed absence.
pub async fn fetch_slash(connection: &mut Connection, info: &VerdictInfo) -> Result<Option<Slash>> {
    let VerdictInfo { proof, verdict, .. } = info;
    let index = proof.certified.checkpoint.index;
    connection.require_checkpoint(index);
    let fetch = async |client: Client| Ok(client.get_verdict(proof.obligation).await?.slash);
    let mut slash = connection.fetch_confirmed(fetch).await?;
    if slash.is_none() && *verdict == Verdict::Missing {
        wait_for_slashes(connection, index).await?;
        slash = connection.fetch_agreed(fetch).await?;
    }
    if let Some(slash) = &slash {
        verify_slash(connection, proof, slash).await?;
    }
    Ok(slash)
}

/// Fails unless a certificate lists `slash`, and it belongs to the verified `proof`.
pub async fn verify_slash(
    connection: &Connection,
    proof: &VerdictProof,
    slash: &Slash,
) -> Result<()> {
    check_slash(proof, slash)?;
    let certified =
        fetch_slashes(connection, &[slash.sequence], &proof.certified.checkpoint).await?;
    ensure!(
        certified.first() == Some(slash),
        "no certificate lists it as slash {}",
        slash.sequence
    );
    Ok(())
}
