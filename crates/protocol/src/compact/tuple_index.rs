//! Builds a file's tuple tree, and opens its tuples.
//!
//! The tuple section of an index has the root of each group, and then the root of each band unless a
//! band is one group. It takes 0.1% of a large file. An opening reads one page of each of 20 rows.

use std::collections::VecDeque;
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;
use std::thread::{self, ScopedJoinHandle};

use borsh::{BorshDeserialize, BorshSerialize};

use super::index::describe_changed_file;
use super::{
    IndexHeader, LAYER_COUNT, NODE_BYTES, Node, NodeRange, ReadAt, TUPLE_LEVEL, TUPLE_WIDTH, Tuple,
    TupleLayout, TupleTree, compute_salt, tuple_layout::Band,
};

/// The passes over a file that [`add_tuple_tree`] makes.
pub const TUPLE_PASS_COUNT: u64 = LAYER_COUNT + 1;

/// With more, they would wait for the thread that reads.
const MAX_HASH_THREADS: usize = 5;
const MAX_BUFFER_BYTES: usize = 160 << 20;
/// A smaller band takes less time than starting a thread.
const MIN_THREAD_BAND_BYTES: usize = 256 << 10;

impl TupleLayout {
    /// Returns the offset of the bands' roots in the tuple section.
    fn compute_bands_offset(&self) -> u64 {
        let has_groups = self.group_height < self.band_height;
        u64::from(has_groups) * self.count_nodes(self.group_height) * NODE_BYTES as u64
    }

    pub(super) fn compute_section_bytes(&self) -> u64 {
        self.compute_bands_offset() + self.count_nodes(self.band_height) * NODE_BYTES as u64
    }
}

/// Returns the index with a tuple section, from the `index` of `file` without one. It reads only whole rows, in
/// the calling thread, and holds at most 160 MiB of them.
///
/// It returns `None` for a size that has no tuple commitment. It fails if any read differs from the
/// indexed file, because the commitment would be that of no file.
pub fn add_tuple_tree(mut file: impl Read + Seek, index: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let header = IndexHeader::read(index)?;
    let Some(tree @ TupleTree { keys, layout }) = TupleTree::new(header.keys) else {
        return Ok(None);
    };
    let mut read_file = |offset, buffer: &mut [u8]| {
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(buffer)
    };
    let checksums = tree.compute_checksums(&mut read_file)?;
    let group_roots = tree.hash_bands(&mut read_file, &checksums, count_hash_threads(layout))?;
    let level = TUPLE_LEVEL + layout.group_height;
    let groups = NodeRange { level, first_index: 0, nodes: group_roots };
    let mut section =
        groups.nodes.as_flattened()[..layout.compute_bands_offset() as usize].to_vec();
    let bands = keys.hash_to_level(groups, TUPLE_LEVEL + layout.band_height, |_| {});
    section.extend(bands.nodes.as_flattened());
    let root = keys.hash_to_level(bands, TUPLE_LEVEL + layout.compute_depth(), |_| {}).nodes[0];
    let levels = &index[header.count_bytes()..header.compute_tuples_offset() as usize];
    Ok(Some([&header.with_tuple_root(root).to_bytes(), levels, &section].concat()))
}

/// Returns how many threads hash bands beside the one that reads them.
fn count_hash_threads(layout: TupleLayout) -> usize {
    let band_bytes = TUPLE_WIDTH * layout.get_row_bytes();
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let thread_count = core_count.min(MAX_BUFFER_BYTES / band_bytes) - 1;
    if band_bytes < MIN_THREAD_BAND_BYTES { 0 } else { thread_count.min(MAX_HASH_THREADS) }
}

impl TupleTree {
    /// Returns the checksum of each padded row. It fails unless the file has the tree's salt.
    fn compute_checksums(&self, read_file: &mut ReadAt) -> io::Result<Vec<u32>> {
        let (size_bytes, mut row) = (self.keys.size_bytes, vec![0; self.layout.get_row_bytes()]);
        let (mut hasher, mut checksums) = (blake3::Hasher::new(), Vec::new());
        for offset in (0..size_bytes).step_by(row.len()) {
            let byte_count = self.read_padded(read_file, offset, &mut row)?;
            hasher.update(&row[..byte_count]);
            checksums.push(crc32fast::hash(&row));
        }
        let is_same_file = compute_salt(hasher.finalize().into(), size_bytes) == self.keys.salt;
        is_same_file.then_some(checksums).ok_or_else(describe_changed_file)
    }

