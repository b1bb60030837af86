//! One validator floods a real node that the quorum needs.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use procfs::process::Process;
use proofledger_consensus::{Block, BlockEnvelope, BlockQuery, MAX_PAYLOAD_BYTES, Message};
use proofledger_devnet::{Devnet, DevnetConfig};
use proofledger_transport::{Frame, Transport, TransportConfig, TransportEvent};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    CommitIndex, Parameters, Registry, Round, Stake, ValidatorId, ValidatorIndex, ValidatorKeys,
};
use proofledger_validator::*;
use tempfile::TempDir;

const SEED: TestnetSeed = TestnetSeed(1);
const FLOODER: ValidatorId = ValidatorId(0);
const TARGET: ValidatorId = ValidatorId(1);

struct Flood {
    devnet: Devnet,
    transport: Transport,
    _directory: TempDir,
}

impl Flood {
    /// Starts three nodes, and gives the target a block of the largest size to answer with.
    fn start(binary: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let parameters = Parameters { min_round_interval_ms: 50, ..Parameters::default() };
        let config =
            DevnetConfig::new(directory.path(), binary, SEED, parameters, vec![Stake(1); 4]);
        let mut devnet = Devnet::create(config, &Registry::default()).unwrap();
        devnet.validators_mut()[1..].iter_mut().for_each(|process| process.start().unwrap());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(devnet.wait_until_ready(Duration::from_secs(60))).unwrap();
        let mut transport = Transport::bind(TransportConfig {
            chain: devnet.chain().clone(),
            transport_seed: derive_keys(FLOODER).transport_seed,
            listen_address: devnet.chain().genesis().validators[0].peer_address.parse().unwrap(),
            protocol_version: PEER_PROTOCOL_VERSION,
            max_message_bytes: MAX_PEER_MESSAGE_BYTES,
        })
        .unwrap();
        let mut is_connected = false;
        while !is_connected {
            let check_event =
                |event: TransportEvent| is_connected |= event == TransportEvent::Connected(TARGET);
            transport.poll(Duration::from_secs(1), check_event).unwrap();
            devnet.check_processes().unwrap();
        }
        let mut flood = Self { devnet, transport, _directory: directory };
        let block = Message::Block(flood.sign_block(MAX_PAYLOAD_BYTES));
        let frame = encode_frame(PeerMessage::Consensus(block));
        flood.transport.send_frame(TARGET, frame, Duration::ZERO);
        flood
    }

    /// Returns a block of [`FLOODER`] for round 1.
    fn sign_block(&self, byte_count: usize) -> BlockEnvelope {
        let (key, payload) = (derive_keys(FLOODER).signing_key, vec![0; byte_count].into());
        Arc::new(Block::sign(
            self.devnet.chain().genesis_epoch(),
            &key,
            ValidatorIndex(FLOODER.0),
            Round(1),
            0,
            &[],
            payload,
        ))
        .into()
    }

    fn build_frames(&self) -> Vec<(&'static str, Frame)> {
        let mut header = self.sign_block(0).block.header().clone();
        (header.round, header.parent_ages) = (Round(1 << 40), vec![1; 4]);
        let wrong_key = derive_keys(TARGET).signing_key;
        let forged = Block::sign_header(
            self.devnet.chain().genesis_epoch(),
            &wrong_key,
            header,
            Vec::new().into(),
        );
        let forged = BlockEnvelope::from(Arc::new(forged));
        let query = BlockQuery { round: Round(1), author: ValidatorIndex(FLOODER.0), digest: None };
        let encode_consensus = |message| encode_frame(PeerMessage::Consensus(message));
        let encode_request = |request| encode_frame(PeerMessage::CatchUpRequest(request));
        let duplicate = Message::Block(self.sign_block(MAX_PAYLOAD_BYTES));
        let blob = BlobId::Commits { start: CommitIndex(1), count: 30 };
        vec![
            ("recovery queries", encode_frame(PeerMessage::RecoveryQuery)),
            ("pings", encode_frame(PeerMessage::Stream(StreamMessage::Ping))),
            ("heartbeats", Frame::new(&[])),
            ("malformed messages", Frame::new(&[u8::MAX])),
            ("duplicate blocks", encode_consensus(duplicate)),
            ("invalid signatures", encode_consensus(Message::Block(forged.clone()))),
            ("unsolicited responses", encode_consensus(Message::FetchResponse(vec![forged; 2048]))),
            ("fetch requests", encode_consensus(Message::FetchRequest(vec![query; 2]))),
            ("chunk requests", encode_request(CatchUpRequest::Chunk { blob, offset: 0 })),
        ]
    }

