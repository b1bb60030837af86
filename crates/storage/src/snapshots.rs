//! Snapshot files. One lists the segments of a snapshot, and each segment has a file of its own, which all
//! snapshots with that segment share.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use proofledger_types::{CertifiedCheckpoint, CheckpointIndex, decode};
use proofledger_validator::{Segment, SegmentRef, Snapshot, SnapshotBytes, SnapshotPins};

use crate::directory::{Directory, SNAPSHOT_EXTENSION, STATE_EXTENSION};
use crate::error::{Result, access_path};
use crate::pacing::Pacing;
use crate::record_file::RecordWriter;

/// The previous snapshot is kept too, so that a download can start after its checkpoint was sent.
const RETAINED_COUNT: usize = 2;
/// One save removes at most this many snapshots, and later saves the rest. Each removal can take
/// seconds, and faulty peers can release all their pins at once.
const MAX_REMOVAL_COUNT: usize = 5;

#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    /// Write at full speed.
    Foreground,
    /// Leave the disk idle most of the time, so that log syncs do not queue behind the snapshot.
    Background,
}

/// The first record of a snapshot file.
#[derive(BorshSerialize)]
struct Header {
    certified: CertifiedCheckpoint,
    byte_count: u64,
    /// Each segment with the number of its file. The directories of earlier releases lack this field, and
    /// have the state in the following records.
    segments: Vec<(SegmentRef, u64)>,
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let ((certified, byte_count), mut rest) =
            (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut rest)?;
        let segments =
            if rest.is_empty() { Vec::new() } else { decode(&rest).map_err(io::Error::other)? };
        Ok(Self { certified, byte_count, segments })
    }
}

impl Header {
    fn get_index(&self) -> CheckpointIndex {
        self.certified.checkpoint.index
    }

    fn list_segments(&self) -> Vec<SegmentRef> {
        self.segments.iter().map(|&(segment, _)| segment).collect()
    }
}

pub struct Snapshots {
    directory: Arc<Directory>,
    /// In ascending order. A reader of a file holds the lock, so that no save removes the file.
    stored: RwLock<Vec<Header>>,
    /// A save removes the segment files that no stored snapshot lists, which another save may be writing.
    save_lock: Mutex<()>,
    /// Pinned snapshots are kept too, so that a download can outlast the interval between snapshots.
    pub pins: Mutex<SnapshotPins>,
}

impl Snapshots {
    pub fn open(directory: Arc<Directory>) -> Result<Self> {
        let read_header =
            |index| Ok(directory.open_file(index, SNAPSHOT_EXTENSION)?.read_record(0)?.0);
        let stored = directory.list_files(SNAPSHOT_EXTENSION)?.into_iter().map(read_header);
        let stored = RwLock::new(stored.collect::<Result<_>>()?);
        let pins = Mutex::new(SnapshotPins::new(directory.get_file_seed(0)));
        Ok(Self { stored, directory, save_lock: Mutex::new(()), pins })
    }

    /// It does not queue behind a save, which can wait for a read on a hung disk.
    pub fn get_latest_checkpoint(&self) -> Option<CertifiedCheckpoint> {
        self.stored.read_recursive().last().map(|header| header.certified.clone())
    }

    /// Saves `snapshot` durably, unless it or a newer one is stored.
    pub fn save_snapshot(&self, snapshot: &Snapshot, priority: Priority) -> Result<()> {
        let (_guard, index) = (self.save_lock.lock(), snapshot.certified.checkpoint.index);
        if self.stored.read().last().is_some_and(|latest| latest.get_index() >= index) {
            return Ok(());
        }
        let header = Header {
            certified: snapshot.certified.clone(),
            byte_count: snapshot.bytes.count_bytes() as u64,
            segments: self.write_segments(&snapshot.bytes, priority)?,
        };
        let path = self.directory.get_file_path(index.0, SNAPSHOT_EXTENSION);
        self.directory.create_file(&path, |path| self.write_record(path, index.0, &header))?;
        // Free space only raises the limit on pins, so a failure to measure it must not stop the node.
        let free_bytes = self.directory.measure_free_bytes().unwrap_or(0) as usize;
        let obsolete: Vec<_> = {
            let mut stored = self.stored.write();
            let older = stored.iter().map(Header::list_segments);
            let unshared_bytes = SnapshotPins::count_unshared_bytes(older, &header.list_segments());
            stored.push(header);
            let obsolete_count = stored.len().saturating_sub(RETAINED_COUNT);
            let mut pins = self.pins.lock();
            pins.record_save(stored[obsolete_count].get_index(), unshared_bytes, free_bytes);
            let obsolete =
                stored.extract_if(..obsolete_count, |old| !pins.is_pinned(old.get_index()));
            obsolete.take(MAX_REMOVAL_COUNT).map(|old| old.get_index()).collect()
        };
        for index in obsolete {
            self.directory.remove_file(index.0, SNAPSHOT_EXTENSION)?;
        }
        self.remove_unlisted_segments(priority)
    }

