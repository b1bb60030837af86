//! Waits for a verdict across recoveries, which give the identifiers of lost challenges to new ones.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use proofledger_types::api::VerdictInfo;
use proofledger_types::{ChallengeId, Obligation, SlotId, VerdictProof};
use tokio::time::{Instant, sleep};

use crate::{Client, ClientError, iter_recoveries};

/// A wait looks for a recovery this often.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// They take at most about 50 MiB, and cover three minutes of 5,000 challenges per second.
const MAX_FILED_CHALLENGES: usize = 900_000;

/// What a challenge's identifier stood for when this client filed it.
#[derive(Clone, Copy)]
struct FiledChallenge {
    generation: u32,
    slot: SlotId,
    is_extent: bool,
}

/// The challenges that this client has filed last.
#[derive(Default)]
pub(crate) struct FiledChallenges {
    by_id: HashMap<ChallengeId, FiledChallenge>,
    /// Oldest first.
    order: VecDeque<ChallengeId>,
}

/// What one wait is for.
pub(crate) struct VerdictWatch<'a> {
    client: &'a Client,
    obligation: Obligation,
    filed: Option<FiledChallenge>,
    /// That of `filed`, or else the first that was confirmed.
    generation: Option<u32>,
    next_check_at: Instant,
}

impl<'a> VerdictWatch<'a> {
    pub fn new(client: &'a Client, obligation: Obligation) -> Self {
        let filed = match obligation {
            Obligation::Response { challenge } => {
                client.shared.filed_challenges.lock().by_id.get(&challenge).copied()
            }
            Obligation::Proof { .. } => None,
        };
        let delay = if filed.is_some() { RECOVERY_CHECK_INTERVAL } else { Duration::ZERO };
        let generation = filed.map(|filed| filed.generation);
        Self { client, obligation, filed, generation, next_check_at: Instant::now() + delay }
    }

    /// Fails if a known recovery has dropped the challenge.
    fn check_recoveries(&self) -> Result<(), ClientError> {
        let (Obligation::Response { challenge }, Some(own_generation)) =
            (self.obligation, self.generation)
        else {
            return Ok(());
        };
        let dropping = iter_recoveries(self.client.chain()).find(|(generation, closing)| {
            *generation > own_generation && challenge.0 >= closing.challenge_count
        });
        dropping
            .map_or(Ok(()), |(generation, _)| Err(ClientError::Abandoned { challenge, generation }))
    }

    /// Returns whether the validators have confirmed the generation.
    async fn confirm_generation(&mut self) -> bool {
        let generation = self.client.confirm_generation().await.ok();
        self.generation = self.generation.or(generation);
        if self.generation.is_some() {
            self.next_check_at = Instant::now() + RECOVERY_CHECK_INTERVAL;
        }
        generation.is_some()
    }

    /// Call it after each poll without a result. It fails if a recovery has dropped the challenge.
    pub async fn check_subject(&mut self) -> Result<(), ClientError> {
        let is_challenge = matches!(self.obligation, Obligation::Response { .. });
        if is_challenge && Instant::now() >= self.next_check_at {
            self.confirm_generation().await;
        }
        self.check_recoveries()
    }

    /// Returns whether the verified `proof` is known to be of the current history.
    pub async fn confirm_proof(&mut self, proof: &VerdictProof) -> Result<bool, ClientError> {
        let is_current = self.confirm_generation().await
            && self.client.chain().check_history(&proof.certified.checkpoint).is_ok();
        if is_current { self.check_proof(proof) } else { self.check_recoveries() }?;
        Ok(is_current)
    }

    fn check_proof(&self, proof: &VerdictProof) -> Result<(), ClientError> {
        self.check_recoveries()?;
        let (Some(filed), Some(slot)) = (self.filed, proof.find_challenged_slot()) else {
            return Ok(());
        };
        let (actual, expected) =
            ((slot, proof.find_challenged_extent().is_some()), (filed.slot, filed.is_extent));
        let describe = |(slot, is_extent)| {
            format!("{} of slot {slot}", if is_extent { "an extent" } else { "a sample" })
        };
        (actual == expected).then_some(()).ok_or_else(|| {
            let (obligation, [actual, expected]) =
                (self.obligation, [actual, expected].map(describe));
            ClientError::InvalidArgument(format!(
                "{obligation} is for {actual}, expected {expected}"
            ))
        })
    }
}

impl Client {
    pub(crate) fn record_challenge(&self, challenge: ChallengeId, slot: SlotId, is_extent: bool) {
        let filed = FiledChallenge { generation: self.get_generation(), slot, is_extent };
        let FiledChallenges { by_id, order } = &mut *self.shared.filed_challenges.lock();
        if by_id.insert(challenge, filed).is_none() {
            order.push_back(challenge);
        }
        if order.len() > MAX_FILED_CHALLENGES {
            by_id.remove(&order.pop_front().expect("order is not empty"));
        }
    }

    /// Fails if this client has filed the challenge of `obligation`, and a known recovery has dropped
    /// it, or `proof` is of another challenge with its identifier.
    pub fn check_filed_challenge(
        &self,
        obligation: Obligation,
        proof: Option<&VerdictProof>,
    ) -> Result<(), ClientError> {
        let watch = VerdictWatch::new(self, obligation);
        proof.map_or_else(|| watch.check_recoveries(), |proof| watch.check_proof(proof))
    }

    /// Polls [`Self::get_verdict`] until the deadline of `obligation` is certified, and more than 1/3 of
    /// stake confirms that no recovery has abandoned that certificate, however long that takes.
    ///
    /// # Errors
    /// If no validator gives a valid answer for `retry_timeout`. [`ClientError::Abandoned`] if a recovery
    /// has dropped the challenge since this client filed it, or else since the wait began.
    pub async fn wait_for_verdict(
        &self,
        obligation: Obligation,
    ) -> Result<VerdictInfo, ClientError> {
        let (mut answered_at, mut watch) = (Instant::now(), VerdictWatch::new(self, obligation));
        loop {
            match self.get_verdict(obligation).await {
                Ok(info) if watch.confirm_proof(&info.proof).await? => return Ok(info),
                Err(error) if !error.is_not_found() => {
                    if answered_at.elapsed() >= self.shared.config.retry_timeout {
                        return Err(error);
                    }
                }
                _ => answered_at = Instant::now(),
            }
            watch.check_subject().await?;
            sleep(self.shared.timing.checkpoint_interval).await;
        }
    }
}
