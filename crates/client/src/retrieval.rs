//! Verified downloads of slots from their providers, with extent challenges as the last resort.

mod error;
mod escalation;
mod extent_set;
mod partial_file;
mod progress;
mod queries;
mod source;
mod transfer;

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::compact::{ExtentRun, LEAF_BYTES, MAX_RUN_EXTENTS};
use proofledger_types::{
    Account, Digest, ProofScheme, ProviderId, Requester, SigningKey, SlotContent, SlotId,
};
use tokio::sync::{OnceCell, Semaphore};

pub use self::error::{PermissionFault, RetrievalError};
pub use self::escalation::{ChallengeResult, ExtentChallenge};
use self::partial_file::{OutputState, PartialFile};
pub use self::queries::SlotTerms;
use self::source::ProviderSource;
use self::transfer::Transfer;
use crate::{Client, ClientError};

/// The concurrent requests of one [`Retriever`]. Each holds a buffer of up to 2 MiB.
const MAX_REQUESTS: usize = 8;

#[derive(Clone, Debug)]
pub struct RetrievalConfig {
    /// Whether each extent that the provider does not deliver becomes a challenge. So do the remaining
    /// ones once it has delivered, for `timeout`, at less than a quarter of the rate of challenges.
    pub escalate: bool,
    /// A provider that delivers less than one extent, over all files, in this time withholds the rest.
    pub timeout: Duration,
    /// Replaces the URL that the provider has published, and may have a private address.
    pub url: Option<String>,
}

impl Default for RetrievalConfig {
    fn default() -> Self {
        Self { escalate: false, timeout: Duration::from_secs(30), url: None }
    }
}

/// What to download, and where to store it.
#[derive(Clone, Debug)]
pub struct FileRequest {
    pub slot: SlotId,
    /// As `proofledger commitment` printed it.
    pub mask_key: Digest,
    /// The commitment that the caller has computed from the file, and never one from the ledger. A byte
    /// range needs it. Without it and `size_bytes`, a whole file is hashed again to check `mask_key`.
    pub commitment: Option<Digest>,
    /// Replaces a tuple `commitment` for a slot of an earlier kind.
    pub keyed_commitment: Option<Digest>,
    /// The size of the file, likewise. A slot can have the right commitment with a wrong size, so a byte
    /// range that reaches the file's last 32 bytes needs it.
    pub size_bytes: Option<u64>,
    /// The offset of the first byte to store.
    pub offset: u64,
    /// The number of bytes to store. With `None`, all from `offset` on.
    pub length: Option<u64>,
    /// Its directory must exist.
    pub output: PathBuf,
    /// Whether to replace an `output` that has other content.
    pub overwrite: bool,
}

impl FileRequest {
    /// Returns the request for a whole file.
    pub fn new(slot: SlotId, mask_key: Digest, output: impl Into<PathBuf>) -> Self {
        let output = output.into();
        Self {
            slot,
            mask_key,
            commitment: None,
            keyed_commitment: None,
            size_bytes: None,
            offset: 0,
            length: None,
            output,
            overwrite: false,
        }
    }

    /// Fails for a part of a file that the request's own values cannot authenticate.
    fn get_byte_range(&self, size_bytes: u64) -> Result<Range<u64>, RetrievalError> {
        let slot = self.slot;
        let end = self.length.map_or(Some(size_bytes), |length| self.offset.checked_add(length));
        match end.filter(|&end| self.offset <= end && end <= size_bytes) {
            Some(end) if (self.offset, end) == (0, size_bytes) => Ok(0..end),
            Some(_) if self.commitment.or(self.keyed_commitment).is_none() => {
                Err(RetrievalError::UncheckedMaskKey { slot })
            }
            Some(end) if self.size_bytes.is_none() && size_bytes - end < LEAF_BYTES as u64 => {
                Err(RetrievalError::UncheckedSize { slot })
            }
            Some(end) => Ok(self.offset..end),
            None => Err(RetrievalError::InvalidRange {
                offset: self.offset,
                length: self.length,
                size_bytes,
            }),
        }
    }
}

