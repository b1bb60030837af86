//! False and slow answers to catch-up and recovery requests.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::Commit;
use proofledger_types::{
    CheckpointRecord, CommitIndex, Fragment, FragmentBody, Round, decode, encode,
};
use proofledger_validator::{BlobId, CatchUpResponse, PeerMessage, Store, SummaryPage};
use rand::RngExt;
use rand::seq::IndexedMutRandom;

use crate::disk::Disk;
use crate::time::draw_delay;
use crate::{AnswerDefect, Random};

/// Slow answers arrive on both sides of the requester's timeout.
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(3);

/// Applies `defect` if `message` is an answer, and returns how long to delay it.
pub fn falsify_answer(
    message: &mut PeerMessage,
    defect: AnswerDefect,
    disk: &Disk,
    random: &mut Random,
) -> Duration {
    match message {
        PeerMessage::RecoveryAnswer(answer) => {
            answer.latest_block = None;
            answer.round =
                if defect == AnswerDefect::InflatedClaims { Round::MAX } else { Round(0) };
        }
        PeerMessage::CatchUpResponse(CatchUpResponse::Summaries(page)) => {
            falsify_summary_page(page, defect, disk)
        }
        PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(response)) => match defect {
            AnswerDefect::Slow => return draw_delay(random, MAX_ANSWER_DELAY),
            AnswerDefect::Empty => response.fragments.clear(),
            AnswerDefect::InflatedClaims => response.fragments.truncate(1),
            _ => response.fragments.choose_mut(random).into_iter().for_each(|fragment| {
                let body = FragmentBody::clone(fragment);
                *fragment =
                    Fragment::new(FragmentBody { is_delayed: !body.is_delayed, ..body }).into();
            }),
        },
        PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { blob, bytes, .. }) => {
            match (defect, blob, bytes) {
                (AnswerDefect::Slow, ..) => return draw_delay(random, MAX_ANSWER_DELAY),
                (AnswerDefect::ForgedCommits, BlobId::Commits { .. }, Some(bytes)) => {
                    *bytes = rewrite_items(bytes, forge_commit);
                }
                (AnswerDefect::OmittedSlashes, BlobId::Records { .. }, Some(bytes)) => {
                    *bytes = rewrite_items(bytes, |record| CheckpointRecord {
                        slashes: Vec::new(),
                        ..record
                    });
                }
                (AnswerDefect::FlippedBit, _, Some(bytes)) => {
                    // A peer that corrupted every answer would never be asked for the later kinds of blob.
                    if let Some(byte) = bytes.choose_mut(random).filter(|_| random.random_bool(0.3))
                    {
                        *byte ^= 1 << random.random_range(0..8);
                    }
                }
                (AnswerDefect::Empty | AnswerDefect::InflatedClaims, _, bytes) => *bytes = None,
                _ => {}
            }
        }
        _ => {}
    }
    Duration::ZERO
}

fn falsify_summary_page(page: &mut SummaryPage, defect: AnswerDefect, disk: &Disk) {
    match defect {
        AnswerDefect::ForgedCommits => {
            for summary in &mut page.summaries {
                let Ok(Some(bytes)) = disk.read_commit(summary.index) else { continue };
                let forged = forge_commit(decode(&bytes).expect("a stored commit decodes"));
                (summary.digest, summary.byte_count) =
                    (forged.compute_digest(), encode(&forged).len() as u64);
            }
        }
        AnswerDefect::FalseIgnoredBlocks => {
            page.summaries.iter_mut().for_each(|summary| summary.ignored_blocks = vec![0, 1]);
        }
        AnswerDefect::InflatedClaims => {
            (page.last_commit_index, page.snapshot_commit_index) =
                (CommitIndex::MAX, CommitIndex::MAX);
        }
        AnswerDefect::Empty => {
            (page.last_commit_index, page.snapshot_commit_index) = (CommitIndex(0), CommitIndex(0));
            page.summaries.clear();
        }
        AnswerDefect::OmittedSlashes | AnswerDefect::FlippedBit | AnswerDefect::Slow => {}
    }
}

fn rewrite_items<Item: BorshDeserialize + BorshSerialize>(
    mut bytes: &[u8],
    rewrite_item: impl Fn(Item) -> Item,
) -> Vec<u8> {
    let items = std::iter::from_fn(|| Item::deserialize(&mut bytes).ok());
    items.flat_map(|item| encode(&rewrite_item(item))).collect()
}

fn forge_commit(mut commit: Commit) -> Commit {
    if commit.blocks.len() > 1 {
        commit.blocks.remove(0);
    }
    commit
}
