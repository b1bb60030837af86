//! The module `proofledger._native`. `proofledger/_native.pyi` documents it.

mod client;
mod errors;
mod offline;
mod retriever;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use super::client::Client;
    #[pymodule_export]
    use super::offline::{
        compute_commitment, compute_deposit_reference, create_key_file, read_public_key,
        verify_files,
    };
    #[pymodule_export]
    use super::retriever::Retriever;
}
