//! False and slow answers to catch-up and recovery requests.

use std::time::Duration;

use borsh::BorshDeserialize;
use proofledger_consensus::Commit;
use proofledger_types::{decode, encode};
use proofledger_validator::{BlobId, Inventory, PeerMessage, Store, SyncResponse};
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
            answer.round = if defect == AnswerDefect::InflatedClaims { u64::MAX } else { 0 };
        }
        PeerMessage::SyncResponse(SyncResponse::Inventory(inventory)) => {
            falsify_inventory(inventory, defect, disk)
        }
        PeerMessage::SyncResponse(SyncResponse::Chunk { blob, bytes, .. }) => {
            match (defect, blob, bytes) {
                (AnswerDefect::Slow, ..) => return draw_delay(random, MAX_ANSWER_DELAY),
                (AnswerDefect::ForgedCommits, BlobId::Commits { .. }, Some(bytes)) => {
                    let mut unread = bytes.as_slice();
                    let commits = std::iter::from_fn(|| Commit::deserialize(&mut unread).ok());
                    *bytes = commits.flat_map(|commit| encode(&forge_commit(commit))).collect();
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

fn falsify_inventory(inventory: &mut Inventory, defect: AnswerDefect, disk: &Disk) {
    match defect {
        AnswerDefect::ForgedCommits => {
            for summary in &mut inventory.summaries {
                let Ok(Some(bytes)) = disk.read_commit(summary.index) else { continue };
                let forged = forge_commit(decode(&bytes).expect("a stored commit decodes"));
                (summary.digest, summary.byte_count) =
                    (forged.compute_digest(), encode(&forged).len() as u64);
            }
        }
        AnswerDefect::FalseIgnoredBlocks => {
            inventory.summaries.iter_mut().for_each(|summary| summary.ignored_blocks = vec![0, 1]);
        }
        AnswerDefect::InflatedClaims => {
            (inventory.last_commit_index, inventory.snapshot_commit_index) = (u64::MAX, u64::MAX);
        }
        AnswerDefect::Empty => {
            (inventory.last_commit_index, inventory.snapshot_commit_index) = (0, 0);
            inventory.summaries.clear();
        }
        AnswerDefect::FlippedBit | AnswerDefect::Slow => {}
    }
}

fn forge_commit(mut commit: Commit) -> Commit {
    if commit.blocks.len() > 1 {
        commit.blocks.remove(0);
    }
    commit
}
