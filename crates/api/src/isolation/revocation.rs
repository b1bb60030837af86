//! Takes an account's share from the connections that its replaced key has authenticated.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_ledger::SharedLedger;

use super::ResourceTable;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Revokes the credentials of each account whose current key changes. It never returns.
pub async fn revoke_replaced_keys(table: Arc<ResourceTable>, ledger: SharedLedger) {
    let (mut rotation_count, mut key_indexes) = (0, HashMap::new());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // Waiting for a commit's write lock would delay new connections.
        let Some(ledger) = ledger.try_read() else { continue };
        if std::mem::replace(&mut rotation_count, ledger.count_rotations()) == rotation_count {
            continue;
        }
        let accounts = Vec::from_iter(ledger.iter_rotated_accounts());
        drop(ledger);
        for (account, key_index) in accounts {
            if key_indexes.insert(account, key_index) != Some(key_index) {
                table.revoke_account(account);
            }
        }
    }
}
