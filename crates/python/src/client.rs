//! The class `Client`.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::{Client as SdkClient, ClientConfig, ClientError};
use proofledger_evidence::EvidenceFile;
use proofledger_query::{
    CertifiedSlashReader, Connection, LogReader, ProofReader, find_replaced_entries,
    wait_for_verdict,
};
use proofledger_types::{
    ChallengeId, Checkpoint, CustomerId, Event, MarketOperation, Obligation, ProviderId, SlotId,
    Verdict, files,
};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pythonize::{depythonize, pythonize};
use serde::Serialize;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use crate::errors::convert_error;

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_QUERY_COUNT: usize = 32;

#[pyclass(frozen, module = "proofledger")]
pub struct Client {
    pub client: SdkClient,
    /// Absent only while the client is dropped.
    runtime: Option<Runtime>,
    /// A forked child lacks the threads of `runtime`, so a call would never end.
    process_id: u32,
}

impl Drop for Client {
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if std::process::id() == self.process_id => runtime.shutdown_background(),
            // A shutdown would wait for the parent's threads, and deregister its sockets.
            inherited => std::mem::forget((inherited, self.client.clone())),
        }
    }
}

impl Client {
    /// Runs `call` without the interpreter's lock, until it ends or a signal handler raises an exception.
    pub fn run_call<T: Serialize + Send>(
        &self,
        py: Python,
        call: impl AsyncFnOnce() -> Result<T> + Send,
    ) -> PyResult<Py<PyAny>> {
        let Some(runtime) = self.runtime.as_ref().filter(|_| std::process::id() == self.process_id)
        else {
            return Err(PyRuntimeError::new_err("a forked process must create its own Client"));
        };
        let threading = py.import("threading")?;
        let is_main_thread =
            threading.call_method0("current_thread")?.is(threading.call_method0("main_thread")?);
        // Only the main thread runs signal handlers. Another one may outlive the interpreter.
        let answer = py.detach(|| match is_main_thread {
            true => run_interruptibly(runtime, call),
            false => runtime.block_on(call()).map_err(convert_error),
        })?;
        Ok(pythonize(py, &answer)?.unbind())
    }

    async fn open_connection(&self) -> Result<Connection> {
        Connection::open_current(&self.client, None).await
    }

    async fn fetch_verdict(
        &self,
        obligation: Obligation,
        wait: bool,
        evidence_file: Option<PathBuf>,
    ) -> Result<Verdict> {
        if wait {
            let info = wait_for_verdict(&self.client, obligation).await?;
            if evidence_file.is_none() {
                return Ok(info.verdict);
            }
        }
        let connection = self.open_connection().await?;
        let info = connection.fetch_verdict(obligation).await?;
        if let Some(path) = evidence_file {
            let content_proof = connection.fetch_content_proof(&info.proof).await;
            let evidence =
                EvidenceFile::new(self.client.chain(), (info.proof, content_proof), Vec::new());
            evidence.write_file(&path)?;
        }
        Ok(info.verdict)
    }

    fn fetch_agreed<T: Serialize + Send>(
        &self,
        py: Python,
        fetch: impl AsyncFn(SdkClient) -> Result<T, ClientError> + Send,
    ) -> PyResult<Py<PyAny>> {
        self.run_call(py, async move || {
            let connection = self.open_connection().await?;
            connection.fetch_counts(async |client| Ok(fetch(client).await?)).await
        })
    }
}

/// Runs `call` on a thread of its own, so that a signal handler can make another call meanwhile.
fn run_interruptibly<T: Send>(
    runtime: &Runtime,
    call: impl AsyncFnOnce() -> Result<T> + Send,
) -> PyResult<T> {
    std::thread::scope(|scope| {
        // Dropping `_cancellation` ends the call.
        let ((_cancellation, cancelled), (sender, results)) =
            (oneshot::channel::<()>(), mpsc::channel());
        let run_until_cancelled = async move || {
            tokio::select! {
                result = call() => drop(sender.send(result)),
                _ = cancelled => {}
            }
        };
        std::thread::Builder::new()
            .spawn_scoped(scope, move || runtime.block_on(run_until_cancelled()))?;
        loop {
            match results.recv_timeout(SIGNAL_CHECK_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => Python::attach(|py| py.check_signals())?,
                result => return result.expect("the call has not panicked").map_err(convert_error),
            }
        }
    })
}

