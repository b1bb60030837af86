//! Reads a customer's list of files, and keeps their names inside the output directory.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_directory::sync_parent_directory;
use proofledger_types::{Digest, SlotId};

use crate::error::ErrorCode;
use crate::genesis::KEYED_COLUMN;
use crate::output::format_path_field;
use crate::rows::{UNKEYED_COLUMN, parse_hex};
use crate::table::{BYTE_ORDER_MARK, Row, Table};

pub struct ManifestRow {
    pub number: u64,
    /// The column `file`.
    pub name: Option<String>,
    /// A damaged row does not keep the other files from being downloaded.
    pub entry: Result<ManifestEntry>,
}

/// It has a slot or a commitment.
pub struct ManifestEntry {
    pub slot: Option<SlotId>,
    pub mask_key: Digest,
    pub commitment: Option<Digest>,
    pub keyed_commitment: Option<Digest>,
    pub size_bytes: Option<u64>,
    /// See [`get_salt`].
    pub salt: Option<[u8; 16]>,
}

/// Returns the first half of a commitment, which all kinds of commitment of one file share.
pub fn get_salt(commitment: Digest) -> [u8; 16] {
    commitment.0.as_chunks().0[0]
}

impl ManifestEntry {
    fn parse_row(row: &Row) -> Result<Self> {
        let parse_digest = |column| row.parse_field(column, parse_hex).map(Digest);
        let parse_optional =
            |column| row.has_value(column).then(|| parse_digest(column)).transpose();
        // An error of `parse_field` would quote most of the secret.
        let mask_key = row.parse_field("mask_key", |text| anyhow::Ok(parse_hex(text)))?;
        let commitment = parse_optional("commitment")?;
        let entry = Self {
            slot: row
                .has_value("slot")
                .then(|| row.parse_integer("slot").map(SlotId))
                .transpose()?,
            mask_key: Digest(mask_key.context("mask_key is not valid")?),
            commitment,
            keyed_commitment: parse_optional(KEYED_COLUMN)?,
            size_bytes: row
                .has_value("size_bytes")
                .then(|| row.parse_integer("size_bytes"))
                .transpose()?,
            salt: commitment.or(parse_optional(UNKEYED_COLUMN)?).map(get_salt),
        };
        let has_key = entry.slot.is_some() || entry.salt.is_some();
        ensure!(has_key, "the row has neither a slot nor a commitment");
        Ok(entry)
    }
}

pub fn read_manifest(path: &Path) -> Result<Vec<ManifestRow>> {
    let parse_row = |row: &Row| {
        let name =
            row.has_value("file").then(|| row.parse_field("file", str::parse)).transpose()?;
        let entry =
            ManifestEntry::parse_row(row).map_err(|it| ErrorCode::InvalidInput.attach_to(it));
        Ok(ManifestRow { number: row.number, name, entry })
    };
    let rows = Table::read_file(path).and_then(|table| table.parse_rows(&["mask_key"], parse_row));
    let rows = rows.map_err(|error| ErrorCode::InvalidInput.attach_to(error))?;
    ensure_coded!(!rows.is_empty(), InvalidInput, "{} has no rows", path.display());
    Ok(rows)
}

/// Returns the column `file` for `path`, and warns if `retrieve` cannot restore that name. Cells are read
/// without their surrounding spaces, so a component `.` protects those of a name.
pub fn format_file_field(path: &Path) -> String {
    let text = format_path_field(path);
    if text.contains(is_unsafe_character) {
        print_diagnostic!(
            "warning: `retrieve` cannot restore the name {path:?}; rename the file, or change its row"
        );
    }
    let prefix = if text.starts_with(char::is_whitespace) { "./" } else { "" };
    let suffix = if text.ends_with(char::is_whitespace) { "/." } else { "" };
    format!("{prefix}{text}{suffix}")
}

fn is_unsafe_character(character: char) -> bool {
    character.is_control() || [char::REPLACEMENT_CHARACTER, BYTE_ORDER_MARK].contains(&character)
}

/// The outputs of the earlier rows.
#[derive(Default)]
pub struct OutputNames {
    mask_keys: HashMap<PathBuf, Digest>,
    synced_directories: HashSet<PathBuf>,
}

impl OutputNames {
    /// Returns the path of `name` below `directory`, and creates its parents. As in `tar`, a leading
    /// slash is dropped.
    pub fn create_path(
        &mut self,
        directory: &Path,
        name: &str,
        mask_key: Digest,
    ) -> Result<PathBuf> {
        ensure_coded!(
            !name.contains(is_unsafe_character),
            InvalidInput,
            "file is {name:?}, which has a control character or is not UTF-8; correct it in the manifest"
        );
        let components = Path::new(name).components();
        let is_inside = !components.clone().any(|it| it == Component::ParentDir);
        let relative =
            PathBuf::from_iter(components.filter(|it| matches!(it, Component::Normal(_))));
        ensure_coded!(
            is_inside && relative.file_name().is_some(),
            InvalidInput,
            "file is {name:?}, which is not inside the output directory; correct it in the manifest"
        );
        ensure_coded!(
            *self.mask_keys.entry(relative.clone()).or_insert(mask_key) == mask_key,
            InvalidInput,
            "file is {name:?}, which an earlier row uses for other content"
        );
        let mut parent = directory.to_owned();
        for component in relative.parent().into_iter().flatten() {
            parent.push(component);
            match fs::create_dir(&parent) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => ensure_coded!(
                    fs::symlink_metadata(&parent)?.is_dir(),
                    InvalidInput,
                    "file is {name:?}, but {} is a link or no directory",
                    parent.display()
                ),
                result => result.with_context(|| format!("cannot create {}", parent.display()))?,
            }
            if self.synced_directories.insert(parent.clone()) {
                sync_parent_directory(&parent)
                    .with_context(|| format!("cannot sync {}", parent.display()))?;
            }
        }
        Ok(directory.join(relative))
    }
}

#[test]
fn no_name_leads_out_of_the_output_directory() {
    let root = tempfile::tempdir().unwrap();
    let (directory, mut names) = (root.path().join("output"), OutputNames::default());
    fs::create_dir(&directory).unwrap();
    std::os::unix::fs::symlink(root.path(), directory.join("link")).unwrap();
    let mut create_path = |name: &str, key| names.create_path(&directory, name, Digest([key; 32]));
    for name in
        ["..", "../a", "b/../../a", "/", ".", "link/a", "link/c/a", "a\nb", "a\0", "\u{fffd}"]
    {
        assert!(create_path(name, 0).is_err(), "{name:?}");
    }
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    for name in ["/srv/data/a", "./srv//data/a", "srv/data/a"] {
        assert_eq!(create_path(name, 0).unwrap(), directory.join("srv/data/a"));
        assert!(create_path(name, 1).unwrap_err().to_string().contains("other content"));
    }
}
