//! Snapshot files: a header record, then the state in records of equal length.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use proofledger_types::{CertifiedCheckpoint, CheckpointIndex};
use proofledger_validator::{Snapshot, SnapshotPins};

use crate::directory::{Directory, SNAPSHOT_EXTENSION};
use crate::error::Result;
use crate::pacing::Pacing;
use crate::record_file::{HEADER_BYTES, RecordWriter};

/// The previous snapshot is kept too, so that a download can start after its checkpoint was sent.
const RETAINED_COUNT: usize = 2;
/// One save removes at most this many snapshots, and later saves the rest. Each removal can take
/// seconds, and faulty peers can release all their pins at once.
const MAX_REMOVAL_COUNT: usize = 5;
const CHUNK_BYTES: usize = 256 << 10;
/// A chunk is encoded with its length.
const CHUNK_RECORD_BYTES: usize = HEADER_BYTES + size_of::<u32>() + CHUNK_BYTES;

#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    /// Write at full speed.
    Foreground,
    /// Leave the disk idle most of the time, so that log syncs do not queue behind the snapshot.
    Background,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    certified: CertifiedCheckpoint,
    byte_count: u64,
}

pub struct Snapshots {
    directory: Arc<Directory>,
    /// The checkpoints of the stored snapshots, in ascending order. A reader of a file holds the
    /// lock, because removal truncates the file.
    stored: RwLock<Vec<CertifiedCheckpoint>>,
    /// Pinned snapshots are kept too, so that a download can outlast the interval between snapshots.
    pub pins: Mutex<SnapshotPins>,
}

impl Snapshots {
    pub fn open(directory: Arc<Directory>) -> Result<Self> {
        let stored = directory.list_files(SNAPSHOT_EXTENSION)?.into_iter().map(|index| {
            Ok(directory
                .open_file(index, SNAPSHOT_EXTENSION)?
                .read_record::<Header>(0)?
                .0
                .certified)
        });
        let stored = RwLock::new(stored.collect::<Result<_>>()?);
        let pins = Mutex::new(SnapshotPins::new(directory.get_file_seed(0)));
        Ok(Self { stored, directory, pins })
    }

    /// It does not queue behind a save, which can wait for a read on a hung disk.
    pub fn get_latest_checkpoint(&self) -> Option<CertifiedCheckpoint> {
        self.stored.read_recursive().last().cloned()
    }

    /// Saves `snapshot` durably, unless it or a newer one is stored.
    pub fn save_snapshot(&self, snapshot: &Snapshot, priority: Priority) -> Result<()> {
        let index = snapshot.certified.checkpoint.index;
        if self.stored.read().last().is_some_and(|latest| latest.checkpoint.index >= index) {
            return Ok(());
        }
        let path = self.directory.get_file_path(index.0, SNAPSHOT_EXTENSION);
        self.directory.create_file(&path, |path| {
            let mut writer = RecordWriter::open(path, self.directory.get_file_seed(index.0), 0)?;
            write_records(&mut writer, snapshot, priority)?;
            self.directory.add_written_bytes(writer.get_offset());
            Ok(())
        })?;
        // Free space only raises the limit on pins, so a failure to measure it must not stop the node.
        let free_bytes = self.directory.measure_free_bytes().unwrap_or(0) as usize;
        let obsolete: Vec<_> = {
            let mut stored = self.stored.write();
            stored.push(snapshot.certified.clone());
            // An install on the log thread can overtake a save on the archive thread.
            stored.sort_by_key(|certified| certified.checkpoint.index);
            let obsolete_count = stored.len().saturating_sub(RETAINED_COUNT);
            let mut pins = self.pins.lock();
            pins.record_save(
                stored[obsolete_count].checkpoint.index,
                snapshot.bytes.len(),
                free_bytes,
            );
            let obsolete = stored.extract_if(..obsolete_count, |certified| {
                !pins.is_pinned(certified.checkpoint.index)
            });
            obsolete.take(MAX_REMOVAL_COUNT).map(|certified| certified.checkpoint.index).collect()
        };
        obsolete
            .into_iter()
            .try_for_each(|index| self.directory.remove_file(index.0, SNAPSHOT_EXTENSION))
    }

    pub fn read_bytes(
        &self,
        index: CheckpointIndex,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>> {
        let stored = self.stored.read();
        if stored.iter().all(|certified| certified.checkpoint.index != index) {
            return Ok(None);
        }
        let file = self.directory.open_file(index.0, SNAPSHOT_EXTENSION)?;
        let (Header { byte_count, .. }, header_end) = file.read_record(0)?;
        let mut position = offset.min(byte_count) as usize;
        let end = position.saturating_add(max_bytes).min(byte_count as usize);
        let mut bytes = Vec::with_capacity(end - position);
        while position < end {
            let record_offset = header_end + (position / CHUNK_BYTES * CHUNK_RECORD_BYTES) as u64;
            let chunk: Vec<u8> = file.read_record(record_offset)?.0;
            let rest = &chunk[position % CHUNK_BYTES..];
            bytes.extend_from_slice(&rest[..rest.len().min(end - position)]);
            position += rest.len();
        }
        Ok(Some(bytes))
    }
}

fn write_records(writer: &mut RecordWriter, snapshot: &Snapshot, priority: Priority) -> Result<()> {
    let Snapshot { certified, bytes } = snapshot;
    writer
        .append_record(&Header { certified: certified.clone(), byte_count: bytes.len() as u64 })?;
    let pacing = Pacing::new(bytes.len() as u64, CHUNK_BYTES as u64);
    for (position, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
        let starts_step = (position * CHUNK_BYTES).is_multiple_of(pacing.step_bytes as usize);
        if priority == Priority::Background && position > 0 && starts_step {
            pacing.run_step(|| writer.sync_records())?;
        }
        writer.append_record(chunk)?;
    }
    writer.sync_records()
}

/// The guard stands for a read on a hung disk. A node asks for the latest checkpoint while it exits.
#[test]
fn latest_checkpoint_is_returned_while_a_save_waits_for_a_read() {
    let path = tempfile::TempDir::new().unwrap();
    let directory = Directory::open(path.path(), Default::default(), Default::default()).unwrap().0;
    let snapshots = &Snapshots::open(Arc::new(directory)).unwrap();
    std::thread::scope(|scope| {
        let _guard = snapshots.stored.read();
        scope.spawn(|| drop(snapshots.stored.write()));
        while snapshots.stored.try_read().is_some() {
            std::thread::yield_now();
        }
        let (sender, receiver) = std::sync::mpsc::channel();
        scope.spawn(move || _ = sender.send(snapshots.get_latest_checkpoint()));
        assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(30)), Ok(None));
    });
}
