//! The commands' connections, which print their warnings.

use anyhow::{Result, anyhow};
use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_client::{Client, ClientError};
pub use proofledger_query::{Connection, check_checkpoint_index, compute_poll_delay};
use proofledger_query::{Unavailable, describe_staleness, fetch_status, select_error};
use proofledger_types::api::NodeStatus;
use proofledger_types::{StakeTally, ValidatorId};

use crate::error::ErrorCode;
use crate::network::NetworkOptions;

impl NetworkOptions {
    /// Fails if the connection is not current, or prints a warning under `--allow-stale`.
    pub async fn connect(&self) -> Result<Connection> {
        self.connect_client(&self.create_client()?).await
    }

    /// Is [`Self::connect`] for a client that the command has used before.
    pub async fn connect_client(&self, client: &Client) -> Result<Connection> {
        match self.allow_stale {
            true => open_allowing_stale(client, self.validator).await.inspect(warn_if_stale),
            false => open_current_connection(client, self.validator).await.map_err(suggest_option),
        }
    }

    /// Is [`Self::connect_client`] without the warning, for a command that connects repeatedly.
    pub async fn open_connection(&self, client: &Client) -> Result<Connection> {
        match self.allow_stale {
            true => open_allowing_stale(client, self.validator).await,
            false => {
                Connection::try_open_current(client, self.validator).await.map_err(suggest_option)
            }
        }
    }

    /// For a report of the validators' own state, which operators need most during a halt.
    pub async fn connect_for_diagnosis(&self) -> Result<Connection> {
        open_allowing_stale(&self.create_client()?, self.validator).await.inspect(warn_if_stale)
    }

    /// For a command that retries while no validator is reachable. It fails only if the validators
    /// run another chain.
    pub async fn create_checked_client(&self) -> Result<Client> {
        Ok(self.create_client_with_status().await?.0)
    }

    /// Like [`Self::create_checked_client`], with the status that the fastest validator claims.
    pub async fn create_client_with_status(&self) -> Result<(Client, Option<NodeStatus>)> {
        let client = self.create_client()?;
        let committee = client.chain().latest_epoch().roster();
        let mut answers: FuturesUnordered<_> = (committee.iter_validators())
            .map(async |validator| (validator, fetch_status(&client, validator).await))
            .collect();
        let (mut errors, mut other_chain) = (Vec::new(), StakeTally::new(committee));
        while !committee.exceeds_one_third(other_chain.stake())
            && let Some((validator, answer)) = answers.next().await
        {
            let error = match answer {
                Ok(status) => return Ok((client.clone(), Some(status))),
                Err(error) => error,
            };
            if !error.is::<ClientError>() {
                other_chain.insert(committee, validator);
            }
            errors.push(error);
        }
        let error = select_error(errors.into_iter());
        if error.is::<ClientError>() { Ok((client.clone(), None)) } else { Err(error) }
    }
}

/// Returns the status of `validator`, and warns with the returned reason if that is stale.
pub async fn fetch_own_status(
    client: &Client,
    validator: ValidatorId,
) -> Result<(NodeStatus, Option<String>)> {
    let status = fetch_status(client, validator).await?;
    let mut stale_reason = describe_staleness(client.chain(), &status);
    stale_reason.iter().for_each(|reason| warn_stale(reason));
    // The status lacks the cause, which a refused stale answer carries.
    if let Some(reason) = &mut stale_reason
        && let Err(ClientError::Api { message, .. }) =
            client.with_validator(validator).refuse_stale_answers().get_status().await
    {
        *reason = format!("{reason}: {message}");
    }
    Ok((status, stale_reason))
}

async fn open_allowing_stale(
    client: &Client,
    first_choice: Option<ValidatorId>,
) -> Result<Connection> {
    Connection::open_allowing_stale(client, first_choice, print_warning).await
}

/// For a command that signs, or decides a deletion. It ignores `--allow-stale`.
pub async fn open_current_connection(
    client: &Client,
    first_choice: Option<ValidatorId>,
) -> Result<Connection> {
    Connection::open_current(client, first_choice).await
}

/// Waits for a while until a quorum has evaluated all that is committed now.
pub async fn wait_for_certified_commit(client: &Client) {
    if let Ok(mut connection) = open_allowing_stale(client, None).await {
        _ = connection.wait_for_certificate().await;
    }
}

fn print_warning(message: &str) {
    print_diagnostic!("warning: {message}");
}

fn suggest_option(error: anyhow::Error) -> anyhow::Error {
    match error.is::<Unavailable>() {
        true => ErrorCode::Unavailable
            .attach_to(anyhow!("{error}, and --allow-stale prints what they have")),
        false => error,
    }
}

fn warn_if_stale(connection: &Connection) {
    connection.stale_reason.iter().for_each(|reason| warn_stale(reason));
}

pub fn warn_stale(reason: &str) {
    print_warning(&format!("the answer may be stale: {reason}"));
}