    /// Returns the root of each group. Up to `thread_count` further threads hash the bands.
    ///
    /// The calling thread hashes a band itself instead of waiting, because a daemon takes a worker that
    /// sleeps for one whose disk hangs, and may forbid further threads.
    fn hash_bands(
        &self,
        read_file: &mut ReadAt,
        checksums: &[u32],
        thread_count: usize,
    ) -> io::Result<Vec<Node>> {
        let (row_bytes, layout) = (self.layout.get_row_bytes(), self.layout);
        let mut band_roots = vec![Vec::new(); layout.count_nodes(layout.band_height) as usize];
        thread::scope(|scope| {
            let mut running = VecDeque::<(usize, Arc<Vec<u8>>, ScopedJoinHandle<_>)>::new();
            let mut buffers = Vec::new();
            for band_index in 0..band_roots.len() {
                let mut rows =
                    buffers.pop().unwrap_or_else(|| Arc::new(vec![0; TUPLE_WIDTH * row_bytes]));
                let band = Arc::new(self.draw_band(band_index as u64));
                // In ascending order, a hard disk seeks less far.
                let buffer = Arc::make_mut(&mut rows).chunks_mut(row_bytes);
                let mut reads = Vec::from_iter(band.rows.into_iter().zip(buffer));
                reads.sort_unstable_by_key(|&(row, _)| row);
                for (row, bytes) in reads {
                    self.read_padded(read_file, row * row_bytes as u64, bytes)?;
                }

                while let Some((index, rows, thread)) =
                    running.pop_front_if(|it| it.2.is_finished())
                {
                    band_roots[index] = thread.join().expect("hashing does not panic")?;
                    buffers.push(rows);
                }
                let build_job = || {
                    let (band, rows) = (band.clone(), rows.clone());
                    move || self.hash_band(band_index as u64, &band, &rows, checksums)
                };
                let spawn_thread = || thread::Builder::new().spawn_scoped(scope, build_job());
                match (running.len() < thread_count).then(spawn_thread) {
                    Some(Ok(thread)) => running.push_back((band_index, rows, thread)),
                    _ => {
                        band_roots[band_index] = build_job()()?;
                        buffers.push(rows);
                    }
                }
            }
            for (index, _, thread) in running {
                band_roots[index] = thread.join().expect("hashing does not panic")?;
            }
            Ok(band_roots.concat())
        })
    }

    /// Returns the roots of the groups of `band`, from its members' `rows`. It fails if a row lacks its checksum.
    fn hash_band(
        &self,
        band_index: u64,
        band: &Band,
        rows: &[u8],
        checksums: &[u32],
    ) -> io::Result<Vec<Node>> {
        let (row_bytes, group_count) =
            (self.layout.get_row_bytes(), self.layout.count_band_groups());
        for (row, bytes) in band.rows.into_iter().zip(rows.chunks(row_bytes)) {
            if checksums.get(row as usize).is_some_and(|&it| it != crc32fast::hash(bytes)) {
                return Err(describe_changed_file());
            }
        }
        let hash_group = |group| {
            let tuples = self.build_group(group, |member, page| {
                let offset = member * row_bytes + band.get_page(group, member) * page.len();
                page.copy_from_slice(&rows[offset..][..page.len()]);
                Ok(())
            })?;
            Ok(self.hash_group(group, &tuples, |_| {}))
        };
        (band_index * group_count..(band_index + 1) * group_count).map(hash_group).collect()
    }

    /// Fills `buffer` with the bytes at `offset`, and with zeros after the file's end. Returns the
    /// number of bytes that are the file's.
    fn read_padded(
        &self,
        read_file: &mut ReadAt,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<usize> {
        let byte_count = self.keys.size_bytes.saturating_sub(offset).min(buffer.len() as u64);
        let (bytes, padding) = buffer.split_at_mut(byte_count as usize);
        padding.fill(0);
        if !bytes.is_empty() {
            read_file(offset, bytes)?;
        }
        Ok(bytes.len())
    }

    /// Returns the root of `group`, and calls `visit` with each lower level.
    fn hash_group(&self, group: u64, tuples: &[Tuple], visit: impl FnMut(&NodeRange)) -> Node {
        let lowest = self.hash_tuples(group << self.layout.group_height, tuples);
        self.keys.hash_to_level(lowest, TUPLE_LEVEL + self.layout.group_height, visit).nodes[0]
    }

    fn read_group(
        &self,
        band: &Band,
        group: u64,
        read_file: &mut ReadAt,
    ) -> io::Result<Vec<Tuple>> {
        self.build_group(group, |member, page| {
            self.read_padded(read_file, self.locate_page(band, group, member), page).map(drop)
        })
    }

    /// Appends tuple `tuple_index` and its siblings within its group.
    fn append_group_path(
        &self,
        tuple_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let band = self.draw_band(tuple_index >> self.layout.band_height);
        let group = tuple_index >> self.layout.group_height;
        let tuples = self.read_group(&band, group, read_file)?;
        output.extend(tuples[tuple_index as usize % tuples.len()]);
        self.hash_group(group, &tuples, |range| output.extend(range.get_sibling(tuple_index)));
        Ok(())
    }

    /// Appends the siblings of the ancestors of `tuple_index`, from `range` to below `height`.
    fn append_siblings(
        &self,
        tuple_index: u64,
        range: NodeRange,
        height: u32,
        output: &mut Vec<u8>,
    ) {
        self.keys.hash_to_level(range, TUPLE_LEVEL + height, |range| {
            output.extend(range.get_sibling(tuple_index));
        });
    }

    /// Appends tuple `tuple_index` and its path to the tuple root. `read_section` reads the tuple section
    /// of the file's index.
    pub(super) fn append_indexed_path(
        &self,
        tuple_index: u64,
        read_file: &mut ReadAt,
        read_section: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let layout @ TupleLayout { group_height, band_height, .. } = self.layout;
        self.append_group_path(tuple_index, read_file, output)?;
        if group_height < band_height {
            let first_index = (tuple_index >> band_height) * layout.count_band_groups();
            let mut nodes = vec![Node::default(); layout.count_band_groups() as usize];
            read_section(first_index * NODE_BYTES as u64, nodes.as_flattened_mut())?;
            let groups = NodeRange { level: TUPLE_LEVEL + group_height, first_index, nodes };
            self.append_siblings(tuple_index, groups, band_height, output);
        }
        let mut nodes = vec![Node::default(); layout.count_nodes(band_height) as usize];
        read_section(layout.compute_bands_offset(), nodes.as_flattened_mut())?;
        let bands = NodeRange { level: TUPLE_LEVEL + band_height, first_index: 0, nodes };
        self.append_siblings(tuple_index, bands, layout.compute_depth(), output);
        Ok(())
    }
}

/// One level of a tuple tree, at the bands or higher. It has at most 40 KiB, and opens a tuple by reading
/// all rows of the bands below one node.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct TupleSummary {
    pub(super) root: Node,
    height: u32,
    nodes: Vec<Node>,
}

