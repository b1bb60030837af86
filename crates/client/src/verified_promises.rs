//! Verifies the promises for each fragment once per process.
//!
//! That takes about a millisecond, and all requests with evidence in the fragment get the same ones.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use proofledger_types::{CertifiedReceipt, Digest, Epoch};

/// The fragments of 100 validators in about a second.
const GENERATION_CAPACITY: usize = 4096;

type Generation = HashMap<Digest, Arc<OnceLock<Result<(), String>>>, foldhash::fast::RandomState>;

/// The current generation of results, and the previous one.
static RESULTS: LazyLock<Mutex<[Generation; 2]>> = LazyLock::new(Mutex::default);

pub(crate) fn verify_promises(epoch: &Epoch, receipt: &CertifiedReceipt) -> Result<(), String> {
    // It includes the signatures, so that a receipt that passes is evidence by itself.
    let CertifiedReceipt { header, signers, signatures, .. } = receipt;
    let key = Digest::hash_value("promises", &(epoch.chain_id(), header, signers, signatures));
    let result = {
        let [current, previous] = &mut *RESULTS.lock();
        if current.len() >= GENERATION_CAPACITY {
            *previous = std::mem::take(current);
        }
        previous.get(&key).unwrap_or_else(|| current.entry(key).or_default()).clone()
    };
    result.get_or_init(|| receipt.verify_promises(epoch).map_err(|error| error.to_string())).clone()
}
