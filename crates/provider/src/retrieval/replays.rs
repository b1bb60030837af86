//! Remembers the requests that were served until they expire, in bounded memory.
//!
//! A request that may have been forgotten counts as expired, so its signer signs it again.

use std::collections::{BTreeSet, HashMap};

use proofledger_types::{Account, Round};

/// It takes 15 s of requests at 2 GB/s, which is how old a signer's round gets by default.
const MAX_REQUESTS_PER_SIGNER: usize = 1 << 14;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Freshness {
    New,
    Replayed,
    Forgotten,
}

#[derive(Default)]
struct SignerHistory {
    /// The expiry round and the nonce of each request.
    requests: BTreeSet<(Round, u64)>,
    /// Requests that expire earlier may have been forgotten.
    min_expiry_round: Round,
}

#[derive(Default)]
pub(super) struct ReplayFilter {
    signers: HashMap<Account, SignerHistory>,
    /// The requests that expire by this round are forgotten.
    round: Round,
}

impl ReplayFilter {
    /// Records a request that arrives at the certified `round`.
    pub fn insert_request(
        &mut self,
        round: Round,
        signer: Account,
        (expiry_round, nonce): (Round, u64),
    ) -> Freshness {
        if round > self.round {
            self.round = round;
            self.signers.retain(|_, history| {
                history.requests = history.requests.split_off(&(round + 1, 0));
                !history.requests.is_empty()
            });
        }
        let history = self.signers.entry(signer).or_default();
        if expiry_round <= self.round || expiry_round < history.min_expiry_round {
            return Freshness::Forgotten;
        }
        if !history.requests.insert((expiry_round, nonce)) {
            return Freshness::Replayed;
        }
        if history.requests.len() > MAX_REQUESTS_PER_SIGNER
            && let Some((oldest_round, _)) = history.requests.pop_first()
        {
            history.min_expiry_round = oldest_round + 1;
        }
        Freshness::New
    }
}

#[test]
fn no_request_is_new_twice_and_a_flood_affects_only_its_signer() {
    let mut filter = ReplayFilter::default();
    let [flooder, other] = [0, 1].map(|id| Account::Customer(proofledger_types::CustomerId(id)));
    let requests =
        (0..3 * MAX_REQUESTS_PER_SIGNER as u64).map(|nonce| (Round(100 + nonce / 1000), nonce));
    for request in requests.clone() {
        assert_eq!(filter.insert_request(Round(1), flooder, request), Freshness::New);
    }
    assert_eq!(filter.signers[&flooder].requests.len(), MAX_REQUESTS_PER_SIGNER);
    assert_eq!(filter.insert_request(Round(1), other, (Round(100), 0)), Freshness::New);
    assert_eq!(filter.insert_request(Round(1), other, (Round(100), 0)), Freshness::Replayed);
    for round in [Round(1), Round(140), Round(200), Round(1)] {
        assert!(
            requests.clone().all(|it| filter.insert_request(round, flooder, it) != Freshness::New)
        );
    }
    assert!(filter.signers.values().all(|history| history.requests.is_empty()));
}
