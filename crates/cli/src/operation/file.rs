//! The files in which an authority operation or a key rotation travels between its signers.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use proofledger_directory::{replace_file, sync_parent_directory};
use proofledger_types::{AuthorityOperation, Chain, Digest, MAX_APPROVALS, files};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document<T> {
    version: u32,
    chain_id: Digest,
    request: T,
}

fn format_document(chain: &Chain, request: &impl Serialize) -> Result<String> {
    let document = Document { version: FORMAT_VERSION, chain_id: chain.id(), request };
    Ok(serde_json::to_string_pretty(&document)? + "\n")
}

/// Writes `request` to a new file. An existing one may hold signatures or a key, so it is refused.
pub fn create_document(path: &Path, chain: &Chain, request: &impl Serialize) -> Result<()> {
    let text = format_document(chain, request)?;
    let write_file = || {
        let mut file = File::create_new(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        sync_parent_directory(path)
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}

pub fn read_document<T: DeserializeOwned>(path: &Path, chain: &Chain) -> Result<T> {
    let (Document { version, chain_id, request }, name) = (files::read_json(path)?, path.display());
    ensure_coded!(
        version == FORMAT_VERSION,
        InvalidInput,
        "{name} has format version {version}, expected {FORMAT_VERSION}"
    );
    ensure_coded!(
        chain_id == chain.id(),
        InvalidInput,
        "{name} is for chain {chain_id}, but the genesis file is of chain {}",
        chain.id()
    );
    Ok(request)
}

/// Reads an operation whose signatures are all valid.
pub fn read_operation(path: &Path, chain: &Chain) -> Result<AuthorityOperation> {
    let (operation, name): (AuthorityOperation, _) = (read_document(path, chain)?, path.display());
    let (digest, count) = (operation.compute_digest(), operation.signatures.len());
    ensure_coded!(
        count <= MAX_APPROVALS,
        InvalidInput,
        "{name} has {count} signatures, above {MAX_APPROVALS}"
    );
    for &approval in &operation.signatures {
        ensure_coded!(
            chain.identity().verify_approvals(&digest, &[approval]),
            InvalidInput,
            "{name}: the signature of key {} is not valid; the file has changed since that key signed it",
            approval.public_key
        );
    }
    Ok(operation)
}

/// Waits until no other signer is between reading and replacing the file at `path`.
pub fn lock_document(path: &Path) -> Result<File> {
    let lock_file = || loop {
        let file = File::open(path)?;
        file.lock()?;
        // The previous holder has replaced the file that it locked.
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return std::io::Result::Ok(file);
        }
    };
    lock_file().with_context(|| format!("cannot lock {}", path.display()))
}

pub fn replace_operation(path: &Path, chain: &Chain, operation: &AuthorityOperation) -> Result<()> {
    let text = format_document(chain, operation)?;
    replace_file(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}
