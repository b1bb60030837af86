//! The files that record what a key has signed, and that must outlive the data directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use proofledger_types::Chain;
use rustix::fs::{Access, access};

use crate::NodeConfig;

const RECORD_EXTENSIONS: [&str; 4] = [".initialized", ".restart", ".period", ".position"];

impl NodeConfig {
    pub(crate) fn get_key_record_directory(&self) -> PathBuf {
        self.key_record_directory.clone().unwrap_or_else(|| self.key_file.with_file_name("."))
    }

    pub(crate) fn get_key_record_file(&self, chain: &Chain, extension: &str) -> PathBuf {
        let key_name = self.key_file.file_name().unwrap_or_default();
        let path = self.key_record_directory.as_ref().map(|directory| directory.join(key_name));
        let extension = format!("{:.16}.{extension}", chain.id().to_string());
        path.as_ref().unwrap_or(&self.key_file).with_added_extension(extension)
    }

    /// Fails if `key_record_directory` would be lost with the data, or would hide an earlier record.
    pub(crate) fn validate_key_record_directory(&self) -> anyhow::Result<()> {
        let Some(directory) = &self.key_record_directory else { return Ok(()) };
        let resolve = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path));
        ensure!(
            !resolve(directory)?.starts_with(resolve(&self.data_directory)?),
            "key_record_directory {} is inside data_directory, which its files must outlive",
            directory.display()
        );
        let prefix = format!("{}.", self.key_file.file_name().unwrap_or_default().display());
        // The directory of a mounted secret may forbid a listing, and then holds no record.
        let entries = self.key_file.with_file_name(".").read_dir().into_iter().flatten().flatten();
        for name in entries.filter_map(|entry| entry.file_name().into_string().ok()) {
            let is_record = name.starts_with(&prefix)
                && RECORD_EXTENSIONS.iter().any(|extension| name.ends_with(extension));
            ensure!(
                !is_record || directory.join(&name).exists(),
                "{name} is beside key_file, but not in key_record_directory {}; move it there",
                directory.display()
            );
        }
        Ok(())
    }

    /// Fails unless the records can be written. It does not create the directory, because an empty
    /// one would hide the records of a volume that is not mounted.
    pub(crate) fn check_key_record_access(&self) -> anyhow::Result<()> {
        let directory = self.get_key_record_directory();
        access(directory.join("."), Access::WRITE_OK | Access::EXEC_OK).with_context(|| {
            format!(
                "cannot write the records of key_file to {}; set key_record_directory to a writable \
                 directory that exists, outside data_directory",
                directory.display()
            )
        })
    }
}
