//! Lets the input control a Byzantine peer of running validators.

#![no_main]

#[path = "../../crates/validator/tests/validator/cluster.rs"]
mod cluster;
#[path = "../../crates/validator/tests/validator/corruption.rs"]
mod corruption;

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use proofledger_types::{Stake, ValidatorId};
use proofledger_validator::CatchUpRequest;

use cluster::{Cluster, Network, Packet};
use corruption::*;

static EMPTY: LazyLock<Network> = LazyLock::new(|| Network::new(&[Stake(1); 4]));
static HISTORY: LazyLock<Network> = LazyLock::new(|| Network::record_history(&EMPTY));

fn parse_edits(bytes: &[u8]) -> Vec<Option<Edit>> {
    let parse_edit = |&[length, value, low, high]: &[u8; 4]| {
        Some((u16::from_le_bytes([low, high]), length.checked_sub(1)?, value))
    };
    bytes.as_chunks().0.iter().map(parse_edit).collect()
}

/// Delivers each message of `bytes`, in which one byte of length precedes each encoding.
fn inject_messages(mut bytes: &[u8]) {
    let mut cluster = None;
    while let Some(&length) = bytes.split_off_first()
        && let Some(encoding) = bytes.split_off(..usize::from(length))
        && let Some(message) = decode_message(&EMPTY, encoding)
    {
        let cluster = cluster.get_or_insert_with(|| Cluster::start(&EMPTY, 4));
        cluster.packets.push(Packet {
            from: ValidatorId(BYZANTINE.0),
            to: ValidatorId(1),
            message,
        });
        cluster.run_step();
    }
    cluster.iter_mut().for_each(assert_progress);
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (scenario, mut bytes) = input;
    match scenario {
        0 | 1 => check_catch_up(&EMPTY, &HISTORY, scenario == 1, &parse_edits(bytes)),
        2 => check_live_traffic(&EMPTY, &parse_edits(bytes)),
        3 => {
            _ = CatchUpRequest::deserialize(&mut bytes)
                .map(|request| check_catch_up_request(&HISTORY, request))
        }
        _ => inject_messages(bytes),
    }
});
