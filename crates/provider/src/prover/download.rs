//! Reads files for the retrieval server, after all evidence.
//!
//! The first extent of a run is built as the answer to a challenge is, which finds an intact copy and
//! its tree. The other extents come from the same path, and are verified against that extent's proof.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::compact::{ExtentProof, FileKeys, RunPart};
use proofledger_types::{
    ChallengeId, Digest, Evidence, Obligation, OwedSlot, ProofScheme, Round, Statement,
};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use super::Prover;
use super::request::Request;
use crate::content_key::ContentKey;
use crate::jobs::ReadLeaves;
use crate::log_limit::LogLimit;

/// It is below a customer's default timeout, so that the customer learns the cause.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

pub enum DownloadFailure {
    /// No copy has the extent intact.
    Unreadable,
    TimedOut,
}

/// A file that has given a valid extent.
pub struct DownloadFile {
    request: Request,
    path: Arc<Path>,
    keys: OnceCell<Option<FileKeys>>,
}

pub struct DownloadReader {
    prover: Arc<Prover>,
    /// They bound the reads whose connection has closed.
    task_permits: Arc<Semaphore>,
    log_limit: LogLimit,
}

impl DownloadReader {
    pub fn new(prover: &Arc<Prover>, max_connections: usize) -> Self {
        let task_permits = Semaphore::new(2 * max_connections).into();
        Self { prover: prover.clone(), task_permits, log_limit: LogLimit::default() }
    }

    /// A cancelled call kills its worker, and evidence from that file waits until the worker has
    /// exited. So a read continues when its client disconnects.
    async fn run_detached<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let permit = self.task_permits.clone().acquire_owned().await.ok()?;
        tokio::spawn(async move { (timeout(READ_TIMEOUT, read).await.ok(), permit).0 })
            .await
            .ok()?
    }

    pub async fn open_extent(
        &self,
        OwedSlot { slot, content }: OwedSlot,
        extent_index: u64,
    ) -> Result<(ExtentProof, Arc<DownloadFile>), DownloadFailure> {
        let (obligation, scheme) =
            (Obligation::Response { challenge: ChallengeId(0) }, ProofScheme::Compact);
        let statement = Statement::new(obligation, Digest::default(), content, scheme);
        let request = Request {
            slot,
            statement: Statement { extent_index: Some(extent_index), ..statement },
            key: ContentKey::from_commitment(scheme, content.commitment),
            deadline_round: Round::MAX,
            is_acceptance: false,
            is_download: true,
        };
        let prover = self.prover.clone();
        let result = self.run_detached(async move {
            prover.first_catalog_read.get_or_init(|| prover.read_catalog()).await;
            let (evidence, lease) = prover.build_evidence(request, &Default::default()).await?;
            Ok::<_, String>((evidence, lease.get_path().clone()))
        });
        match result.await.ok_or(DownloadFailure::TimedOut)? {
            Ok((Evidence::Extent(proof), path)) => {
                Ok((proof, Arc::new(DownloadFile { request, path, keys: OnceCell::new() })))
            }
            Ok(_) => unreachable!("the evidence of an extent is its proof"),
            Err(cause) => {
                if self.log_limit.admit_line(&cause) {
                    tracing::warn!(
                        cause,
                        "cannot serve extent {extent_index} of slot {slot}; restore the file"
                    );
                }
                Err(DownloadFailure::Unreadable)
            }
        }
    }

    /// Returns the masked leaves of `part`, or zeros if the file has other bytes there.
    pub async fn read_leaves(
        &self,
        file: &Arc<DownloadFile>,
        part: RunPart,
    ) -> io::Result<Vec<u8>> {
        let (prover, file) = (self.prover.clone(), file.clone());
        let result = self.run_detached(async move {
            let DownloadFile { request, path, keys } = &*file;
            let keys = *keys.get_or_init(|| prover.find_file_keys(request)).await;
            let job = ReadLeaves { keys, content: request.statement.content, part };
            prover.scheduler.run_job(path, request.build_demand(), &job).await
        });
        result.await.ok_or(io::ErrorKind::TimedOut)?
    }
}

impl Prover {
    /// A small file has no summary in memory, and its keys are quickly derived again.
    async fn find_file_keys(&self, request: &Request) -> Option<FileKeys> {
        if !request.is_large() {
            return None;
        }
        let summary = self.load_summary(request).await.or_else(|| self.get_coarse_summary(request));
        summary?.find_header().map(|header| header.keys())
    }
}
