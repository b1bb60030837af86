//! Limits the memory of all unfinished answers together.
//!
//! A faulty validator can hold its share for as long as its requests last. So a full budget evicts
//! from the validator that holds the most, instead of refusing whichever answer grows next.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use proofledger_types::ValidatorId;
use tokio_util::sync::CancellationToken;

type ReservationId = u64;

#[derive(Default)]
struct Holdings {
    next_id: ReservationId,
    total_bytes: usize,
    reservations: BTreeMap<(ValidatorId, ReservationId), (usize, CancellationToken)>,
}

impl Holdings {
    /// Evicts the largest reservation of the validator with the largest sum.
    fn evict_reservation(&mut self) {
        let mut sums = BTreeMap::<_, usize>::new();
        for (&(validator, _), (byte_count, _)) in &self.reservations {
            *sums.entry(validator).or_default() += byte_count;
        }
        let largest = self.reservations.iter().max_by_key(|(key, entry)| (sums[&key.0], entry.0));
        let key = *largest.expect("total_bytes is the sum of the reservations").0;
        self.remove_reservation(key).inspect(CancellationToken::cancel);
    }

    fn remove_reservation(
        &mut self,
        key: (ValidatorId, ReservationId),
    ) -> Option<CancellationToken> {
        let (byte_count, eviction) = self.reservations.remove(&key)?;
        self.total_bytes -= byte_count;
        Some(eviction)
    }
}

pub(crate) struct ByteBudget {
    pub max_bytes: usize,
    holdings: Mutex<Holdings>,
}

impl ByteBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, holdings: Mutex::default() }
    }

    /// Returns an empty reservation for an answer of `validator`.
    pub fn create_reservation(&self, validator: ValidatorId) -> Reservation<'_> {
        Reservation { budget: self, validator, entry: None }
    }
}

pub(crate) struct Reservation<'a> {
    budget: &'a ByteBudget,
    validator: ValidatorId,
    entry: Option<(ReservationId, CancellationToken)>,
}

impl Reservation<'_> {
    /// Changes the reserved size. That can evict this reservation or others.
    pub fn set_size(&mut self, byte_count: usize) {
        let mut holdings = self.budget.holdings.lock();
        let (id, eviction) = self.entry.get_or_insert_with(|| {
            holdings.next_id += 1;
            (holdings.next_id, CancellationToken::new())
        });
        if eviction.is_cancelled() {
            return;
        }
        holdings.remove_reservation((self.validator, *id));
        holdings.reservations.insert((self.validator, *id), (byte_count, eviction.clone()));
        holdings.total_bytes += byte_count;
        while holdings.total_bytes > self.budget.max_bytes {
            holdings.evict_reservation();
        }
    }

    /// Returns `None` once the reservation is evicted. The caller must then free its memory.
    pub async fn run_until_evicted<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        match &self.entry {
            Some((_, eviction)) => eviction.run_until_cancelled(future).await,
            None => Some(future.await),
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if let Some((id, _)) = self.entry {
            self.budget.holdings.lock().remove_reservation((self.validator, id));
        }
    }
}

#[tokio::test]
async fn full_budget_evicts_from_the_validator_that_holds_the_most() {
    let budget = ByteBudget::new(100);
    let reservations = [(0, 25), (0, 35), (0, 20), (1, 40)].map(|(validator, byte_count)| {
        let mut reservation = budget.create_reservation(ValidatorId(validator));
        reservation.set_size(byte_count);
        reservation
    });
    for (reservation, is_evicted) in reservations.iter().zip([false, true, false, false]) {
        assert_eq!(reservation.run_until_evicted(async {}).await.is_none(), is_evicted);
    }
    drop(reservations);
    assert_eq!(budget.holdings.lock().total_bytes, 0);
}