    /// Makes the segments that no stored snapshot has durable. Returns each segment with its file.
    fn write_segments(
        &self,
        bytes: &SnapshotBytes,
        priority: Priority,
    ) -> Result<Vec<(SegmentRef, u64)>> {
        let mut numbers = BTreeMap::from_iter(self.list_stored_segments());
        let mut next_number = numbers.values().max().map_or(0, |last| last + 1);
        let mut new_files = Vec::new();
        let segments = bytes.0.iter().map(|segment| {
            let number = numbers.entry(segment.reference()).or_insert_with(|| {
                new_files.push((next_number, segment));
                next_number += 1;
                next_number - 1
            });
            (segment.reference(), *number)
        });
        let segments = segments.collect();
        run_paced(&new_files, priority, |&(number, segment)| {
            let path = self.directory.get_file_path(number, STATE_EXTENSION);
            self.write_record(path, number, &segment.bytes()[..])
        })?;
        self.directory.sync_entries().map(|()| segments)
    }

    fn write_record(
        &self,
        path: std::path::PathBuf,
        number: u64,
        record: &(impl BorshSerialize + ?Sized),
    ) -> Result<()> {
        let mut writer = RecordWriter::open(path, self.directory.get_file_seed(number), 0)?;
        writer.append_record(record)?;
        self.directory.add_written_bytes(writer.get_offset());
        writer.sync_records()
    }

    fn list_stored_segments(&self) -> Vec<(SegmentRef, u64)> {
        self.stored.read().iter().flat_map(|header| &header.segments).copied().collect()
    }

    /// Also removes the files that a crash has left.
    fn remove_unlisted_segments(&self, priority: Priority) -> Result<()> {
        let listed =
            BTreeSet::from_iter(self.list_stored_segments().into_iter().map(|(_, number)| number));
        let mut numbers = self.directory.list_files(STATE_EXTENSION)?;
        numbers.retain(|number| !listed.contains(number));
        run_paced(&numbers, priority, |&number| {
            let path = self.directory.get_file_path(number, STATE_EXTENSION);
            access_path(&path, || std::fs::remove_file(&path))
        })
    }

    pub fn list_segments(&self, index: CheckpointIndex) -> Option<Vec<SegmentRef>> {
        self.stored
            .read()
            .iter()
            .find(|header| header.get_index() == index)
            .map(Header::list_segments)
    }

    pub fn read_segment(&self, index: CheckpointIndex, position: u32) -> Result<Option<Vec<u8>>> {
        let stored = self.stored.read();
        let header = stored.iter().find(|header| header.get_index() == index);
        let segment = header.and_then(|header| header.segments.get(position as usize));
        segment.map(|&(_, number)| read_segment_file(&self.directory, number)).transpose()
    }

    /// Reads the latest snapshot, in the format of any release.
    pub fn read_latest(&self) -> Result<Option<Snapshot>> {
        let stored = self.stored.read();
        let Some(header) = stored.last() else { return Ok(None) };
        read_state(&self.directory, header).map(Some)
    }
}

/// Reads the snapshot of checkpoint `index`, whatever the state of the other files.
pub fn read_snapshot(directory: &Directory, index: u64) -> Result<Snapshot> {
    read_state(directory, &directory.open_file(index, SNAPSHOT_EXTENSION)?.read_record(0)?.0)
}

fn read_segment_file(directory: &Directory, number: u64) -> Result<Vec<u8>> {
    Ok(directory.open_file(number, STATE_EXTENSION)?.read_record(0)?.0)
}

fn read_state(directory: &Directory, header: &Header) -> Result<Snapshot> {
    let segments = header
        .segments
        .iter()
        .map(|&(_, number)| read_segment_file(directory, number).map(Segment::new));
    let mut bytes = SnapshotBytes(segments.collect::<Result<_>>()?);
    if header.segments.is_empty() {
        let file = directory.open_file(header.get_index().0, SNAPSHOT_EXTENSION)?;
        let (mut state, mut offset) = (Vec::new(), file.read_record::<Header>(0)?.1);
        while (state.len() as u64) < header.byte_count {
            let chunk: Vec<u8>;
            (chunk, offset) = file.read_record(offset)?;
            state.extend(chunk);
        }
        bytes = state.into();
    }
    Ok(Snapshot { certified: header.certified.clone(), bytes })
}

fn run_paced<T>(files: &[T], priority: Priority, access: impl Fn(&T) -> Result<()>) -> Result<()> {
    let pacing = Pacing::new(files.len() as u64, 1);
    let mut steps = files.chunks(pacing.step_bytes as usize).peekable();
    while let Some(step) = steps.next() {
        let run_step = || step.iter().try_for_each(&access);
        match priority == Priority::Background && steps.peek().is_some() {
            true => pacing.run_step(run_step)?,
            false => run_step()?,
        }
    }
    Ok(())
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
