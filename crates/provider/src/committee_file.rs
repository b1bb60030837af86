//! Keeps the handovers and the validators' addresses across restarts. Without them, a daemon whose
//! genesis file lists only former addresses could reach no validator.

use std::convert::Infallible;
use std::time::Duration;

use proofledger_client::Client;
use proofledger_types::{Handover, StoredAddressRecord};
use serde::{Deserialize, Serialize};

use crate::state_file::StateFile;

pub const COMMITTEE_FILE_NAME: &str = "committee-v1.json";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Both are signed, so a file of another chain adds nothing.
#[derive(Serialize, Deserialize)]
struct Contents {
    handovers: Vec<Handover>,
    addresses: Vec<StoredAddressRecord>,
}

/// Gives `client` the contents of `file`, and then saves each change. It writes nothing while the
/// committee and its addresses are those of genesis.
pub async fn keep_committee(client: &Client, file: StateFile) -> Infallible {
    let (chain, mut saved_tag) = (client.chain(), 0);
    if let Some(Contents { handovers, addresses }) = file.read_value().await {
        if let Err(error) = chain.add_handovers(&handovers) {
            tracing::debug!(%error, "ignoring the stored handovers");
        }
        chain.address_book().import_records(chain.identity(), addresses);
        client.apply_chain_changes();
    }
    loop {
        let tag = chain.compute_committee_tag();
        if std::mem::replace(&mut saved_tag, tag) != tag {
            let handovers = chain.iter_handovers().map(Handover::clone_signed).collect();
            file.write_value(&Contents {
                handovers,
                addresses: chain.address_book().export_records(),
            });
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