    /// Sends `frame` to the target as fast as it reads.
    fn send_frames(&mut self, frame: &Frame, duration: Duration) {
        let started_at = Instant::now();
        while started_at.elapsed() < duration {
            for _ in 0..50_000 {
                if self.transport.count_unsent_bytes(TARGET) >= 8 << 20 {
                    break;
                }
                self.transport.send_frame(TARGET, frame.clone(), Duration::ZERO);
            }
            self.transport.poll(Duration::from_millis(1), |_| {}).unwrap();
        }
        self.devnet.check_processes().unwrap();
    }

    /// Returns the target's peak memory in MiB and its CPU time in seconds.
    fn measure_target(&mut self) -> (u64, f64) {
        let process =
            Process::new(self.devnet.get_validator(TARGET).get_pid().unwrap() as i32).unwrap();
        let times = process.stat().unwrap();
        let cpu_seconds = (times.utime + times.stime) as f64 / procfs::ticks_per_second() as f64;
        (process.status().unwrap().vmhwm.unwrap() >> 10, cpu_seconds)
    }

    fn fetch_metric(&self, name: &str) -> f64 {
        let url = &self.devnet.chain().genesis().validators[TARGET.to_usize()].api_url;
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let mut text = String::new();
        socket.read_to_string(&mut text).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        value.unwrap_or_else(|| panic!("no metric {name} in {text}"))
    }
}

fn derive_keys(validator: ValidatorId) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(validator))
}

#[test]
fn flooded_node_commits_in_bounded_memory_and_reports_the_peer() {
    for (name, is_request) in [("pings", false), ("recovery queries", true)] {
        let mut flood = Flood::start(env!("CARGO_BIN_EXE_proofledger"));
        let (start_mib, _) = flood.measure_target();
        let frames = BTreeMap::from_iter(flood.build_frames());
        let start_index = flood.fetch_metric("proofledger_commit_index");
        let has_progressed = (0..600).any(|_| {
            flood.send_frames(&frames[name], Duration::from_millis(100));
            let growth_mib = flood.measure_target().0.saturating_sub(start_mib);
            assert!(growth_mib < 128, "{name} took {growth_mib} MiB");
            flood.fetch_metric("proofledger_commit_index") > start_index + 10.0
                && flood.fetch_metric(r#"proofledger_peer_throttled_seconds_total{peer="0"}"#) > 1.0
        });
        assert!(has_progressed, "expected commits and throttling under {name}");
        let dropped_count =
            flood.fetch_metric(r#"proofledger_peer_dropped_messages_total{peer="0"}"#);
        assert_eq!(dropped_count > 0.0, is_request, "only requests may be dropped");
    }
}

#[test]
#[ignore = "a measurement for docs/design/peers.md"]
fn measure_floods() {
    const SECONDS: u32 = 5;
    let binary = std::env::var("PROOFLEDGER_BINARY");
    let binary = binary.as_deref().unwrap_or(env!("CARGO_BIN_EXE_proofledger"));
    for index in 0.. {
        let mut flood = Flood::start(binary);
        let Some((name, frame)) = flood.build_frames().into_iter().nth(index) else { break };
        let (start_mib, start_seconds) = flood.measure_target();
        let start_round = flood.fetch_metric("proofledger_round");
        flood.send_frames(&frame, Duration::from_secs(SECONDS.into()));
        let (peak_mib, cpu_seconds) = flood.measure_target();
        let core_count = (cpu_seconds - start_seconds) / f64::from(SECONDS);
        let round_rate =
            (flood.fetch_metric("proofledger_round") - start_round) / f64::from(SECONDS);
        println!(
            "{name}: +{} MiB, {core_count:.2} cores, {round_rate} rounds/s",
            peak_mib - start_mib
        );
    }
}

fn encode_frame(message: PeerMessage) -> Frame {
    Frame::from_value(&message.into_envelope(Default::default()))
}