impl TupleSummary {
    /// Returns `None` unless `index` has a tuple section.
    pub fn from_index(index: &[u8]) -> Option<Self> {
        let header = IndexHeader::read(index).ok()?;
        let (root, layout) = (header.roots.tuple_root?, TupleLayout::new(header.keys.size_bytes)?);
        let start = header.compute_tuples_offset() + layout.compute_bands_offset();
        let bytes = index.get(start as usize..header.compute_index_bytes() as usize)?;
        Some(Self { root, height: layout.band_height, nodes: bytes.as_chunks().0.to_vec() })
    }

    fn to_range(&self) -> NodeRange {
        NodeRange { level: TUPLE_LEVEL + self.height, first_index: 0, nodes: self.nodes.clone() }
    }

    /// Returns the summary `level_count` levels higher. Each halves its size, and doubles its reads.
    pub fn raise_level(&self, tree: &TupleTree, level_count: u32) -> Self {
        let height = tree.layout.compute_depth().min(self.height + level_count);
        let nodes = tree.keys.hash_to_level(self.to_range(), TUPLE_LEVEL + height, |_| {}).nodes;
        Self { root: self.root, height, nodes }
    }

    /// Appends tuple `tuple_index` and its path to the tuple root.
    pub(super) fn append_path(
        &self,
        tree: &TupleTree,
        tuple_index: u64,
        read_file: &mut ReadAt,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let layout @ TupleLayout { group_height, band_height, .. } = tree.layout;
        let first_tuple = tuple_index >> self.height << self.height;
        let end_tuple = layout.count_nodes(0).min(first_tuple + (1 << self.height));
        let (mut nodes, mut row) = (Vec::new(), vec![0; layout.get_row_bytes()]);
        for band_index in first_tuple >> band_height..end_tuple >> band_height {
            let band = tree.draw_band(band_index);
            // The page cache then holds the band, so the shuffled reads cost neither seeks nor memory.
            for row_index in band.rows {
                tree.read_padded(read_file, row_index * row.len() as u64, &mut row)?;
            }
            let first_group = band_index * layout.count_band_groups();
            for group in first_group..first_group + layout.count_band_groups() {
                let tuples = tree.read_group(&band, group, read_file)?;
                nodes.push(tree.hash_group(group, &tuples, |_| {}));
            }
        }
        tree.append_group_path(tuple_index, read_file, output)?;
        let (level, first_index) = (TUPLE_LEVEL + group_height, first_tuple >> group_height);
        let groups = NodeRange { level, first_index, nodes };
        tree.append_siblings(tuple_index, groups, self.height, output);
        tree.append_siblings(tuple_index, self.to_range(), layout.compute_depth(), output);
        Ok(())
    }
}

#[test]
fn threads_change_no_root_and_hide_no_wrong_read() {
    let file = Vec::from_iter((0..1 << 20).map(|index: u32| (index % 251) as u8));
    let tree = TupleTree::new(super::FileKeys::derive(&file[..]).unwrap().0).unwrap();
    let hash_bands = |thread_count, wrong_read: usize| {
        let mut read_count = 0;
        let mut read_file = |offset, buffer: &mut [u8]| {
            buffer.copy_from_slice(&file[offset as usize..][..buffer.len()]);
            read_count += 1;
            buffer[0] ^= u8::from(read_count == wrong_read);
            Ok(())
        };
        let checksums = tree.compute_checksums(&mut read_file)?;
        tree.hash_bands(&mut read_file, &checksums, thread_count)
    };
    assert!(hash_bands(3, 0).unwrap() == hash_bands(0, 0).unwrap());
    // A pass has 2,048 reads. The first band goes to a thread.
    for wrong_read in [2049, 21 * 2048] {
        assert!(hash_bands(3, wrong_read).is_err(), "read {wrong_read}");
    }
}