async fn read_log<R: LogReader>(
    connection: &Connection,
    mut reader: R,
    position: (u64, u32),
    limit: usize,
    get_first_sequence: fn(&Checkpoint) -> u64,
) -> Result<Vec<R::Entry>> {
    let head = &connection.fetch_head().await?;
    if let Some((generation, first_sequence)) =
        find_replaced_entries(connection.client.chain(), position, get_first_sequence)
    {
        bail!(ClientError::InvalidArgument(format!(
            "start={} may skip entries, because the recovery to generation {generation} has used the sequence \
             numbers from {first_sequence} on again; discard the entries from {first_sequence} on that were read \
             before it, and pass generation={generation}",
            position.0
        )));
    }
    let mut entries = Vec::new();
    while entries.len() < limit
        && let Some(batch) = reader.read_entries(head).await?
    {
        entries.extend(batch.entries);
    }
    entries.truncate(limit);
    Ok(entries)
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (genesis, *, root_certificate = None))]
    fn new(genesis: PathBuf, root_certificate: Option<PathBuf>) -> PyResult<Self> {
        let variable = std::env::var_os("PROOFLEDGER_ROOT_CERTIFICATE").filter(|it| !it.is_empty());
        let root_certificate = root_certificate.or(variable.map(PathBuf::from));
        let create_client = || {
            let pem = root_certificate.map(|path| {
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
            });
            let config =
                ClientConfig { root_certificate_pem: pem.transpose()?, ..Default::default() };
            let runtime = Runtime::new()?;
            let chain = Arc::new(files::read_chain(&genesis)?);
            let client = runtime.block_on(async { SdkClient::new(chain, config) })?;
            Ok(Self { client, runtime: Some(runtime), process_id: std::process::id() })
        };
        create_client().map_err(convert_error)
    }

    fn get_latest_checkpoint(&self, py: Python) -> PyResult<Py<PyAny>> {
        self.run_call(py, async || {
            let certified = self.open_connection().await?.fetch_latest_certificate().await?;
            Ok(certified.map(|certified| certified.checkpoint))
        })
    }

    fn get_provider(&self, py: Python, provider: u32) -> PyResult<Py<PyAny>> {
        self.fetch_agreed(py, async |client| client.get_provider(ProviderId(provider)).await)
    }

    fn get_customer(&self, py: Python, customer: u32) -> PyResult<Py<PyAny>> {
        self.fetch_agreed(py, async |client| client.get_customer(CustomerId(customer)).await)
    }

    fn get_challenge(&self, py: Python, challenge: u64) -> PyResult<Py<PyAny>> {
        self.fetch_agreed(py, async |client| client.get_challenge(ChallengeId(challenge)).await)
    }

    fn get_slot(&self, py: Python, slot: u32) -> PyResult<Py<PyAny>> {
        self.fetch_agreed(py, async |client| client.get_slot(SlotId(slot)).await)
    }

    fn get_slots(&self, py: Python, slots: Vec<u32>) -> PyResult<Py<PyAny>> {
        self.run_call(py, async || {
            let connection = self.open_connection().await?;
            let fetch_slot = |slot| {
                connection
                    .fetch_agreed(async move |client| Ok(client.get_slot(SlotId(slot)).await?))
            };
            let answers = stream::iter(slots).map(fetch_slot).buffered(CONCURRENT_QUERY_COUNT);
            answers.try_collect::<Vec<_>>().await
        })
    }

    #[pyo3(signature = (*, start = 0, limit = 10_000, generation = 0))]
    fn list_slashes(
        &self,
        py: Python,
        start: u64,
        limit: usize,
        generation: u32,
    ) -> PyResult<Py<PyAny>> {
        self.run_call(py, async || {
            let connection = self.open_connection().await?;
            let reader = CertifiedSlashReader::new(&connection, start);
            read_log(&connection, reader, (start, generation), limit, |closing| closing.slash_count)
                .await
        })
    }

    #[pyo3(signature = (*, start = 0, limit = 10_000, generation = 0))]
    fn list_events(
        &self,
        py: Python,
        start: u64,
        limit: usize,
        generation: u32,
    ) -> PyResult<Py<PyAny>> {
        self.run_call(py, async || {
            let connection = self.open_connection().await?;
            let reader = ProofReader::<Event>::new(&connection, start);
            read_log(&connection, reader, (start, generation), limit, |closing| {
                closing.get_event_range().start
            })
            .await
        })
    }

    #[pyo3(signature = (slot, *, customer, key))]
    fn file_challenge(
        &self,
        py: Python,
        slot: u32,
        customer: u32,
        key: PathBuf,
    ) -> PyResult<Py<PyAny>> {
        self.run_call(py, async || {
            let key = files::read_key_file(&key)?.to_signing_key();
            Ok(self.client.file_challenge(CustomerId(customer), &key, SlotId(slot)).await?)
        })
    }

    #[pyo3(signature = (slot, period, *, wait = false, evidence_file = None))]
    fn get_proof_verdict(
        &self,
        py: Python,
        slot: u32,
        period: u32,
        wait: bool,
        evidence_file: Option<PathBuf>,
    ) -> PyResult<Py<PyAny>> {
        let obligation = Obligation::Proof { slot: SlotId(slot), period };
        self.run_call(py, async || self.fetch_verdict(obligation, wait, evidence_file).await)
    }

    #[pyo3(signature = (challenge, *, wait = false, evidence_file = None))]
    fn get_challenge_verdict(
        &self,
        py: Python,
        challenge: u64,
        wait: bool,
        evidence_file: Option<PathBuf>,
    ) -> PyResult<Py<PyAny>> {
        let obligation = Obligation::Response { challenge: ChallengeId(challenge) };
        self.run_call(py, async || self.fetch_verdict(obligation, wait, evidence_file).await)
    }

    fn get_market_status(&self, py: Python) -> PyResult<Py<PyAny>> {
        self.run_call(py, async || {
            let status = self.client.get_market_status().await?;
            Ok(json!({
                "provider_count": status.provider_count,
                "customer_count": status.customer_count,
                "slot_count": status.slot_count,
                "market_sequence": status.market_sequence,
            }))
        })
    }

    #[pyo3(signature = (operation, *, key))]
    fn apply_market_operation(
        &self,
        py: Python,
        operation: &Bound<PyAny>,
        key: PathBuf,
    ) -> PyResult<Py<PyAny>> {
        let operation: MarketOperation = depythonize(operation)
            .map_err(|error| PyValueError::new_err(format!("operation is invalid: {error}")))?;
        self.run_call(py, async || {
            let key = files::read_key_file(&key)?.to_signing_key();
            Ok(self.client.apply_market_operation(&key, operation).await?)
        })
    }
}
