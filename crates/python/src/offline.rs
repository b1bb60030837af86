//! The functions that need no network.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use proofledger_evidence::{SIMULATION_WARNING, Verification, VerifyOptions, is_simulated};
use proofledger_types::{ProofScheme, SecretSeed, files};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pythonize::{depythonize, pythonize};
use serde::Serialize;
use serde_json::json;

use crate::errors::{InvalidEvidence, convert_error, parse_digest};

/// Runs `call` without the interpreter's lock, and converts its result.
pub fn run_detached<T: Serialize + Send>(
    py: Python,
    call: impl FnOnce() -> Result<T> + Send,
) -> PyResult<Py<PyAny>> {
    Ok(pythonize(py, &py.detach(call).map_err(convert_error)?)?.unbind())
}

#[pyfunction]
#[pyo3(signature = (path, *, proof_scheme = None, commitment_kind = None))]
pub fn compute_commitment(
    py: Python,
    path: PathBuf,
    proof_scheme: Option<&Bound<PyAny>>,
    commitment_kind: Option<&Bound<PyAny>>,
) -> PyResult<Py<PyAny>> {
    let scheme = proof_scheme.map(depythonize).transpose()?.unwrap_or(ProofScheme::Compact);
    let kind = commitment_kind.map(depythonize).transpose()?.unwrap_or_default();
    run_detached(py, || {
        let result =
            File::open(&path).and_then(|file| scheme.compute_content_and_header(kind, file));
        let (content, header) =
            result.with_context(|| format!("cannot read {}", path.display()))?;
        let mask_key = header.map(|header| header.keys().mask_key());
        Ok(json!({ "content": content, "mask_key": mask_key }))
    })
}

#[pyfunction]
pub fn compute_deposit_reference(text: &str) -> PyResult<String> {
    let reference = proofledger_client::compute_deposit_reference(text);
    let reference =
        reference.map_err(|cause| PyValueError::new_err(format!("text is {text:?}: {cause}")));
    Ok(reference?.to_string())
}

#[pyfunction]
pub fn create_key_file(py: Python, path: PathBuf) -> PyResult<Py<PyAny>> {
    run_detached(py, || {
        let seed = SecretSeed::generate();
        files::write_key_file(&path, &seed)?;
        Ok(seed.to_signing_key().public_key())
    })
}

#[pyfunction]
pub fn read_public_key(py: Python, path: PathBuf) -> PyResult<Py<PyAny>> {
    run_detached(py, || Ok(files::read_key_file(&path)?.to_signing_key().public_key()))
}

#[pyfunction]
#[pyo3(signature = (genesis, paths, *, commitment = None, size_bytes = None, strict = true))]
pub fn verify_files(
    py: Python,
    genesis: PathBuf,
    paths: Vec<PathBuf>,
    commitment: Option<&str>,
    size_bytes: Option<u64>,
    strict: bool,
) -> PyResult<Py<PyAny>> {
    let commitment = commitment.map(|text| parse_digest("commitment", text)).transpose()?;
    run_detached(py, || {
        let chain = files::read_chain(&genesis)?;
        // A forked child lacks the threads of the global pool, so it would wait for ever.
        let thread_count = std::thread::available_parallelism()?.get().min(paths.len().max(1));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        let options = VerifyOptions { commitment, size_bytes, strict };
        let Verification { findings, mut errors, is_unproved } = pool
            .install(|| proofledger_evidence::verify_files(&chain, &paths, options))
            .context(InvalidEvidence)?;
        // The command warns about simulated signatures, but a caller of this function would not notice.
        errors.extend(is_simulated(&chain).then(|| SIMULATION_WARNING.into()));
        if is_unproved || !errors.is_empty() {
            let causes = findings.iter().filter(|finding| finding.limits_proof());
            errors.extend(causes.map(|finding| finding.describe(&chain)));
            return Err(anyhow!(errors.join("; ")).context(InvalidEvidence));
        }
        Ok(findings)
    })
}
