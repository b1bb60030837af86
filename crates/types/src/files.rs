//! The genesis, registry and key files.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Chain, PublicKey, Registry, SecretSeed};

const REGISTRY_HEADER: &[u8; 24] = b"proofledger registry v1\n";
const KEY_FILE_VERSION: u32 = 1;

/// A file could not be read, parsed or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub cause: io::Error,
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    version: u32,
    public_key: PublicKey,
    secret_seed: SecretSeed,
}

fn access_file<T>(path: &Path, access: impl FnOnce() -> io::Result<T>) -> Result<T, FileError> {
    access().map_err(|cause| FileError { path: path.to_owned(), cause })
}

/// Makes the file that was written at `path` durable, unless it is a pipe or a device.
fn sync_file(file: &File, path: &Path) -> io::Result<()> {
    if file.metadata()?.is_file() {
        file.sync_all()?;
        proofledger_directory::sync_parent_directory(path)?;
    }
    Ok(())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    access_file(path, || {
        Ok(serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?)
    })
}

/// Fails if writing to `path` would destroy a file that does not start with a `T`, which `kind` names.
pub fn check_output<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<(), FileError> {
    access_file(path, || {
        if !fs::metadata(path).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0) {
            return Ok(());
        }
        let mut reader = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
        T::deserialize(&mut reader).map(drop).map_err(|_| {
            let message = format!("the file exists and is not {kind}; choose another output");
            io::Error::new(io::ErrorKind::AlreadyExists, message)
        })
    })
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    access_file(path, || {
        let text = serde_json::to_string_pretty(value)? + "\n";
        let mut file = File::create(path)?;
        file.write_all(text.as_bytes())?;
        sync_file(&file, path)
    })
}

/// Reads and validates a genesis file.
pub fn read_chain(path: &Path) -> Result<Chain, FileError> {
    let genesis = read_json(path)?;
    access_file(path, || Chain::new(genesis).map_err(io::Error::other))
}

/// Reads a registry file and checks it against the digest in genesis.
pub fn read_registry(path: &Path, chain: &Chain) -> Result<Registry, FileError> {
    access_file(path, || {
        let mut reader = BufReader::with_capacity(1 << 20, File::open(path)?);
        let mut header = [0; REGISTRY_HEADER.len()];
        if reader.read_exact(&mut header).is_err() || header != *REGISTRY_HEADER {
            return Err(io::Error::other("not a registry file of format version 1"));
        }
        let registry: Registry = borsh::from_reader(&mut reader)?;
        let (expected, actual) = (chain.genesis().registry_digest, registry.compute_digest());
        if expected != actual {
            let message = format!("the registry has digest {actual}, but genesis names {expected}");
            return Err(io::Error::other(message));
        }
        Ok(registry)
    })
}

pub fn write_registry(path: &Path, registry: &Registry) -> Result<(), FileError> {
    access_file(path, || {
        let mut writer = BufWriter::with_capacity(1 << 20, File::create(path)?);
        borsh::to_writer(&mut writer, &(REGISTRY_HEADER, registry))?;
        sync_file(&writer.into_inner()?, path)
    })
}

/// Reads a key file. Besides its owner, only its group may read it, as with a mounted secret.
pub fn read_key_file(path: &Path) -> Result<SecretSeed, FileError> {
    let KeyFile { version, secret_seed, .. } = read_json(path)?;
    access_file(path, || {
        let mode = fs::metadata(path)?.permissions().mode() & 0o777;
        let message = if mode & 0o037 != 0 {
            format!(
                "the key file has mode {mode:o}, so other users can read or change it; run chmod 600, \
                 or chmod 640 if its group must read it"
            )
        } else if version != KEY_FILE_VERSION {
            format!("the key file has format version {version}, expected {KEY_FILE_VERSION}")
        } else {
            return Ok(secret_seed);
        };
        Err(io::Error::other(message))
    })
}

/// Creates a key file with mode 600. An existing file is never overwritten.
pub fn write_key_file(path: &Path, seed: &SecretSeed) -> Result<(), FileError> {
    let public_key = seed.to_signing_key().public_key();
    let contents = KeyFile { version: KEY_FILE_VERSION, public_key, secret_seed: seed.clone() };
    access_file(path, || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", serde_json::to_string_pretty(&contents)?)?;
        sync_file(&file, path)
    })
}