/// The progress of one file.
#[derive(Clone, Debug)]
pub enum RetrievalEvent {
    /// The output has `size_bytes`, of which an interrupted download has left `resumed_bytes`.
    Started { size_bytes: u64, resumed_bytes: u64 },
    /// This many further bytes are verified and written.
    Verified { byte_count: u64 },
    /// Challenges follow, because the provider has not delivered `extent_count` extents.
    Escalating { extent_count: u64, cause: String },
    /// A challenge was filed, and again when it has its result.
    Challenge(ExtentChallenge),
}

type EventHandler<'a> = &'a (dyn Fn(RetrievalEvent) + Send + Sync);

/// Where the bytes of a stored file came from.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct RetrievalReport {
    pub size_bytes: u64,
    /// The output existed with the right content, so nothing was downloaded.
    pub was_present: bool,
    pub resumed_bytes: u64,
    pub downloaded_bytes: u64,
    pub escalated_bytes: u64,
    pub challenges: Vec<ExtentChallenge>,
}

type SourceCell = Arc<OnceCell<Arc<ProviderSource>>>;

/// Downloads files with one key. Concurrent downloads share its connections and its 16 MiB of buffers.
pub struct Retriever {
    client: Client,
    key: SigningKey,
    config: RetrievalConfig,
    /// The account that has `key`, once that is confirmed.
    signer: Mutex<Option<Account>>,
    sources: Mutex<HashMap<ProviderId, SourceCell>>,
    request_permits: Semaphore,
    idle_buffers: Mutex<Vec<Vec<u8>>>,
    challenge_permits: Semaphore,
    filed_challenge_count: AtomicU64,
}

impl Retriever {
    /// `key` is the current key of the customer, or of the provider that a permission names.
    pub fn new(client: &Client, key: SigningKey, config: RetrievalConfig) -> Self {
        Self {
            client: client.clone(),
            key,
            config,
            signer: Mutex::default(),
            sources: Mutex::default(),
            request_permits: Semaphore::new(MAX_REQUESTS),
            idle_buffers: Mutex::default(),
            challenge_permits: Semaphore::new(escalation::count_challenge_permits(client)),
            filed_challenge_count: 0.into(),
        }
    }

    /// Stores the verified bytes of `request` at its `output`, which appears only when it is complete
    /// and synced. After an error or a cancellation, the same call resumes from a hidden file beside it.
    pub async fn retrieve_file(
        &self,
        requester: Requester,
        request: &FileRequest,
        handle_event: impl Fn(RetrievalEvent) + Send + Sync,
    ) -> Result<RetrievalReport, RetrievalError> {
        self.store_file(requester, request, self.config.escalate, &handle_event).await
    }

    /// Is [`Self::retrieve_file`] without challenges, for a file that another slot may deliver sooner.
    pub async fn retrieve_directly(
        &self,
        requester: Requester,
        request: &FileRequest,
        handle_event: impl Fn(RetrievalEvent) + Send + Sync,
    ) -> Result<RetrievalReport, RetrievalError> {
        self.store_file(requester, request, false, &handle_event).await
    }

