//! The state that all connections of one client share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use proofledger_types::api::Account;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::input_gate::InputGate;
use super::usage::RESOURCE_COUNT;
use super::verification_meter::VerificationMeter;
use crate::ApiConfig;
use crate::error::{ApiResult, ErrorCode};

pub const POOL_COUNT: usize = 5;
/// The first pools are those of providers and customers.
pub const ACCOUNT_POOL_COUNT: usize = 2;
/// A client may send the requests of this much time at once.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Each thread keeps the working memory of its last jobs, so more threads would take one account
/// above its memory limit (journal/share-limits.md).
const MAX_THREADS_PER_ACCOUNT: usize = 2;
/// A job takes the fraction of a client's permits that one thread is of its limit.
const THREAD_PERMIT_COUNT: usize = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display)]
pub enum ClientId {
    Address(IpAddr),
    Account(Account),
    /// The connections of an address until their first request. It has only a share of CPU time.
    Handshakes(IpAddr),
    /// The connections with a handshake credential, until their first request. Anyone who reads
    /// that credential can replay it, so this client has nothing in common with the account, and
    /// repeated credentials have one of their own.
    #[display("{account}")]
    AccountHandshakes {
        account: Account,
        is_repeated: bool,
    },
}

fn to_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        // One host can use every address of its /64 prefix.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl ClientId {
    pub fn from_address(address: IpAddr) -> Self {
        Self::Address(to_prefix(address))
    }

    pub fn from_handshake_address(address: IpAddr) -> Self {
        Self::Handshakes(to_prefix(address))
    }

    pub fn is_handshake(self) -> bool {
        matches!(self, Self::Handshakes(_) | Self::AccountHandshakes { .. })
    }

    pub fn get_pool_index(self) -> usize {
        match self {
            Self::Account(Account::Provider(_)) => 0,
            Self::Account(Account::Customer(_)) => 1,
            Self::Address(_) => 2,
            Self::Handshakes(_) | Self::AccountHandshakes { is_repeated: true, .. } => 3,
            Self::AccountHandshakes { is_repeated: false, .. } => 4,
        }
    }
}

pub struct Client {
    pub(super) id: ClientId,
    /// The accounts whose shares it has. A gateway has several, and an address has none.
    pub(super) accounts: Mutex<BTreeSet<Account>>,
    /// The sum of the weights of `accounts`.
    pub(super) weight: AtomicU64,
    /// Changes only under the lock of the resource table.
    pub(super) usage: [AtomicUsize; RESOURCE_COUNT],
    /// Its position in each [`super::fair_queue::FairQueue`], by the queue's name.
    pub(super) virtual_times: Mutex<Vec<(&'static str, [u128; 2])>>,
    /// When the client has its whole burst again (the generic cell rate algorithm).
    pub(super) replenished_at: Mutex<Instant>,
    /// By the name of the work queue.
    thread_permits: Mutex<BTreeMap<&'static str, Arc<Semaphore>>>,
    pub(super) input_gate: InputGate,
    pub verification_meter: Mutex<VerificationMeter>,
}

impl Client {
    pub(super) fn new(id: ClientId) -> Self {
        let (accounts, weight, usage, virtual_times, thread_permits, input_gate) =
            Default::default();
        let replenished_at = Instant::now().into();
        Self {
            id,
            accounts,
            weight,
            usage,
            virtual_times,
            replenished_at,
            thread_permits,
            input_gate,
            verification_meter: Mutex::default(),
        }
    }

    /// Waits until the client occupies fewer than [`MAX_THREADS_PER_ACCOUNT`] threads per account
    /// in the work queue `queue_name`.
    pub(super) async fn acquire_thread_permit(
        &self,
        queue_name: &'static str,
    ) -> OwnedSemaphorePermit {
        let thread_limit = MAX_THREADS_PER_ACCOUNT * self.count_accounts();
        let permit_count = THREAD_PERMIT_COUNT.div_ceil(thread_limit) as u32;
        let create_permits = || Semaphore::new(THREAD_PERMIT_COUNT).into();
        let permits =
            self.thread_permits.lock().entry(queue_name).or_insert_with(create_permits).clone();
        let permit = permits.acquire_many_owned(permit_count).await;
        permit.expect("the semaphore is never closed")
    }

    /// Returns whether the client has shown the latest credential of `account`.
    pub fn has_account(&self, account: Account) -> bool {
        self.accounts.lock().contains(&account)
    }

    /// Returns the factor of its limits, which is at least 1.
    pub(super) fn count_accounts(&self) -> usize {
        self.accounts.lock().len().max(1)
    }

    /// Returns `amount` per unit of weight, with 32 fractional bits.
    pub(super) fn divide_by_weight(&self, amount: u128) -> u128 {
        (amount << 32) / u128::from(self.weight.load(Relaxed).max(1))
    }

    /// Counts one request against the rate limit.
    pub fn admit_request(&self, config: &ApiConfig, now: Instant) -> ApiResult<()> {
        let rate = config.max_requests_per_second_per_client.get();
        let mut replenished_at = self.replenished_at.lock();
        let next =
            now.max(*replenished_at) + Duration::from_secs(1) / rate / self.count_accounts() as u32;
        if next > now + BURST_DURATION {
            return Err(ErrorCode::ClientLimit.with_message(format_args!(
                "client {} exceeds max_requests_per_second_per_client = {rate}",
                self.id
            )));
        }
        *replenished_at = next;
        Ok(())
    }
}
