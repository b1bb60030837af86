//! The class `Retriever`.

use std::path::PathBuf;
use std::time::Duration;

use proofledger_client::{FileRequest, RetrievalConfig, Retriever as SdkRetriever};
use proofledger_types::{CustomerId, Requester, SlotContent, SlotId, files};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pythonize::depythonize;

use crate::client::Client;
use crate::errors::{convert_error, parse_digest};

#[pyclass(frozen, module = "proofledger")]
pub struct Retriever {
    retriever: SdkRetriever,
    customer: CustomerId,
    client: Py<Client>,
}

#[pymethods]
impl Retriever {
    #[new]
    #[pyo3(signature = (client, *, customer, key, escalate = false, timeout = None, url = None))]
    fn new(
        client: Py<Client>,
        customer: u32,
        key: PathBuf,
        escalate: bool,
        timeout: Option<Duration>,
        url: Option<String>,
    ) -> PyResult<Self> {
        let seed = files::read_key_file(&key).map_err(|error| convert_error(error.into()))?;
        let timeout = timeout.unwrap_or(RetrievalConfig::default().timeout);
        let config = RetrievalConfig { escalate, timeout, url };
        let retriever = SdkRetriever::new(&client.get().client, seed.to_signing_key(), config);
        Ok(Self { retriever, customer: CustomerId(customer), client })
    }

    #[pyo3(signature = (slot, output, *, mask_key, content = None, offset = 0, length = None, overwrite = false))]
    #[expect(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn retrieve_file(
        &self,
        py: Python,
        slot: u32,
        output: PathBuf,
        mask_key: &str,
        content: Option<&Bound<PyAny>>,
        offset: u64,
        length: Option<u64>,
        overwrite: bool,
    ) -> PyResult<Py<PyAny>> {
        let mask_key = parse_digest("mask_key", mask_key)?;
        let content: Option<SlotContent> = content
            .map(depythonize)
            .transpose()
            .map_err(|error| PyValueError::new_err(format!("content is invalid: {error}")))?;
        let request = FileRequest {
            commitment: content.map(|content| content.commitment),
            size_bytes: content.map(|content| content.size_bytes),
            offset,
            length,
            overwrite,
            ..FileRequest::new(SlotId(slot), mask_key, output)
        };
        self.client.get().run_call(py, async || {
            let requester = Requester::Customer(self.customer);
            Ok(self.retriever.retrieve_file(requester, &request, |_| {}).await?)
        })
    }
}