    async fn store_file(
        &self,
        requester: Requester,
        request: &FileRequest,
        escalate: bool,
        handle_event: EventHandler<'_>,
    ) -> Result<RetrievalReport, RetrievalError> {
        self.check_key(requester.get_signer()).await?;
        let terms = self.client.get_slot_terms(request.slot).await?;
        check_content(request, &terms)?;
        let (content, byte_range) =
            (terms.content, request.get_byte_range(terms.content.size_bytes)?);
        let size_bytes = byte_range.end - byte_range.start;
        let mut copy = request.clone();
        // A provider's daemon checks a tuple root before it accepts the slot. The file is still hashed.
        if matches!(requester, Requester::Grantee(_))
            && copy.commitment.is_none()
            && size_bytes == content.size_bytes
        {
            (copy.commitment, copy.size_bytes) = (Some(content.commitment), None);
        }
        let (file, pending) = match run_blocking(move || {
            PartialFile::open(&copy, content, byte_range)
        })
        .await?
        {
            OutputState::Partial(file, pending) => (file, pending),
            OutputState::Complete => {
                return Ok(RetrievalReport { size_bytes, was_present: true, ..Default::default() });
            }
        };
        let resumed_bytes = size_bytes - file.count_bytes(&pending);
        handle_event(RetrievalEvent::Started { size_bytes, resumed_bytes });
        let mut transfer = Transfer {
            retriever: self,
            requester,
            slot: request.slot,
            content,
            file: file.clone(),
            pending,
            report: RetrievalReport { size_bytes, resumed_bytes, ..Default::default() },
            handle_event,
            is_slow: false,
        };
        let result = transfer.fill_file(terms, escalate).await;
        // After an error, the job of another request may hold the file until the process exits.
        run_blocking(move || {
            result.and_then(|()| file.finish()).inspect_err(|_| file.remove_if_unused())
        })
        .await?;
        Ok(transfer.report)
    }

    /// A buffer has room for any run from the start, because growing it would leave unused copies.
    fn take_buffer(&self) -> Vec<u8> {
        let longest = ExtentRun { first_extent: 0, extent_count: MAX_RUN_EXTENTS };
        let create_buffer = || Vec::with_capacity(longest.compute_max_body_bytes(u64::MAX));
        self.idle_buffers.lock().pop().unwrap_or_else(create_buffer)
    }

    /// Without this, the refusals of a wrong key would look like a provider that withholds the file.
    async fn check_key(&self, account: Account) -> Result<(), RetrievalError> {
        if *self.signer.lock() != Some(account) {
            let (expected, actual) =
                (self.client.get_account_key(account).await?, self.key.public_key());
            if expected != actual {
                return Err(RetrievalError::WrongKey { account, expected, actual });
            }
            self.client.shared.add_account(account, &self.key);
            *self.signer.lock() = Some(account);
        }
        Ok(())
    }

    /// Returns the source of `provider`. If that is still `failed`, its URL is looked up again.
    async fn get_source(
        &self,
        provider: ProviderId,
        failed: Option<&Arc<ProviderSource>>,
    ) -> Result<Arc<ProviderSource>, ClientError> {
        let fetch_url = async || match &self.config.url {
            Some(url) => Ok(Some(url.clone())),
            None => self.client.get_provider_url(provider).await,
        };
        let create_source = |url| {
            let must_be_public = self.config.url.is_none()
                && !self.client.chain().address_book().allows_private_addresses();
            Arc::new(ProviderSource::new(
                &self.client,
                provider,
                url,
                must_be_public,
                self.config.timeout,
            ))
        };
        let cell = self.sources.lock().entry(provider).or_default().clone();
        let source = cell.get_or_try_init(async || fetch_url().await.map(create_source)).await?;
        if failed.is_some_and(|failed| Arc::ptr_eq(failed, source))
            && let url = fetch_url().await?
            && url != source.url
        {
            let source = create_source(url);
            self.sources.lock().insert(provider, Arc::new(source.clone().into()));
            return Ok(source);
        }
        Ok(source.clone())
    }
}

/// Fails unless the slot can have the requested file. The first extent shows the rest.
fn check_content(request: &FileRequest, terms: &SlotTerms) -> Result<(), RetrievalError> {
    let (slot, SlotContent { commitment: actual, size_bytes }) = (request.slot, terms.content);
    if terms.scheme != ProofScheme::Compact {
        return Err(RetrievalError::UnsupportedScheme { slot, scheme: terms.scheme });
    }
    // All commitments of one file share their first half.
    match request.commitment.filter(|expected| expected.0[..16] != actual.0[..16]) {
        Some(expected) => Err(RetrievalError::WrongCommitment { slot, expected, actual }),
        None => match request.size_bytes.filter(|&expected| expected != size_bytes) {
            Some(expected) => Err(RetrievalError::WrongSize { slot, expected, actual: size_bytes }),
            None => Ok(()),
        },
    }
}

async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(job).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}
