//! Four validators of equal stake whose answers a test scripts.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use proofledger_client::{Client, ClientConfig};
use proofledger_types::api::*;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

pub const SEED: TestnetSeed = TestnetSeed(7);
/// Every client's first choice.
pub const FIRST: ValidatorId = ValidatorId(0);

#[derive(Clone)]
pub struct Request {
    pub chain: Arc<Chain>,
    pub validator: ValidatorId,
    pub uri: hyper::Uri,
    pub headers: hyper::HeaderMap,
    pub body: Bytes,
    pub submissions: Vec<Submission>,
}

pub enum Response {
    Body(Vec<u8>),
    Document {
        binary: Vec<u8>,
        json: serde_json::Value,
    },
    Error(u16, &'static str),
    /// What a load balancer without a backend answers.
    ProxyError,
    Hang,
    /// Adds the header of a validator that is not ready.
    Stale(Box<Response>),
    Delayed(Duration, Vec<u8>),
    /// Sends the body 50 ms after the flag is set.
    Gated(tokio::sync::watch::Receiver<bool>, Vec<u8>),
    /// Sends `chunk_bytes` of `body` per `interval`.
    Chunks {
        body: Vec<u8>,
        chunk_bytes: usize,
        interval: Duration,
    },
    /// Repeats these bytes without end.
    Endless(Vec<u8>),
    /// An event stream with only keep-alive comments.
    IdleStream,
}

pub fn encode_response(value: &(impl borsh::BorshSerialize + serde::Serialize)) -> Response {
    Response::Document { binary: encode(value), json: serde_json::to_value(value).unwrap() }
}

pub fn build_slot_info(slot: SlotId) -> SlotInfo {
    let content = SEED.derive_slot_content(slot);
    SlotInfo {
        slot,
        content,
        period: 0,
        release_period: None,
        provider: None,
        next_provider: None,
        is_proved: false,
        offer: None,
        proof_scheme: None,
        customer: None,
        next_customer: None,
    }
}

pub fn format_slash_event(sequence: u64) -> String {
    let (slot, provider, challenge) = Default::default();
    let slash = Slash {
        time_ms: None,
        sequence,
        slot,
        period: 0,
        provider,
        amount: Amount(1),
        challenge,
        checkpoint: CheckpointIndex(1),
    };
    format!(":\n\nid: {sequence}\ndata: {}\n\n", serde_json::to_string(&slash).unwrap())
}

pub fn derive_keys(validator: ValidatorId) -> ValidatorKeys {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(validator))
}

/// The scripted validators check no client signature, so one key serves every role.
pub fn derive_client_key() -> SigningKey {
    SEED.derive_market_seed().to_signing_key()
}

impl Request {
    pub fn get_parameter(&self, name: &str) -> &str {
        let mut pairs =
            self.uri.query().unwrap().split('&').filter_map(|pair| pair.split_once('='));
        pairs.find(|pair| pair.0 == name).unwrap().1
    }

    pub fn receipt_items(&self) -> SubmitResponse {
        let bodies = self.submissions.iter().map(|submission| &submission.body);
        let obligations: Vec<_> = bodies
            .flat_map(|body| (0..body.count_items()).filter_map(|index| body.get_obligation(index)))
            .collect();
        let (results, keys) =
            (vec![ItemResult::Receipted; obligations.len()], derive_keys(self.validator));
        let receipt = Receipt::sign(
            self.chain.genesis_epoch(),
            ValidatorIndex(self.validator.0),
            &keys.signing_key,
            obligations,
        );
        SubmitResponse { results, receipt: Some(receipt) }
    }

    pub fn answer_items(&self, result: ItemResult) -> Response {
        let item_count = self.submissions.iter().map(|entry| entry.body.count_items()).sum();
        encode_response(&SubmitResponse { results: vec![result; item_count], receipt: None })
    }

    pub fn reject_items(&self, reason: Rejection) -> Response {
        self.answer_items(ItemResult::Rejected { reason })
    }

    pub fn answer_status(&self, market_sequence: u64) -> Response {
        self.answer_versioned_status(market_sequence, None)
    }

