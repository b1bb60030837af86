//! The hidden file in which a download collects its bytes. Every function here blocks.
//!
//! It has the output's bytes, and after them one record per stored run, with a hash of that run's
//! bytes. A resumed download believes only the records whose hash matches what the disk has. So nothing
//! is synced before the end, and no crash or damage can put a wrong byte into the output.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use borsh::BorshDeserialize;
use proofledger_directory::{persist_file, sync_and_drop_cache, sync_parent_directory};
use proofledger_types::compact::{
    CommitmentKind, EXTENT_BYTES, ExtentRun, FileKeys, FileRoots, TUPLE_FILE_BYTES, apply_mask,
    verify_mask_key,
};
use proofledger_types::{Digest, ProofScheme, SlotContent, encode};

use super::extent_set::ExtentSet;
use super::{FileRequest, RetrievalError};

type Record = (ExtentRun, Digest);
const RECORD_BYTES: u64 = 48;

pub(super) enum OutputState {
    /// The output exists, and is the requested file.
    Complete,
    /// With the extents that it lacks.
    Partial(Arc<PartialFile>, ExtentSet),
}

pub(super) struct PartialFile {
    /// It is locked.
    file: File,
    path: PathBuf,
    request: FileRequest,
    content: SlotContent,
    /// The offsets in the slot's file of the output's bytes.
    byte_range: Range<u64>,
    /// The key of the records' hashes. It covers everything that determines the output.
    identity: Digest,
    next_record_offset: AtomicU64,
    /// Whether an extent has shown the mask key and the tree to be those of the request's own commitment.
    /// The slot's commitment cannot show that: a provider knows the keys, and can hash any bytes under them.
    is_tree_authenticated: AtomicBool,
    /// Whether an extent has shown the slot to have no tuple commitment.
    lacks_tuple_root: AtomicBool,
    /// Whether `path` names the file, and no record in it is of use.
    is_disposable: AtomicBool,
}

impl PartialFile {
    pub fn open(
        request: &FileRequest,
        content: SlotContent,
        byte_range: Range<u64>,
    ) -> Result<OutputState, RetrievalError> {
        let FileRequest { output, mask_key, .. } = request;
        let to_error = |cause| RetrievalError::Io { path: output.clone(), cause };
        let is_whole = byte_range == (0..content.size_bytes);
        let has_content = |file: &File| {
            is_whole
                && file.metadata().is_ok_and(|it| it.len() == content.size_bytes)
                && has_keys(file, content, *mask_key).unwrap_or(false)
        };
        let is_stored = || {
            File::open(output).is_ok_and(|it| sync_and_drop_cache(&it).is_ok() && has_content(&it))
        };
        match fs::symlink_metadata(output) {
            // A link may lead to the original that the customer is about to delete.
            Ok(it) if it.is_file() && is_stored() => {
                sync_parent_directory(output).map_err(to_error)?;
                return check_stored_file(request, content).map(|()| OutputState::Complete);
            }
            Ok(it) if request.overwrite && (it.is_file() || it.is_symlink()) => {}
            Ok(_) if request.overwrite => {
                return Err(to_error(io::Error::other("not a regular file")));
            }
            Ok(_) => return Err(RetrievalError::OutputExists { path: output.clone() }),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(to_error(error)),
        }
        let name = output.file_name().ok_or_else(|| to_error(ErrorKind::InvalidFilename.into()))?;
        let terms = (content, mask_key, byte_range.start, byte_range.end, name.as_encoded_bytes());
        let identity = Digest::hash_value("proofledger/partial-file", &terms);
        let path = output.with_file_name(format!(".proofledger-{identity:.16}.partial"));
        let partial = Self {
            file: open_and_lock(&path, output).map_err(to_error)?,
            path,
            request: request.clone(),
            content,
            byte_range,
            identity,
            next_record_offset: AtomicU64::default(),
            is_tree_authenticated: false.into(),
            lacks_tuple_root: false.into(),
            is_disposable: false.into(),
        };
        let file = &partial.file;
        if file.metadata().map_err(to_error)?.len() > 0 && sync_and_drop_cache(file).is_err() {
            file.set_len(0).map_err(to_error)?;
        }
        // `finish` may have been interrupted after it had removed the records.
        let pending = match has_content(file) {
            true => ExtentSet::default(),
            false => partial.read_records().map_err(to_error)?,
        };
        Ok(OutputState::Partial(partial.into(), pending))
    }

