//! Publishes the URL of the server on the ledger, where customers look for it.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use proofledger_client::{Backoff, Client, ClientError, escape_foreign_text};
use proofledger_types::{ProviderAction, ProviderId, SigningKey, is_public_ip};
use tracing::{info, warn};

use crate::poll_timer::wait_for_poll;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
const GENERATION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

type Signer<'a> = (&'a Client, ProviderId, &'a [SigningKey]);

/// Publishes `url`. Without one, it publishes the listener's address if the ledger has no URL, and
/// customers can dial that address. It repeats that until it succeeds, and after each recovery, which can
/// have lost the URL.
pub(super) async fn publish_url(
    signer @ (client, ..): Signer<'_>,
    url: Option<String>,
    (scheme, address): (&str, SocketAddr),
) -> Infallible {
    let allows_private = client.chain().address_book().allows_private_addresses();
    let is_reachable =
        is_public_ip(address.ip()) || allows_private && !address.ip().is_unspecified();
    let default_url = is_reachable.then(|| format!("{scheme}://{address}"));
    loop {
        let generation = client.get_generation();
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let published = loop {
            match try_publication(signer, &url, &default_url).await {
                Ok(published) => break published,
                Err(error) => warn!("cannot publish the URL yet: {error}"),
            }
            tokio::time::sleep(backoff.take_delay()).await;
        };
        match published {
            Some(url) => info!("the published URL is {}", escape_foreign_text(url)),
            None => warn!("no URL is published, so customers cannot download; set --retrieval-url"),
        }
        while client.get_generation() == generation {
            wait_for_poll(GENERATION_CHECK_INTERVAL).await;
        }
    }
}

/// Returns the URL that the ledger then has.
async fn try_publication(
    (client, provider, keys): Signer<'_>,
    url: &Option<String>,
    default_url: &Option<String>,
) -> Result<Option<String>, ClientError> {
    // The caller repeats this, also during a halt, in which no validator has a current answer.
    let published = client.with_limited_failover().get_provider_url(provider).await?;
    let url = url.as_ref().or(published.as_ref()).or(default_url.as_ref()).cloned();
    if url != published {
        let current = client.get_provider_key(provider).await?;
        let key = keys.iter().find(|key| key.public_key() == current).unwrap_or(&keys[0]);
        let action = ProviderAction::SetUrl { url: url.clone() };
        client.apply_provider_operation(provider, key, action).await?;
    }
    Ok(url)
}