    pub fn answer_versioned_status(
        &self,
        market_sequence: u64,
        version: Option<ProtocolVersion>,
    ) -> Response {
        encode_response(&NodeStatus {
            chain_id: self.chain.id(),
            validator: self.validator,
            consensus: ConsensusStatus { phase: NodePhase::Ready, ..Default::default() },
            ledger: LedgerStatus { market_sequence, ..Default::default() },
            certified_checkpoint_index: CheckpointIndex(0),
            deadline_earliest_in_ms: 0,
            deadline_estimated_in_ms: 0,
            overloaded_item_count: 0,
            protocol: version.map(|version| ProtocolStatus {
                epoch: EpochIndex(0),
                version,
                scheduled_upgrade: None,
                supporting_validators: Vec::new(),
                supporting_stake: Stake(0),
                total_stake: Stake(4),
                proof_scheme: None,
                compact_adoption: None,
            }),
        })
    }

    pub fn certify_checkpoint(&self, checkpoint: Checkpoint) -> CertifiedCheckpoint {
        let checkpoint = Checkpoint { chain_id: self.chain.id(), ..checkpoint };
        let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
        let sign = |signer| {
            Vote::sign(self.chain.genesis_epoch(), &derive_keys(signer).bls_key, index, digest)
                .share
        };
        let shares: Vec<_> =
            self.chain.genesis_epoch().roster().iter_validators().map(sign).collect();
        let bytes = shares.chunks(8).map(|chunk| u8::MAX >> (8 - chunk.len()));
        let signers = Bitmap(bytes.collect());
        let signature = self.chain.genesis_epoch().aggregate_shares(&shares).unwrap();
        let certificate = Certificate { index, digest, signers, signature };
        CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate }
    }
}

pub struct Network {
    pub chain: Arc<Chain>,
    /// The validator and the client's address of each connection so far, with whether it is open.
    pub connections: Mutex<Vec<(ValidatorId, SocketAddr, bool)>>,
    requests: Mutex<Vec<Request>>,
    script: Box<dyn Fn(&Request) -> Response + Send + Sync>,
    tls: Option<TlsAcceptor>,
}

impl Network {
    pub async fn start(
        script: impl Fn(&Request) -> Response + Send + Sync + 'static,
    ) -> (Arc<Self>, Client) {
        let network = Self::start_with_tls(None, script).await;
        (network.clone(), network.create_client(ClientConfig::default()))
    }

    pub async fn start_with_tls(
        tls: Option<TlsAcceptor>,
        script: impl Fn(&Request) -> Response + Send + Sync + 'static,
    ) -> Arc<Self> {
        let parameters = Parameters { min_round_interval_ms: 10, ..Parameters::default() };
        Self::start_with_parameters(parameters, tls, script).await
    }

    pub async fn start_with_parameters(
        parameters: Parameters,
        tls: Option<TlsAcceptor>,
        script: impl Fn(&Request) -> Response + Send + Sync + 'static,
    ) -> Arc<Self> {
        Self::start_with_stakes(&[Stake(1); 4], parameters, tls, script).await
    }

    pub async fn start_with_stakes(
        stakes: &[Stake],
        parameters: Parameters,
        tls: Option<TlsAcceptor>,
        script: impl Fn(&Request) -> Response + Send + Sync + 'static,
    ) -> Arc<Self> {
        Self::start_with_genesis(
            SEED.build_genesis(parameters, stakes, &Registry::default()),
            tls,
            script,
        )
        .await
    }

    pub async fn start_with_genesis(
        mut genesis: Genesis,
        tls: Option<TlsAcceptor>,
        script: impl Fn(&Request) -> Response + Send + Sync + 'static,
    ) -> Arc<Self> {
        let mut listeners = Vec::new();
        for entry in &mut genesis.validators {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let scheme = if tls.is_some() { "https" } else { "http" };
            entry.api_url = format!("{scheme}://{}", listener.local_addr().unwrap());
            listeners.push(listener);
        }
        let (chain, script) = (Arc::new(Chain::new(genesis).unwrap()), Box::new(script));
        let (connections, requests) = Default::default();
        let network = Arc::new(Self { chain, connections, requests, script, tls });
        for (listener, validator) in listeners.into_iter().zip((0..).map(ValidatorId)) {
            let network = network.clone();
            tokio::spawn(async move {
                while let Ok((socket, address)) = listener.accept().await {
                    let network = network.clone();
                    let index = {
                        let mut connections = network.connections.lock();
                        connections.push((validator, address, true));
                        connections.len() - 1
                    };
                    tokio::spawn(async move {
                        network.clone().serve_connection(validator, socket).await;
                        network.connections.lock()[index].2 = false;
                    });
                }
            });
        }
        network
    }