    /// Returns the extents without a valid record.
    fn read_records(&self) -> io::Result<ExtentSet> {
        let Range { start, end } = self.byte_range;
        let extents =
            start / EXTENT_BYTES..if start == end { 0 } else { end.div_ceil(EXTENT_BYTES) };
        let (mut pending, mut reader) = (ExtentSet::new(extents), BufReader::new(&self.file));
        let (mut offset, mut bytes) = (reader.seek(SeekFrom::Start(end - start))?, Vec::new());
        let mut has_record = false;
        loop {
            let (run, expected) = match Record::deserialize_reader(&mut reader) {
                Ok(record) => record,
                Err(error) if error.raw_os_error().is_some() => return Err(error),
                Err(_) => break,
            };
            offset += RECORD_BYTES;
            if run.is_valid(self.content.size_bytes) {
                let range = self.clip_extents(run.get_extents());
                bytes.resize((range.end - range.start) as usize, 0);
                self.file.read_exact_at(&mut bytes, range.start - start)?;
                if self.hash_run(run, &bytes) == expected {
                    pending.remove(run.get_extents());
                    has_record = true;
                }
            }
        }
        self.next_record_offset.store(offset, Relaxed);
        self.is_disposable.store(!has_record, Relaxed);
        Ok(pending)
    }

    fn hash_run(&self, run: ExtentRun, bytes: &[u8]) -> Digest {
        // The position goes into the key, which keeps the bytes aligned with BLAKE3's chunks.
        let key = blake3::keyed_hash(&self.identity.0, &encode(&run));
        blake3::keyed_hash(key.as_bytes(), bytes).into()
    }

    /// Returns the offsets in the slot's file of the output's bytes in `extents`.
    pub fn clip_extents(&self, extents: Range<u64>) -> Range<u64> {
        let Range { start, end } = self.byte_range;
        let clip = |extent: u64| extent.saturating_mul(EXTENT_BYTES).clamp(start, end);
        clip(extents.start)..clip(extents.end)
    }

    /// Counts the output's bytes in `extents`.
    pub fn count_bytes(&self, extents: &ExtentSet) -> u64 {
        extents.iter().map(|it| self.clip_extents(it.clone())).map(|it| it.end - it.start).sum()
    }

    /// Checks the mask key and the expected commitment, given the verified `roots` of the slot's trees.
    pub fn check_roots(&self, roots: FileRoots) -> Result<(), RetrievalError> {
        if self.is_tree_authenticated.load(Relaxed) {
            return Ok(());
        }
        let (FileRequest { slot, mask_key, commitment, keyed_commitment, .. }, actual) =
            (&self.request, self.content.commitment);
        let commitment = keyed_commitment.filter(|_| roots.tuple_root.is_none()).or(*commitment);
        let (slot, mut is_checked) = (*slot, false);
        for commitment in [actual, commitment.unwrap_or(actual)] {
            match verify_mask_key(SlotContent { commitment, ..self.content }, roots, *mask_key) {
                Some(true) => is_checked = true,
                Some(false) if is_checked => {
                    return Err(RetrievalError::WrongCommitment {
                        slot,
                        expected: commitment,
                        actual,
                    });
                }
                Some(false) => return Err(RetrievalError::WrongMaskKey { slot }),
                None => {}
            }
        }
        if !is_checked && !self.is_whole() {
            return Err(RetrievalError::UncheckedMaskKey { slot });
        }
        if roots.tuple_root.is_some() && commitment != Some(actual) && !self.is_whole() {
            return Err(RetrievalError::UncheckedTupleCommitment { slot });
        }
        self.lacks_tuple_root.store(roots.tuple_root.is_none(), Relaxed);
        self.is_tree_authenticated.fetch_or(is_checked && commitment.is_some(), Relaxed);
        Ok(())
    }

    fn is_whole(&self) -> bool {
        self.byte_range == (0..self.content.size_bytes)
    }

    /// Unmasks and stores the verified leaves of `run`, with which `leaves` starts. Returns how many
    /// bytes of the output they have. [`Self::check_roots`] must have succeeded.
    pub fn store_run(&self, run: ExtentRun, leaves: &mut [u8]) -> Result<u64, RetrievalError> {
        let range = self.clip_extents(run.get_extents());
        let skipped_count = (range.start - run.first_extent * EXTENT_BYTES) as usize;
        let bytes = &mut leaves[skipped_count..][..(range.end - range.start) as usize];
        apply_mask(self.request.mask_key, range.start, bytes);
        let record = encode(&(run, self.hash_run(run, bytes)));
        let record_offset = self.next_record_offset.fetch_add(RECORD_BYTES, Relaxed);
        self.file
            .write_all_at(bytes, range.start - self.byte_range.start)
            .and_then(|()| self.file.write_all_at(&record, record_offset))
            .map_err(|cause| self.to_io_error(cause))?;
        self.is_disposable.store(false, Relaxed);
        Ok(bytes.len() as u64)
    }

