//! The commands' connections, which print their warnings.

use anyhow::Result;
use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_client::{Client, ClientError};
pub use proofledger_query::{Connection, check_checkpoint_index, compute_poll_delay};
use proofledger_query::{SurveyTimeouts, describe_staleness, fetch_status, select_error};
use proofledger_types::api::NodeStatus;
use proofledger_types::{StakeTally, ValidatorId};

use crate::network::NetworkOptions;

impl NetworkOptions {
    /// Prints a warning if the connection is not current.
    pub async fn connect(&self) -> Result<Connection> {
        let connection = open_connection(&self.create_client()?, self.validator).await?;
        connection.stale_reason.iter().for_each(|reason| warn_stale(reason));
        Ok(connection)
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

/// For a command that can continue with a stale answer.
pub async fn open_connection(
    client: &Client,
    first_choice: Option<ValidatorId>,
) -> Result<Connection> {
    Connection::open(client, first_choice, SurveyTimeouts::QUERY, print_warning).await
}

/// For a command that signs, and must not do so for an old state.
pub async fn open_current_connection(
    client: &Client,
    first_choice: Option<ValidatorId>,
) -> Result<Connection> {
    Connection::open_current(client, first_choice, print_warning).await
}

/// Waits for a while until a quorum has evaluated all that is committed now.
pub async fn wait_for_certified_commit(client: &Client) {
    if let Ok(mut connection) = open_connection(client, None).await {
        _ = connection.wait_for_certificate().await;
    }
}

fn print_warning(message: &str) {
    print_diagnostic!("warning: {message}");
}

pub fn warn_stale(reason: &str) {
    print_warning(&format!("the answer may be stale: {reason}"));
}
