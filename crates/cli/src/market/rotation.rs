//! `proofledger market rotate-key`.

use std::path::Path;

use anyhow::Result;
use proofledger_types::{KeyRotation, MarketOperation};
use serde_json::json;

use super::MarketArguments;
use crate::connection::wait_for_certified_commit;
use crate::key_rotation::fetch_current_key;
use crate::operation::read_document;

impl MarketArguments {
    pub(super) async fn rotate_key(&self, path: &Path) -> Result<()> {
        let mut session = self.open_session().await?;
        let client = session.connection.client.clone();
        let (rotation, name): (KeyRotation, _) =
            (read_document(path, client.chain())?, path.display());
        let KeyRotation { account, key_index, public_key, approval, .. } = rotation;
        ensure_coded!(
            rotation.verify_approvals(client.chain().identity()),
            InvalidInput,
            "{name}: a signature is not valid; the file has changed since `key-rotation` wrote it"
        );
        let (current_key, current_index) = fetch_current_key(&session.connection, account).await?;
        let is_applied = (current_key, current_index) == (public_key, key_index);
        if !is_applied {
            ensure_coded!(
                (approval.public_key, key_index.checked_sub(1))
                    == (current_key, Some(current_index)),
                InvalidInput,
                "{name} requests key index {key_index} with the signature of {}, but {account} has the \
                 key {current_key} at index {current_index}",
                approval.public_key
            );
            session.apply_operation(MarketOperation::RotateKey(Box::new(rotation))).await?;
        }
        // Until then, validators that are behind refuse the new key.
        wait_for_certified_commit(&client).await;
        let text = if self.json {
            format!(
                "{:#}",
                json!({ "account": account, "key_index": key_index, "public_key": public_key })
            )
        } else {
            format!("The key of {account} is {public_key}.")
        };
        if is_applied { Ok(print_line!("{text}")?) } else { session.report_success(&text) }
    }
}
