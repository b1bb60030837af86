//! `proofledger operation`, and what the commands for the market's authority share.

mod description;
mod file;
mod proposals;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use proofledger_client::{Client, ClientError};
use proofledger_types::api::{AuthorityStatus, Rejection};
use proofledger_types::{AuthorityAction, AuthorityOperation, Chain, Period, encode, files};
use serde_json::json;

use self::description::list_operation_fields;
pub use self::description::list_values;
pub use self::file::{create_document, read_document};
use self::file::{lock_document, read_operation, replace_operation};
use self::proposals::describe_missing_validators;
pub use self::proposals::{describe_committee, describe_parameters};
use crate::connection::{Connection, open_current_connection, wait_for_certified_commit};
use crate::error::ErrorCode;
use crate::network::{GenesisOption, NetworkOptions};
use crate::output::{print_fields, print_json};

/// A week, by default, to collect the signatures.
const UNSIGNED_EXPIRY_PERIODS: u32 = 168;

/// Review, sign and submit an operation of the market's authority
///
/// An authority command with --unsigned FILE writes the operation. Each holder of a needed key signs
/// the file or a copy of it, on any machine. Then anybody can submit it.
#[derive(Subcommand)]
#[command(after_help = "Example:
  proofledger market rotate-market-key --new-key new-market.key --unsigned rotation.json
  proofledger operation sign rotation.json --key offline-1.key
  proofledger operation sign rotation.json --key offline-2.key
  proofledger operation submit rotation.json")]
pub enum OperationCommand {
    /// Print what the file's signatures cover, and who has signed; needs no network
    Show {
        file: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        genesis: GenesisOption,
    },
    /// Add a signature to the file, and print what it covers; needs no network
    Sign {
        file: PathBuf,
        /// A key of the authority, a key that the operation adds, or a validator's key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        genesis: GenesisOption,
    },
    /// Apply a signed operation; repeating it changes nothing
    Submit {
        /// The file, or several copies of it with different signatures
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        network: NetworkOptions,
    },
}

impl OperationCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Show { file, json, genesis } => {
                let chain = genesis.read_chain()?;
                print_operation(&chain, &read_operation(&file, &chain)?, json)
            }
            Self::Sign { file, key, json, genesis } => {
                let chain = genesis.read_chain()?;
                let _lock = lock_document(&file)?;
                let mut operation = read_operation(&file, &chain)?;
                sign_with_file(&chain, &mut operation, &key)?;
                replace_operation(&file, &chain, &operation)?;
                print_operation(&chain, &operation, json)
            }
            Self::Submit { files, json, network } => {
                let client = network.create_client()?;
                let operation = merge_copies(&files, client.chain())?;
                let state = AuthorityState::fetch(&client, &network).await?;
                state.submit_operation(operation, json).await
            }
        }
    }
}

fn sign_with_file(chain: &Chain, operation: &mut AuthorityOperation, path: &Path) -> Result<()> {
    operation.add_signature(chain.identity(), &files::read_key_file(path)?.to_signing_key());
    Ok(())
}

fn merge_copies(paths: &[PathBuf], chain: &Chain) -> Result<AuthorityOperation> {
    let mut merged = read_operation(&paths[0], chain)?;
    for path in &paths[1..] {
        let mut copy = read_operation(path, chain)?;
        ensure_coded!(
            copy.compute_digest() == merged.compute_digest(),
            InvalidInput,
            "{} and {} hold different operations",
            paths[0].display(),
            path.display()
        );
        copy.signatures.retain(|approval| !merged.is_approved_by(&approval.public_key));
        merged.signatures.extend(copy.signatures);
    }
    Ok(merged)
}

fn print_operation(chain: &Chain, operation: &AuthorityOperation, is_json: bool) -> Result<()> {
    match is_json {
        true => {
            print_json(&json!({ "digest": operation.compute_digest(), "operation": operation }))
        }
        false => print_fields(&list_operation_fields(chain, operation)),
    }
}

/// How a command gets the signatures of its authority operation.
#[derive(Args)]
#[command(next_help_heading = "Authority options")]
pub struct AuthorityOptions {
    /// Write the operation to this new file for `operation sign`, instead of signing with --key and
    /// submitting it
    #[arg(long, value_name = "FILE")]
    unsigned: Option<PathBuf>,
    /// Sign with this key file too; may be repeated
    #[arg(long = "cosign-key", value_name = "FILE")]
    cosign_keys: Vec<PathBuf>,
    /// The periods after the open one in which it can still count [default: 1, or 168 with --unsigned]
    #[arg(long, value_name = "COUNT")]
    expiry_periods: Option<u32>,
}

/// What the next authority operation depends on. More than 1/3 of stake confirms it.
pub struct AuthorityState {
    /// It is current.
    pub connection: Connection,
    pub status: AuthorityStatus,
    period: Period,
}

impl AuthorityState {
    pub async fn fetch(client: &Client, network: &NetworkOptions) -> Result<Self> {
        let connection = open_current_connection(client, network.validator).await?;
        let fetch = async |client: Client| {
            Ok((client.get_authority().await?, client.get_status().await?.ledger.period))
        };
        let answer = connection.fetch_agreed(fetch).await;
        let (status, period) = answer.context("cannot read the market's authority")?;
        Ok(Self { connection, status, period })
    }

