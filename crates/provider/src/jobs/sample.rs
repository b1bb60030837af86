//! Builds evidence from a file and a tree.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::compact::IndexHeader;
use proofledger_types::{Evidence, Parameters, ProofScheme, SlotId, Statement};

use super::open_file;
use crate::content_key::ContentKey;
use crate::disk::{Job, ProgressReader};
use crate::summary::{Summary, SummaryNodes};
use crate::trees::{TreeName, TreeStore};

/// One read of a tree up to this size costs less than the reads of its sampled nodes.
const MAX_COPIED_TREE_BYTES: u64 = 32 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum TreeSource {
    /// The bytes of a tree that one statement reads, in that order.
    Excerpt(Vec<u8>),
    Bytes(Vec<u8>),
    Summary(Arc<Summary>),
}

/// Reads what `statement` needs of its stored tree, so that [`SampleFile`] uses only the slot's disk.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FindTree {
    pub slot: SlotId,
    pub statement: Statement,
    pub parameters: Parameters,
}

impl Job for FindTree {
    type Output = Option<TreeSource>;

    fn run(self, state_directory: &Arc<Path>) -> Result<Self::Output> {
        let (Self { slot, statement, parameters }, store) = (self, TreeStore::new(state_directory));
        let read_tree = |path: Arc<Path>| -> io::Result<TreeSource> {
            let mut tree = File::open(&path)?;
            if tree.metadata()?.len() <= MAX_COPIED_TREE_BYTES {
                let mut bytes = Vec::new();
                return tree.read_to_end(&mut bytes).map(|_| TreeSource::Bytes(bytes));
            }
            let mut recorder = Recorder { tree: ProgressReader(tree), bytes: Vec::new() };
            open_samples(&statement, &parameters, File::open("/dev/zero")?, &mut recorder)?;
            Ok(TreeSource::Excerpt(recorder.bytes))
        };
        let keys = ContentKey::list_tree_names(statement.scheme, statement.content.commitment);
        let mut names = keys.into_iter().map(TreeName::Content).chain([TreeName::Slot(slot)]);
        Ok(names.find_map(|name| read_tree(store.get_tree_path(name)).ok()))
    }
}

/// Returns `None` if the tree or a sampled part of the file is damaged, and an error if the file is
/// unreadable.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SampleFile {
    pub statement: Statement,
    pub parameters: Parameters,
    pub tree: TreeSource,
}

impl Job for SampleFile {
    type Output = Option<Evidence>;

    fn run(self, path: &Arc<Path>) -> Result<Self::Output> {
        let Self { mut statement, parameters, tree } = self;
        // `token` slots are sampled too, so that no token is sent for lost data.
        let token = (statement.scheme == ProofScheme::Token).then(|| {
            statement.scheme = ProofScheme::Merkle;
            Evidence::Token(statement.compute_token())
        });
        let mut file = SlotReader { file: ProgressReader(open_file(path)?.0), has_failed: false };
        let (statement, parameters) = (&statement, &parameters);
        let result = match &tree {
            TreeSource::Excerpt(bytes) => {
                open_samples(statement, parameters, &mut file, Excerpt(bytes))
            }
            TreeSource::Bytes(bytes) => {
                open_samples(statement, parameters, &mut file, Cursor::new(bytes))
            }
            TreeSource::Summary(summary) if !summary.matches_content(statement.content) => {
                return Ok(None);
            }
            TreeSource::Summary(summary) => match &summary.nodes {
                SummaryNodes::Tree(bytes) => {
                    open_samples(statement, parameters, &mut file, Cursor::new(bytes))
                }
                SummaryNodes::Groups(groups) => {
                    let offsets = statement.iter_sample_offsets(parameters);
                    let openings = offsets.map(|offset| groups.open_chunk(&mut file, offset));
                    openings.collect::<io::Result<_>>().map(Evidence::Merkle)
                }
                SummaryNodes::Compact(level) => {
                    let read_file = |offset, buffer: &mut _| read_at(&mut file, offset, buffer);
                    level.build_evidence(
                        statement,
                        parameters,
                        (summary.content.commitment, None),
                        read_file,
                    )
                }
                SummaryNodes::Tuples(level, tuples) => {
                    let read_file = |offset, buffer: &mut _| read_at(&mut file, offset, buffer);
                    level.build_evidence(
                        statement,
                        parameters,
                        (summary.content.commitment, Some(tuples)),
                        read_file,
                    )
                }
            },
        };
        match result {
            Err(error) if file.has_failed => Err(error.into()),
            Ok(evidence) if statement.verify_evidence(parameters, &evidence) => {
                Ok(Some(token.unwrap_or(evidence)))
            }
            _ => Ok(None),
        }
    }
}

fn open_samples(
    statement: &Statement,
    parameters: &Parameters,
    mut file: impl Read + Seek,
    mut tree: impl Read + Seek,
) -> io::Result<Evidence> {
    if statement.scheme != ProofScheme::Compact {
        return statement.open_chunks(parameters, file, tree);
    }
    statement.open_leaves(
        parameters,
        &IndexHeader::read(&mut tree)?,
        |offset, buffer| read_at(&mut file, offset, buffer),
        |offset, buffer| read_at(&mut tree, offset, buffer),
    )
}

fn read_at(mut reader: impl Read + Seek, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    reader.seek(SeekFrom::Start(offset))?;
    reader.read_exact(buffer)
}

/// Keeps the bytes that are read. Their offsets do not depend on the contents of the slot's file.
struct Recorder {
    tree: ProgressReader<File>,
    bytes: Vec<u8>,
}

impl Read for Recorder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.tree.read(buffer).inspect(|&count| self.bytes.extend(&buffer[..count]))
    }
}

impl Seek for Recorder {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.tree.seek(position)
    }
}

/// Returns the bytes of a [`Recorder`] to the same sequence of reads.
struct Excerpt<'a>(&'a [u8]);

impl Read for Excerpt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Seek for Excerpt<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        match position {
            SeekFrom::Start(offset) => Ok(offset),
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}

/// Tells whether an error came from the slot's file or from its tree.
struct SlotReader {
    file: ProgressReader<File>,
    has_failed: bool,
}

impl Read for SlotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect_err(|_| self.has_failed = true)
    }
}

impl Seek for SlotReader {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}
