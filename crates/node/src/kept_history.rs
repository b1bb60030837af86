//! The thread that offers the peers an abandoned history's valid records while the own history has gaps.

use std::sync::Arc;
use std::time::Duration;

use proofledger_storage::Storage;
use proofledger_types::Chain;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Returns only if the data directory cannot be listed.
pub(crate) fn serve_kept_histories(storage: &Storage, chain: &Arc<Chain>) -> anyhow::Result<()> {
    // A failed read is reported by the thread that needs it.
    let wait_for_gaps = |expected: bool| {
        while !storage.history().read_gaps().is_ok_and(|gaps| gaps.is_empty() != expected) {
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    loop {
        wait_for_gaps(true);
        storage.open_kept_histories(chain.clone())?;
        wait_for_gaps(false);
        storage.close_kept_histories();
    }
}