    /// Writes `action` to a file, or signs it with `market_key` and applies it, as `options` say.
    /// `new_key` signs in both cases.
    pub async fn issue_action(
        &self,
        action: AuthorityAction,
        options: &AuthorityOptions,
        (market_key, new_key): (&Path, Option<&Path>),
        is_json: bool,
    ) -> Result<()> {
        let default_periods = if options.unsigned.is_some() { UNSIGNED_EXPIRY_PERIODS } else { 1 };
        let mut operation = AuthorityOperation {
            sequence: self.status.next_sequence,
            expiry_period: self
                .period
                .saturating_add(options.expiry_periods.unwrap_or(default_periods)),
            operation: action,
            signatures: Vec::new(),
        };
        let (chain, own_key) =
            (self.connection.client.chain(), options.unsigned.is_none().then_some(market_key));
        for path in
            own_key.into_iter().chain(new_key).chain(options.cosign_keys.iter().map(AsRef::as_ref))
        {
            sign_with_file(chain, &mut operation, path)?;
        }
        let Some(path) = &options.unsigned else {
            self.check_signers(&operation).context(
                "nothing was sent; add --cosign-key, or use --unsigned FILE and `proofledger operation sign`",
            )?;
            return self.submit_operation(operation, is_json).await;
        };
        create_document(path, chain, &operation)?;
        print_operation(chain, &operation, is_json)?;
        print_diagnostic!(
            "Wrote {}. Use `proofledger operation sign`, and then `operation submit`.",
            path.display()
        );
        if let Err(error) = self.check_signers(&operation) {
            print_diagnostic!("So far, {error}.");
        }
        Ok(())
    }

    /// Fails unless the threshold of the authority, every new key and, for a proposal, a quorum have signed.
    fn check_signers(&self, operation: &AuthorityOperation) -> Result<()> {
        let authority = &self.status.authority;
        let list_absent = |keys: &[_]| {
            let absent = keys.iter().filter(|key| !operation.is_approved_by(key));
            Vec::from_iter(absent.map(ToString::to_string)).join(", ")
        };
        let mut causes = Vec::new();
        let missing_count =
            usize::from(authority.threshold).saturating_sub(authority.count_approvals(operation));
        if missing_count > 0 {
            let keys = list_absent(&authority.public_keys);
            causes.push(format!("{missing_count} more of these keys of the authority: {keys}"));
        }
        let new_keys = list_absent(&operation.operation.list_new_keys(authority));
        if !new_keys.is_empty() {
            causes.push(format!("each of these new keys: {new_keys}"));
        }
        causes.extend(describe_missing_validators(self.connection.client.chain(), operation)?);
        if causes.is_empty() {
            return Ok(());
        }
        let error = anyhow!("the operation lacks a signature by {}", causes.join("; and by "));
        Err(ErrorCode::Rejected { reason: Rejection::MissingApproval }.attach_to(error))
    }

    async fn submit_operation(&self, operation: AuthorityOperation, is_json: bool) -> Result<()> {
        let AuthorityOperation { sequence, expiry_period, .. } = operation;
        let (client, next_sequence) = (&self.connection.client, self.status.next_sequence);
        ensure!(
            sequence <= next_sequence,
            "the operation has sequence {sequence}, but the next one is {next_sequence}"
        );
        if sequence == next_sequence && self.period <= expiry_period {
            self.check_signers(&operation)?;
        }
        match client.apply_authority_operation(operation.clone()).await {
            Ok(()) => {}
            Err(error @ ClientError::Rejected(Rejection::SequenceUsed)) => return Err(anyhow!(error).context(format!(
                "sequence {sequence} is used, and not by this operation unless 16 others have followed; \
                 `proofledger market log` shows by which. Create and sign a new operation"
            ))),
            Err(error @ ClientError::Rejected(Rejection::TooLate)) => return Err(anyhow!(error).context(format!(
                "the operation expired with period {expiry_period}; create and sign a new one"
            ))),
            Err(error) => return Err(error.into()),
        }
        // A validator that has not evaluated a rotation would refuse the next command's key.
        wait_for_certified_commit(client).await;
        print_operation(client.chain(), &operation, is_json)?;
        if sequence == next_sequence {
            print_diagnostic!("The operation is applied.");
            if let AuthorityAction::RotateMarketKey { .. } | AuthorityAction::SetAuthority(_) =
                operation.operation
            {
                print_diagnostic!(
                    "Keep each replaced key while any validator has an older backup, because `recover` \
                     can make it current again."
                );
            }
            return Ok(());
        }
        print_diagnostic!("The operation was applied earlier, and not again.");
        if self.is_ended_proposal(&operation.operation).await? {
            print_diagnostic!(
                "Its proposal is no longer pending: it has taken effect, or was replaced or cancelled. \
                 `proofledger validators` and `proofledger parameters` show the present state."
            );
        }
        Ok(())
    }

    async fn is_ended_proposal(&self, action: &AuthorityAction) -> Result<bool> {
        let fetch = async |client: Client| {
            Ok(match action {
                AuthorityAction::ProposeCommittee(proposal) => {
                    let pending = client.get_proposals().await?.committee;
                    pending.is_none_or(|it| encode(&it.proposal) != encode(proposal))
                }
                AuthorityAction::ProposeParameters(proposal) => client
                    .get_proposals()
                    .await?
                    .parameters
                    .is_none_or(|it| it.proposal != *proposal),
                _ => false,
            })
        };
        self.connection.fetch_agreed(fetch).await.context("cannot read the pending proposals")
    }
}
