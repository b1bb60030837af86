//! Verifies the events of an opening stream.

use std::collections::VecDeque;

use parking_lot::Mutex;
use proofledger_types::api::OpeningEvent;
use proofledger_types::{Digest, EndorsedBatch, Epoch, OpeningBatch, SeededOpening};

/// The batches of about 25 s.
const CACHE_CAPACITY: usize = 256;

/// The batches that this process has verified. Each validator selects other endorsements for a batch,
/// and one valid selection proves it.
static VERIFIED_BATCHES: Mutex<VecDeque<Digest>> = Mutex::new(VecDeque::new());

/// An opening from one validator's stream.
#[derive(Clone, Copy, Debug)]
pub struct StreamedOpening {
    pub opening: SeededOpening,
    /// The generation of the chain in which more than 1/3 of stake has endorsed `opening`. Without
    /// it, `opening` is only that validator's claim, which a certified status can confirm.
    pub endorsed_generation: Option<u32>,
    /// What the stream has sent since its previous event, with this one.
    pub byte_count: usize,
}

/// The state of one stream.
#[derive(Debug, Default)]
pub struct OpeningVerifier {
    /// The stream's latest batch, if it is verified.
    batch: Option<OpeningBatch>,
}

fn verify_batch(epoch: &Epoch, endorsed: &EndorsedBatch) -> Result<(), String> {
    let key = Digest::hash_value("endorsed", &(epoch.chain_id(), endorsed.batch));
    if !VERIFIED_BATCHES.lock().contains(&key) {
        endorsed.verify(epoch).map_err(|error| error.to_string())?;
        let mut keys = VERIFIED_BATCHES.lock();
        keys.push_front(key);
        keys.truncate(CACHE_CAPACITY);
    }
    Ok(())
}

impl OpeningVerifier {
    /// Fails if no honest validator can have sent `event`. A batch of another committee or incarnation
    /// than that of `latest_epoch` proves nothing, but the client or the validator may only be behind.
    pub fn verify_event(
        &mut self,
        latest_epoch: &Epoch,
        OpeningEvent { opening, path, endorsed }: OpeningEvent,
        byte_count: usize,
    ) -> Result<StreamedOpening, String> {
        if let Some(endorsed) = endorsed {
            self.batch = None;
            if latest_epoch.check_identity(&endorsed.batch.identity).is_ok() {
                verify_batch(latest_epoch, &endorsed)?;
                self.batch = Some(endorsed.batch);
            }
        }
        let Some((batch, path)) = self.batch.zip(path) else {
            return Ok(StreamedOpening { opening, endorsed_generation: None, byte_count });
        };
        if !batch.contains_opening(&opening, &path) {
            let challenge = opening.terms.challenge;
            return Err(format!(
                "the path of challenge {challenge} does not lead to openings_root"
            ));
        }
        Ok(StreamedOpening {
            opening,
            endorsed_generation: Some(batch.identity.generation),
            byte_count,
        })
    }
}
