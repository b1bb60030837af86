//! A session behind an uplink that its open requests share unevenly. The validators are idle.

use std::collections::BTreeSet;
use std::time::Duration;

use proofledger_types::*;

use super::scripted::*;
use crate::policy::Attempt;

const TICK: Duration = Duration::from_millis(10);

struct Link {
    bytes_per_second: f64,
    /// The open requests, each with its unsent bytes.
    requests: Vec<(Attempt, f64)>,
    sent_bytes: usize,
    /// The first so many validators that get evidence serve their load tables, and never answer it.
    censor_count: usize,
    censors: BTreeSet<ValidatorId>,
}

impl Link {
    fn new(kbit_per_second: u32) -> Self {
        let bytes_per_second = f64::from(kbit_per_second) * 125.0;
        Self {
            bytes_per_second,
            requests: Vec::new(),
            sent_bytes: 0,
            censor_count: 0,
            censors: BTreeSet::new(),
        }
    }

    /// Runs the session for one tick, with a new status in every second.
    fn run_tick(&mut self, script: &mut Script) {
        script.serve_tables_for(TICK, |_| Some(0));
        if script.now.subsec_millis() == 0 {
            script.serve_status(&build_current_checkpoint(script));
        }
        for attempt in script.take_attempts() {
            if self.censors.len() < self.censor_count {
                self.censors.insert(attempt.validator);
            }
            self.sent_bytes += attempt.batch.byte_count;
            self.requests.push((attempt.clone(), attempt.batch.byte_count as f64));
        }
        let get_weight = |attempt: &Attempt| f64::from(1 + attempt.validator.0 % 4);
        let total_weight: f64 = self.requests.iter().map(|request| get_weight(&request.0)).sum();
        let tick_bytes = self.bytes_per_second * TICK.as_secs_f64();
        let finished = self.requests.extract_if(.., |(attempt, unsent_bytes)| {
            *unsent_bytes -= tick_bytes * get_weight(attempt) / total_weight;
            *unsent_bytes <= 0.0
        });
        let answered = finished.filter(|request| !self.censors.contains(&request.0.validator));
        answered.for_each(|(attempt, _)| script.certify_attempt(&attempt, 0));
    }
}

fn build_current_checkpoint(script: &Script) -> Checkpoint {
    let challenge_count = script.status.open_challenges.len() as u64;
    Checkpoint { challenge_count, ..build_checkpoint(script.get_round()) }
}

/// Opens `count` challenges whose deadline is 300 rounds away.
fn open_challenges(script: &mut Script, count: u64) {
    script.advance_time(Duration::from_secs(1));
    let seeded_round = Some(script.get_round() - 1);
    let build_terms = |index| OpenChallenge {
        challenge: ChallengeId(index),
        slot: SlotId(0),
        seed: Digest([1; 32]),
        earliest_deadline_round: script.get_round() + 300,
        opening: None,
        timing: Some(ChallengeTiming { seeded_round, announcement: None }),
        extent_index: None,
    };
    script.status.open_challenges = (0..count).map(build_terms).collect();
    script.serve_status(&build_current_checkpoint(script));
}

/// The responses have the size of extents, and take 0.52 Mbit/s of their window.
#[test]
fn copies_leave_the_extents_enough_of_a_link_of_800_kbit() {
    const EXTENT_COUNT: usize = 30;
    for salt in 0..8 {
        let (mut script, mut link) = (Script::new(salt, 1), Link::new(800));
        script.batch_bytes = 65 << 10;
        open_challenges(&mut script, EXTENT_COUNT as u64);
        let deadline = script.now + 285 * ROUND_INTERVAL;
        while script.count_confirmations() < EXTENT_COUNT && script.now < deadline {
            link.run_tick(&mut script);
        }
        assert_eq!(script.count_confirmations(), EXTENT_COUNT, "salt {salt}");
        let ratio = link.sent_bytes as f64 / (EXTENT_COUNT * script.batch_bytes) as f64;
        assert!(ratio <= 1.25, "salt {salt}: {ratio} bytes were sent per byte of an extent");
    }
}

/// The session has no receipt yet, so it assumes the slowest link.
#[test]
fn extents_of_a_new_session_pass_a_censoring_third_in_time() {
    for (salt, extent_count) in (0..8).flat_map(|salt| [(salt, 1), (salt, 2), (salt, 45)]) {
        let mut script = Script::new(salt, 1);
        let mut link = Link { censor_count: (VALIDATOR_COUNT - 1) / 3, ..Link::new(10_000) };
        script.batch_bytes = 65 << 10;
        open_challenges(&mut script, extent_count as u64);
        let deadline = script.now + 285 * ROUND_INTERVAL;
        while script.count_confirmations() < extent_count && script.now < deadline {
            link.run_tick(&mut script);
        }
        assert_eq!(link.censors.len(), link.censor_count);
        assert_eq!(script.count_confirmations(), extent_count, "salt {salt}");
    }
}

#[test]
fn response_leaves_at_once_beside_proofs_that_fill_a_link_of_96_kbit() {
    for elapsed_seconds in [0, 5, 20] {
        let (mut script, mut link) = (Script::new(0, 100), Link::new(96));
        script.batch_bytes = 30 << 10;
        script.attempts = script.request_proofs(0..100);
        (0..=100 * elapsed_seconds).for_each(|_| link.run_tick(&mut script));
        let unsent_bytes: f64 = link.requests.iter().map(|request| request.1).sum();
        let queue_seconds = unsent_bytes / link.bytes_per_second;
        assert!((0.1..16.0).contains(&queue_seconds), "the queue is {queue_seconds} s long");
        script.batch_bytes = 500;
        open_challenges(&mut script, 1);
        assert!(script.attempts.iter().any(|attempt| attempt.batch.is_response()));
    }
}
