//! Queries for events, refunds and the verdicts of many slots or periods.

use std::num::NonZero;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use proofledger_types::api::{
    ContentQuery, MAX_PAGE_ITEMS, Page, PeriodEvidence, PeriodGroups, Refund, SlotGroup, SlotInfo,
    UnownedSlot, VerdictInfo,
};
use proofledger_types::{
    CertifiedCheckpoint, Checkpoint, Event, EventSubject, LogEntry, LogProof, Obligation, Period,
    Slash, SlotId, VerdictProof,
};

use crate::endpoint::Endpoint;
use crate::{Client, ClientError, Pager};

/// A slash or an event.
pub trait ServedEntry: LogEntry {
    const PROOF_PATH: &str;
}

impl ServedEntry for Slash {
    const PROOF_PATH: &str = "/v1/slashes/proof";
}

impl ServedEntry for Event {
    const PROOF_PATH: &str = "/v1/events/proof";
}

/// Verified entries of a log.
pub struct CertifiedEntries<T> {
    /// Consecutive, and not empty.
    pub entries: Vec<T>,
    /// It lists the last of them.
    pub checkpoint: Checkpoint,
}

/// The query then fails over. It is no fault of the validator, whose backfill may be incomplete.
fn report_absent_states(period: Period) -> ClientError {
    ClientError::InvalidList(format!("it lacks the slots' states in period {period}"))
}

impl Client {
    /// Lists the certified events: all, or those that name `subject`.
    pub fn list_events(&self, subject: Option<EventSubject>) -> Pager<Event> {
        let filter = match subject {
            Some(EventSubject::Provider(provider)) => format!("provider={provider}&"),
            Some(EventSubject::Customer(customer)) => format!("customer={customer}&"),
            Some(EventSubject::Slot(slot)) => format!("slot={slot}&"),
            None => String::new(),
        };
        Pager::new(self, format!("/v1/events?{filter}")).with_binary_encoding()
    }

    /// Lists the certified refunds. A cursor is the sequence number of a slash.
    pub fn list_refunds(&self) -> Pager<Refund> {
        Pager::new(self, "/v1/refunds?".into()).with_empty_pages()
    }

    /// Lists the slashes of `slot`. A cursor is a period, and the limit counts periods.
    pub fn list_slot_slashes(&self, slot: SlotId) -> Pager<Slash> {
        Pager::new(self, format!("/v1/slots/{slot}/slashes?"))
            .with_binary_encoding()
            .with_empty_pages()
    }

    pub fn list_unowned_slots(&self) -> Pager<UnownedSlot> {
        Pager::new(self, "/v1/unowned-slots?".into())
    }

    /// Lists the owed and offered slots that match one of 1 to 384 `contents`.
    pub fn list_slot_matches(&self, contents: &[ContentQuery]) -> Pager<SlotInfo> {
        let items = contents
            .iter()
            .map(|query| format!("{}:{:08x}", query.provider, query.commitment_prefix));
        Pager::new(self, format!("/v1/slot-matches?contents={}&", Vec::from_iter(items).join(",")))
    }

    /// Returns, verified, the first of the slashes or events with `sequences`, and as many further ones
    /// as one answer has. Slashes of protocol version 1 have no such proof.
    pub async fn get_certified_entries<T: ServedEntry>(
        &self,
        sequences: Range<u64>,
    ) -> Result<CertifiedEntries<T>, ClientError> {
        let Range { start, end } = sequences;
        let limit = end.saturating_sub(start).min(MAX_PAGE_ITEMS as u64);
        let path = &format!("{}?cursor={start}&limit={limit}", T::PROOF_PATH);
        self.fetch_from_any(|endpoint| async move {
            let proof: LogProof<T> = endpoint.fetch_binary(path).await?;
            proof.verify_segments().map_err(|error| endpoint.to_invalid_response(error))?;
            self.shared.verify_certificate(endpoint, &proof.certified).await?;
            let checkpoint = proof.certified.checkpoint.clone();
            let entries =
                proof.into_entries().filter(|entry| (start..end).contains(&entry.get_sequence()));
            let entries = Vec::from_iter(entries);
            if entries.is_empty()
                || !entries.iter().map(T::get_sequence).eq((start..).take(entries.len()))
            {
                return Err(endpoint.to_invalid_response(format!("it omits entries of {path}")));
            }
            Ok(CertifiedEntries { entries, checkpoint })
        })
        .await
    }

    /// Returns, verified, the groups of the certified `period` from index `cursor` on: at least one,
    /// unless none is left. With `needs_states`, each has the states of its slots.
    pub async fn get_slot_groups(
        &self,
        period: Period,
        cursor: u32,
        needs_states: bool,
    ) -> Result<PeriodGroups, ClientError> {
        let path = &format!("/v1/periods/{period}/groups?cursor={cursor}&states={needs_states}");
        self.fetch_from_any(|endpoint| async move {
            let answer: PeriodGroups = endpoint.fetch_binary(path).await?;
            self.verify_closing_certificate(endpoint, &answer.certified, period).await?;
            let (checkpoint, groups) = (&answer.certified.checkpoint, &answer.groups);
            let verified = groups.iter().try_for_each(|group| group.verify_contents(checkpoint));
            verified.map_err(|error| endpoint.to_invalid_response(error))?;
            let is_complete = groups.is_empty() == (cursor >= SlotGroup::count_groups(checkpoint))
                && groups.iter().zip(cursor..).all(|(group, index)| {
                    group.index == index && group.states.is_empty() != needs_states
                });
            let report_omission =
                || endpoint.to_invalid_response(format!("it omits parts of {path}"));
            is_complete.then_some(answer).ok_or_else(report_omission)
        })
        .await
    }

