//! Reports the offers to the provider, and why each one is not owed yet. The session accepts them.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use proofledger_client::{OfferState, PendingOffer, ProviderSession};
use proofledger_types::{Digest, OfferOrigin, SlotId, files};
use serde::{Deserialize, Serialize};
use tracing::{error, info, warn};

use crate::acceptance::AcceptanceGate;
use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_poll;
use crate::slashes::format_slots;
use crate::state_file::StateFile;

pub const OFFERS_FILE_NAME: &str = "offers-v1.json";
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the share of CPU that the checks take while many offers are pending.
const CHECK_INTERVAL_PER_OFFER: Duration = Duration::from_micros(20);
/// Further reasons are only counted in the metrics.
const MAX_REPORTED_REASONS: usize = 1000;

/// Why the daemon has not accepted some offers. `provider status` reads it.
#[derive(Default, Serialize, Deserialize)]
pub struct OfferReasons {
    chain_id: Digest,
    /// By the `sequence` of the offer.
    pub reasons: BTreeMap<u64, String>,
}

impl OfferReasons {
    /// Returns no reasons unless a daemon of chain `chain_id` has used `state_directory`.
    pub fn read_file(state_directory: &Path, chain_id: Digest) -> Self {
        let stored = files::read_json::<Self>(&state_directory.join(OFFERS_FILE_NAME)).ok();
        stored.filter(|stored| stored.chain_id == chain_id).unwrap_or_default()
    }
}

pub struct OfferMonitor<'a> {
    metrics: &'a Metrics,
    chain_id: Digest,
    /// Whether each offer of the last check, by `sequence`, was accepted.
    known_offers: HashMap<u64, bool>,
    reasons_file: StateFile,
    log_limit: LogLimit,
}

impl<'a> OfferMonitor<'a> {
    pub fn new(chain_id: Digest, reasons_file: StateFile, metrics: &'a Metrics) -> Self {
        let (known_offers, log_limit) = Default::default();
        Self { metrics, chain_id, known_offers, reasons_file, log_limit }
    }

    pub async fn monitor_offers(
        mut self,
        session: &ProviderSession,
        gate: &AcceptanceGate,
    ) -> Infallible {
        loop {
            let offers = session.list_offers();
            self.update_gauges(&offers);
            self.report_changes(&offers);
            self.report_reasons(&offers, gate);
            if !offers.is_empty() {
                tokio::time::sleep(CHECK_INTERVAL_PER_OFFER * offers.len() as u32).await;
            }
            wait_for_poll(CHECK_INTERVAL).await;
        }
    }

    fn update_gauges(&self, offers: &[PendingOffer]) {
        let count = |is_counted: fn(&PendingOffer) -> bool| {
            offers.iter().filter(|pending| is_counted(pending)).count() as u64
        };
        let metrics = self.metrics;
        metrics.pending_offers.set(count(|pending| !pending.offer.is_accepted));
        metrics.accepted_offers.set(count(|pending| pending.offer.is_accepted));
        metrics
            .offers_without_file
            .set(count(|pending| matches!(pending.state, OfferState::EvidenceFailed(_))));
        metrics.declined_offers.set(count(|pending| pending.state == OfferState::Declined));
        metrics
            .offers_without_collateral
            .set(count(|pending| pending.state == OfferState::InsufficientCollateral));
        metrics
            .released_slots
            .set(count(|pending| pending.offer.origin == OfferOrigin::InsufficientCollateral));
    }

    fn report_changes(&mut self, offers: &[PendingOffer]) {
        let [mut offered, mut released, mut accepted] = <[Vec<SlotId>; 3]>::default();
        for PendingOffer { offer, .. } in offers {
            let was_accepted = self.known_offers.get(&offer.sequence);
            match (was_accepted, offer.origin) {
                (None, OfferOrigin::Market) => offered.push(offer.slot),
                (None, OfferOrigin::InsufficientCollateral) => released.push(offer.slot),
                (Some(_), _) => {}
            }
            if offer.is_accepted && was_accepted != Some(&true) {
                accepted.push(offer.slot);
            }
        }
        if !offered.is_empty() {
            info!("offered: slots {}", format_slots(offered.iter()));
        }
        if !released.is_empty() {
            error!(
                "released for lack of collateral: slots {}; keep their files, because the daemon \
                 accepts them again after `market add-collateral`",
                format_slots(released.iter())
            );
        }
        if !accepted.is_empty() {
            info!(
                "accepted, and owed from the next period: slots {}",
                format_slots(accepted.iter())
            );
        }
        let offers = offers.iter().map(|pending| &pending.offer);
        self.known_offers = offers.map(|offer| (offer.sequence, offer.is_accepted)).collect();
    }

    fn report_reasons(&mut self, offers: &[PendingOffer], gate: &AcceptanceGate) {
        let is_blocked = |pending: &&PendingOffer| {
            !matches!(pending.state, OfferState::Checking | OfferState::Sent | OfferState::Accepted)
        };
        let mut current = OfferReasons { chain_id: self.chain_id, ..OfferReasons::default() };
        for PendingOffer { offer, state } in
            offers.iter().filter(is_blocked).take(MAX_REPORTED_REASONS)
        {
            let reason = match gate.get_decline_reason(offer.slot) {
                Some(reason) if *state == OfferState::Declined => format!("{state}: {reason}"),
                _ => state.to_string(),
            };
            let line = format!("the offer of slot {} is pending: {reason}", offer.slot);
            if self.log_limit.admit_line(&line) {
                warn!("{line}");
            }
            current.reasons.insert(offer.sequence, reason);
        }
        self.reasons_file.write_value(&current);
    }
}
