//! Where the journal of a key file is, also after `rotate-market-key`.
//!
//! The default directory is beside the key file, so a new key needs a link to that of its predecessor.
//! A rotation need not name the old key file. So each command registers its default directory in the
//! user's state directory, under the chain and the public key.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use proofledger_types::{Digest, PublicKey};

/// Returns the directory of the journal for the key file at `key_path`.
pub fn get_default_directory(key_path: &Path) -> PathBuf {
    key_path.canonicalize().unwrap_or_else(|_| key_path.into()).with_added_extension("journal")
}

pub fn get_file_name(chain_id: Digest) -> String {
    format!("{chain_id}.json")
}

pub fn has_journal(directory: &Path, chain_id: Digest) -> bool {
    directory.join(get_file_name(chain_id)).exists()
}

/// Makes `link` name `directory`. `link` may be an empty directory, as a refused command leaves it.
pub fn link_directory(directory: &Path, link: &Path) -> Result<()> {
    let create_link = || {
        match fs::remove_dir(link) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => symlink(directory.canonicalize()?, link)?,
        }
        fs::File::open(link.with_file_name("."))?.sync_all()
    };
    create_link().with_context(|| {
        format!("cannot link {} to the journal {}", link.display(), directory.display())
    })
}

fn get_registry(chain_id: Digest, public_key: PublicKey) -> Option<PathBuf> {
    let get_path = |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = get_path("XDG_STATE_HOME").or_else(|| Some(get_path("HOME")?.join(".local/state")));
    Some(state?.join(format!("proofledger/market-journals/{chain_id}-{public_key}")))
}

/// Records that `directory` is a journal of `public_key`.
pub fn register_directory(
    directory: &Path,
    chain_id: Digest,
    public_key: PublicKey,
) -> io::Result<()> {
    let registry = get_registry(chain_id, public_key).ok_or(ErrorKind::NotFound)?;
    let directory = directory.canonicalize()?;
    fs::create_dir_all(&registry)?;
    let name = Digest::hash_bytes(directory.as_os_str().as_encoded_bytes());
    symlink(directory, registry.join(name.to_string()))
}

/// Returns the registered journal of `public_key`, unless it has none or several.
pub fn find_directory(chain_id: Digest, public_key: PublicKey) -> Option<PathBuf> {
    let entries = fs::read_dir(get_registry(chain_id, public_key)?).ok()?;
    let directories = entries.filter_map(|entry| entry.ok()?.path().canonicalize().ok());
    let directories = Vec::from_iter(directories.filter(|it| has_journal(it, chain_id)));
    <[_; 1]>::try_from(directories).ok().map(|[directory]| directory)
}
