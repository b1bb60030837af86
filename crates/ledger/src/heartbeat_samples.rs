//! The providers that must send heartbeats, from protocol version 5 on.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Digest, ProviderId};

use crate::Ledger;
use crate::accounts::Accounts;

/// Each sample is in ascending order, and has a provider once for each unit of its weight.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct HeartbeatSamples {
    /// That of the open period. It is empty if no slot is owed.
    pub current: Vec<ProviderId>,
    /// Its members still send heartbeats while those of `current` learn that they must.
    pub previous: Vec<ProviderId>,
}

impl HeartbeatSamples {
    pub fn contains(&self, provider: ProviderId) -> bool {
        [&self.current, &self.previous].iter().any(|sample| sample.binary_search(&provider).is_ok())
    }
}

/// Draws one owed slot from each of `size` equal strata, and returns the owners.
fn draw_sample(accounts: &Accounts, seed: Digest, size: u32) -> Vec<ProviderId> {
    let owed_count = u64::from(accounts.owed_count());
    let (mut providers, mut provider, mut end_position) = ((0..).map(ProviderId), ProviderId(0), 0);
    let find_owner = |index: u32| {
        let digest = Digest::hash_value("proofledger/v5/heartbeat-sample", &(seed, index));
        let random = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
        let position = (u64::from(index) * owed_count + random % owed_count) / u64::from(size);
        while end_position <= position {
            provider = providers.next().expect("the range is endless");
            let account = accounts.get_account(provider).expect("position is below owed_count");
            end_position += account.owed_slots.len() as u64;
        }
        provider
    };
    (0..size).filter(|_| owed_count > 0).map(find_owner).collect()
}

impl Ledger {
    pub fn heartbeat_samples(&self) -> &Arc<HeartbeatSamples> {
        &self.state.version5.heartbeat_samples
    }

    /// Draws the sample of the period that has just opened.
    pub(crate) fn rotate_heartbeat_samples(&mut self) {
        let (seed, size) = (self.state.open_period.seed, self.epoch.config().heartbeat_sample_size);
        let current = draw_sample(&self.accounts, seed, size);
        let previous = self.heartbeat_samples().current.clone();
        let replaced = std::mem::replace(
            &mut self.state.version5.heartbeat_samples,
            Arc::new(HeartbeatSamples { current, previous }),
        );
        let added = &self.state.version5.heartbeat_samples.current;
        for &provider in replaced.previous.iter().chain(added) {
            self.accounts.edit_account(provider);
        }
    }

    /// Starts an epoch with two equal samples, unless it continues those of its predecessor.
    pub(crate) fn start_heartbeat_samples(&mut self) {
        if self.heartbeat_samples().current.is_empty() {
            self.rotate_heartbeat_samples();
            self.rotate_heartbeat_samples();
        }
    }
}