    /// Returns, verified, the evidence for those of 1 to 512 ascending `slots` that existed in the
    /// certified `period`. With `needs_states`, it has their states if the period has any.
    pub async fn get_period_evidence(
        &self,
        period: Period,
        slots: &[SlotId],
        needs_states: bool,
    ) -> Result<PeriodEvidence, ClientError> {
        let list = Vec::from_iter(slots.iter().map(ToString::to_string)).join(",");
        let path = &format!("/v1/periods/{period}/evidence?slots={list}");
        self.fetch_from_any(|endpoint| async move {
            let answer: PeriodEvidence = endpoint.fetch_binary(path).await?;
            self.verify_closing_certificate(endpoint, &answer.certified, period).await?;
            let (_, verdicts) =
                answer.verify_contents().map_err(|error| endpoint.to_invalid_response(error))?;
            let checkpoint = &answer.certified.checkpoint;
            let is_decided = |&slot: &SlotId| {
                checkpoint.find_chunk_index(Obligation::Proof { slot, period }).is_some()
            };
            if !verdicts
                .iter()
                .map(|verdict| verdict.slot)
                .eq(slots.iter().copied().filter(is_decided))
            {
                return Err(
                    endpoint.to_invalid_response("the evidence is not of the requested slots")
                );
            }
            let lacks_states = checkpoint.get_logs().is_some()
                && verdicts.iter().any(|verdict| verdict.state.is_none());
            if needs_states && lacks_states {
                Err(report_absent_states(period))
            } else {
                Ok(answer)
            }
        })
        .await
    }

    async fn verify_closing_certificate(
        &self,
        endpoint: &Endpoint,
        certified: &CertifiedCheckpoint,
        period: Period,
    ) -> Result<(), ClientError> {
        if certified.checkpoint.closed_period.is_none_or(|closed| closed.period != period) {
            return Err(endpoint
                .to_invalid_response(format!("the checkpoint does not close period {period}")));
        }
        self.shared.verify_certificate(endpoint, certified).await
    }

    /// Returns the verdict on `slot` in each of up to 256 certified `periods`, in which it existed. With
    /// `needs_states`, each has the slot's state if its period has one.
    ///
    /// Each checkpoint and its chunks are verified, but not every `certificate`: from protocol version 5
    /// on, the last one authenticates the others.
    pub async fn get_slot_verdicts(
        &self,
        slot: SlotId,
        periods: Range<Period>,
        needs_states: bool,
    ) -> Result<Vec<VerdictProof>, ClientError> {
        let (periods, count) = (&periods, periods.len());
        let path = &format!("/v1/slots/{slot}/verdicts?cursor={}&limit={count}", periods.start);
        self.fetch_from_any(|endpoint| async move {
            let page: Page<VerdictInfo> = endpoint.fetch_binary(path).await?;
            let proofs = Vec::from_iter(page.items.into_iter().map(|info| info.proof));
            let expected = periods.clone().map(|period| Obligation::Proof { slot, period });
            if !proofs.iter().map(|proof| proof.obligation).eq(expected) {
                return Err(ClientError::InvalidList(format!("it omits periods of {periods:?}")));
            }
            if let Some(index) =
                proofs.iter().position(|proof| needs_states && proof.lacks_slot_state())
            {
                return Err(report_absent_states(periods.start + index as Period));
            }
            let verified = proofs.iter().try_for_each(|proof| proof.verify_path().map(drop));
            verified.map_err(|error| endpoint.to_invalid_response(error))?;
            self.verify_period_chain(endpoint, &proofs).await.map(|()| proofs)
        })
        .await
    }

    /// Authenticates the checkpoints of `proofs`, which close consecutive periods.
    async fn verify_period_chain(
        &self,
        endpoint: &Endpoint,
        proofs: &[VerdictProof],
    ) -> Result<(), ClientError> {
        let Some(last) = proofs.last() else { return Ok(()) };
        // That also follows the handovers which the others need.
        self.shared.verify_certificate(endpoint, &last.certified).await?;
        let unlinked = proofs.array_windows().filter_map(|[earlier, later]| {
            let is_linked =
                earlier.certified.checkpoint.is_period_before(&later.certified.checkpoint);
            (!is_linked).then(|| earlier.certified.clone())
        });
        let verify_certificate = |certified: CertifiedCheckpoint| {
            let shared = self.shared.clone();
            let task = tokio::task::spawn_blocking(move || certified.verify(&shared.chain));
            async { task.await.expect("a verification neither panics nor is cancelled") }
        };
        let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let results = stream::iter(Vec::from_iter(unlinked))
            .map(verify_certificate)
            .buffer_unordered(thread_count);
        results.try_collect().await.map_err(|error| endpoint.to_invalid_response(error))
    }
}