    pub fn create_client(&self, config: ClientConfig) -> Client {
        Client::new(
            self.chain.clone_at_genesis().into(),
            ClientConfig { first_choice: Some(FIRST), ..config },
        )
        .unwrap()
    }

    pub fn count_open_connections(&self) -> usize {
        self.connections.lock().iter().filter(|connection| connection.2).count()
    }

    pub fn count_requests(&self) -> usize {
        self.requests.lock().len()
    }

    pub fn list_requests(&self, path: &str) -> Vec<Request> {
        self.requests.lock().iter().filter(|request| request.uri.path() == path).cloned().collect()
    }

    async fn serve_connection(
        self: Arc<Self>,
        validator: ValidatorId,
        socket: TcpStream,
    ) -> Option<()> {
        socket.set_nodelay(true).ok()?;
        let stream = match &self.tls {
            Some(acceptor) => Either::Left(acceptor.accept(socket).await.ok()?),
            None => Either::Right(socket),
        };
        let service =
            hyper::service::service_fn(|request| self.clone().serve_request(validator, request));
        if matches!(&stream, Either::Left(tls) if tls.get_ref().1.alpn_protocol() != Some(b"h2")) {
            let builder = hyper::server::conn::http1::Builder::new();
            return builder.serve_connection(TokioIo::new(stream), service).await.ok();
        }
        let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        builder.serve_connection(TokioIo::new(stream), service).await.ok()
    }

    async fn serve_request(
        self: Arc<Self>,
        validator: ValidatorId,
        request: hyper::Request<Incoming>,
    ) -> Result<hyper::Response<UnsyncBoxBody<Bytes, Infallible>>, Infallible> {
        let (head, body) = request.into_parts();
        let body = body.collect().await.unwrap_or_default().to_bytes();
        let submissions =
            decode::<SubmitRequest>(&body).map_or(Vec::new(), |body| body.submissions);
        let request = Request {
            chain: self.chain.clone(),
            validator,
            uri: head.uri,
            headers: head.headers.clone(),
            body: body.clone(),
            submissions,
        };
        self.requests.lock().push(request.clone());
        let (response, builder) = match (self.script)(&request) {
            Response::Stale(it) => {
                (*it, hyper::Response::builder().header(STALE_HEADER, "isolated"))
            }
            response => (response, hyper::Response::builder()),
        };
        let (status, body) = match response {
            _ if body.len() > MAX_SUBMIT_BYTES => (413, Vec::new()),
            Response::Document { json, .. } if head.headers["accept"] == "application/json" => {
                (200, json.to_string().into())
            }
            Response::Body(body) | Response::Document { binary: body, .. } => (200, body),
            Response::Error(status, code) => {
                let body = ErrorBody { code: code.into(), message: "scripted\x1b".into() };
                (status, serde_json::to_vec(&body).unwrap())
            }
            Response::ProxyError => (503, b"<html>No server is available.</html>".into()),
            Response::Delayed(delay, body) => {
                tokio::time::sleep(delay).await;
                (200, body)
            }
            Response::Gated(mut flag, body) => {
                _ = flag.wait_for(|&is_set| is_set).await;
                tokio::time::sleep(Duration::from_millis(50)).await;
                (200, body)
            }
            Response::IdleStream => {
                let comments = std::iter::repeat(Bytes::from_static(b":\n\n"));
                return Ok(stream_chunks(comments, Duration::from_secs(1)));
            }
            Response::Chunks { body, chunk_bytes, interval } => {
                let chunks = Vec::from_iter(body.chunks(chunk_bytes).map(Bytes::copy_from_slice));
                return Ok(stream_chunks(chunks.into_iter(), interval));
            }
            Response::Endless(chunk) => {
                return Ok(stream_chunks(std::iter::repeat(chunk.into()), Duration::ZERO));
            }
            Response::Hang => std::future::pending().await,
            Response::Stale(_) => panic!("the response is marked twice"),
        };
        let body = Full::from(body).boxed_unsync();
        Ok(builder.status(status).body(body).unwrap())
    }
}

fn stream_chunks(
    chunks: impl Iterator<Item = Bytes> + Send + 'static,
    interval: Duration,
) -> hyper::Response<UnsyncBoxBody<Bytes, Infallible>> {
    let frames = futures::StreamExt::then(futures::stream::iter(chunks), move |chunk| async move {
        tokio::time::sleep(interval).await;
        Ok(hyper::body::Frame::data(chunk))
    });
    hyper::Response::new(StreamBody::new(frames).boxed_unsync())
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), polling).await.expect("the condition holds");
}
