//! Summary pages of commits with many ignored blocks, which a coalition of small keys can cause.

use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

/// Logs one summary for each of `ignored_counts`, and requests pages until one is empty. Returns the
/// number of summaries that the pages had.
fn count_served_summaries(ignored_counts: &[u32]) -> usize {
    let mut cluster = Cluster::start(Parameters::default(), &[Stake(1); 4], 1);
    let validator = cluster.get_validator(0);
    let summaries = ignored_counts.iter().zip(1..).map(|(&count, index)| CommitSummary {
        index: CommitIndex(index),
        digest: Digest::default(),
        byte_count: 0,
        ignored_blocks: (0..count).collect(),
    });
    let commands = summaries.map(LogCommand::AppendSummary).chain([LogCommand::Sync]);
    validator.writer.execute(commands).unwrap();
    let mut served_count = 0;
    loop {
        let request = CatchUpRequest::Summaries { start: CommitIndex(served_count as u64 + 1) };
        let message =
            serve_request(&*validator.storage, to_validator(1), &request, &Limits::default());
        let envelope = message.unwrap().into_envelope(EpochTag::default());
        let byte_count = encode(&envelope).len();
        assert!(byte_count <= MAX_PEER_MESSAGE_BYTES, "a page has {byte_count} bytes");
        let PeerMessage::CatchUpResponse(CatchUpResponse::Summaries(page)) = envelope.message
        else {
            panic!("the answer is not a summary page");
        };
        assert_eq!(page.last_commit_index, ignored_counts.len() as u64);
        match page.summaries.len() {
            0 => return served_count,
            count => served_count += count,
        }
    }
}

#[test]
fn summaries_that_exceed_one_message_are_split_into_pages() {
    assert_eq!(count_served_summaries(&[16_000; 300]), 300);
    assert_eq!(count_served_summaries(&[0, 2_000_000, 2_000_000, 0]), 4);
}

#[test]
fn summary_that_fits_in_no_message_is_answered_like_a_pruned_one() {
    assert_eq!(count_served_summaries(&[0, 2_400_000, 0]), 1);
}