    /// Gives the file its final name. Every extent must be stored.
    pub fn finish(&self) -> Result<(), RetrievalError> {
        let (FileRequest { slot, mask_key, output, .. }, to_error) =
            (&self.request, |cause| self.to_io_error(cause));
        self.file.set_len(self.byte_range.end - self.byte_range.start).map_err(to_error)?;
        // The mask key is a hash of the file. It decides unless the request has vouched for the tree and the size.
        if self.is_whole()
            && !(self.is_tree_authenticated.load(Relaxed) && self.request.size_bytes.is_some())
            && !has_keys(&self.file, self.content, *mask_key).map_err(to_error)?
        {
            self.is_disposable.store(true, Relaxed);
            return Err(RetrievalError::WrongMaskKey { slot: *slot });
        }
        // No record is left to tell which bytes a failed sync has lost.
        if let Err(error) = self.file.sync_all() {
            self.is_disposable.store(true, Relaxed);
            return Err(to_error(error));
        }
        self.is_disposable.store(false, Relaxed);
        let result = persist_file(&self.file, &self.path, output, self.request.overwrite);
        result.map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => RetrievalError::OutputExists { path: output.clone() },
            _ => to_error(error),
        })?;
        match self.is_whole() && !self.lacks_tuple_root.load(Relaxed) {
            true => check_stored_file(&self.request, self.content),
            false => Ok(()),
        }
    }

    /// Removes the file unless a later download can resume from it.
    pub fn remove_if_unused(&self) {
        if self.is_disposable.swap(false, Relaxed) {
            let _ = fs::remove_file(&self.path);
        }
    }

    fn to_io_error(&self, cause: io::Error) -> RetrievalError {
        RetrievalError::Io { path: self.request.output.clone(), cause }
    }
}

impl Drop for PartialFile {
    fn drop(&mut self) {
        self.remove_if_unused();
    }
}

/// Fails if the slot's commitment is not one of the whole file at the request's `output`. The salt fits any
/// root, and an extent any tuple root. With a made-up one the provider passes every proof without the
/// file. A commitment that the request names is the customer's own, and needs no check.
fn check_stored_file(request: &FileRequest, content: SlotContent) -> Result<(), RetrievalError> {
    let FileRequest { slot, output, commitment, keyed_commitment, .. } = request;
    if [*commitment, *keyed_commitment].contains(&Some(content.commitment)) {
        return Ok(());
    }
    // The tuple tree takes ten times as long as the other.
    let tuple_kind =
        TUPLE_FILE_BYTES.contains(&content.size_bytes).then_some(CommitmentKind::Tuple);
    for kind in [CommitmentKind::Keyed].into_iter().chain(tuple_kind) {
        let (_, header) = File::open(output)
            .and_then(|file| ProofScheme::Compact.compute_content_and_header(kind, file))
            .map_err(|cause| RetrievalError::Io { path: output.clone(), cause })?;
        if header.is_some_and(|header| header.has_content(content)) {
            return Ok(());
        }
    }
    Err(RetrievalError::ForgedCommitment { slot: *slot, path: output.clone() })
}

/// Returns whether `file` hashes to the salt of `content` and to `mask_key`.
fn has_keys(mut file: &File, content: SlotContent, mask_key: Digest) -> io::Result<bool> {
    file.rewind()?;
    Ok(FileKeys::derive(file)?.0 == FileKeys::from_parts(content, mask_key))
}

/// The file is no more accessible than the `output` that it replaces, except to its owner.
fn open_and_lock(path: &Path, output: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.mode(if output.is_file() { 0o600 } else { 0o666 }).custom_flags(libc::O_NOFOLLOW);
    let file = options.read(true).write(true).create(true).open(path)?;
    let is_locked = match file.try_lock() {
        Err(fs::TryLockError::Error(error)) => return Err(error),
        result => result.is_ok(),
    };
    // The holder of the lock may have given the file its final name meanwhile.
    let metadata = file.metadata()?;
    let inode = metadata.ino();
    match is_locked && fs::symlink_metadata(path).is_ok_and(|it| it.ino() == inode) {
        true if metadata.is_file() && metadata.nlink() <= 1 => Ok(file),
        true => Err(io::Error::other(format!(
            "{} has another name too, or is no regular file; delete it",
            path.display()
        ))),
        false => Err(io::Error::new(ErrorKind::ResourceBusy, "another download is writing it")),
    }
}
