//! A minimal client.

use std::fmt::Debug;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::{Request, Response, request};
use borsh::BorshDeserialize;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use proofledger_types::api::{BINARY_CONTENT_TYPE, ErrorBody, Page, SubmitRequest, SubmitResponse};
use proofledger_types::{decode, encode};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const TEST_TIMEOUT: Duration = Duration::from_secs(50);

pub trait WireType:
    borsh::BorshSerialize + BorshDeserialize + DeserializeOwned + PartialEq + Debug
{
}

impl<T: borsh::BorshSerialize + BorshDeserialize + DeserializeOwned + PartialEq + Debug> WireType
    for T
{
}

/// An HTTP/2 connection with a small receive window, so that an unread response stalls the server.
pub struct Connection(http2::SendRequest<Body>);

impl Connection {
    pub async fn open(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Self {
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(64 << 10)
            .handshake(TokioIo::new(stream))
            .await
            .unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    pub async fn send_request(&self, request: request::Builder, body: impl Into<Body>) -> Reply {
        Reply(self.0.clone().send_request(request.body(body.into()).unwrap()).await.unwrap())
    }

    pub async fn send_get(&self, path: &str) -> Reply {
        self.send_request(build_request("GET", path), ()).await
    }

    /// Gets `path` in both encodings, which must agree in every field that the binary one has.
    pub async fn get_value<T: WireType>(&self, path: &str) -> T {
        let request = build_request("GET", path).header("accept", BINARY_CONTENT_TYPE);
        let binary: T = decode(&self.send_request(request, ()).await.read_body(200).await).unwrap();
        let json: T = self.send_get(path).await.read_json().await;
        assert_eq!(decode::<T>(&proofledger_types::encode(&json)).unwrap(), binary);
        json
    }

    /// Gets every page. `path` has a query string.
    pub async fn list_items<T: WireType>(&self, path: &str) -> Vec<T> {
        let (mut items, mut next_cursor) = (Vec::new(), Some(0));
        while let Some(cursor) = next_cursor {
            let page: Page<T> = self.get_value(&format!("{path}&cursor={cursor}")).await;
            items.extend(page.items);
            next_cursor = page.next_cursor;
        }
        items
    }

    pub async fn post_body(&self, content_type: &str, body: impl Into<Body>) -> Reply {
        let request = build_request("POST", "/v1/submissions");
        self.send_request(
            request.header("content-type", content_type).header("accept", content_type),
            body,
        )
        .await
    }

    pub async fn submit_request(&self, request: &SubmitRequest) -> SubmitResponse {
        decode(&self.post_body(BINARY_CONTENT_TYPE, encode(request)).await.read_body(200).await)
            .unwrap()
    }
}

pub fn build_request(method: &str, path: &str) -> request::Builder {
    Request::builder().method(method).uri(format!("http://localhost{path}"))
}

pub struct Reply(pub Response<Incoming>);

impl Reply {
    pub async fn read_body(self, expected_status: u16) -> Bytes {
        let status = self.0.status();
        let body = self.0.collect().await.unwrap().to_bytes();
        assert_eq!(status, expected_status, "{body:?}");
        body
    }

    pub async fn read_text(self) -> String {
        String::from_utf8(self.read_body(200).await.into()).unwrap()
    }

    pub async fn read_json<T: DeserializeOwned>(self) -> T {
        serde_json::from_slice(&self.read_body(200).await).unwrap()
    }

    pub async fn assert_error(self, status: u16, code: &str, cause: &str) {
        assert_eq!(self.0.headers()["content-type"], "application/json");
        let error: ErrorBody = serde_json::from_slice(&self.read_body(status).await).unwrap();
        assert!(
            error.code == code && error.message.contains(cause),
            "{error:?} lacks {code} or {cause:?}"
        );
    }

    pub fn into_events(self) -> EventReader {
        assert_eq!(self.0.headers()["content-type"], "text/event-stream");
        assert_eq!(self.0.headers()["x-accel-buffering"], "no");
        EventReader { body: self.0.into_body(), buffer: String::new() }
    }
}

pub struct EventReader {
    body: Incoming,
    buffer: String,
}

impl EventReader {
    /// Returns the next event or comment, or `None` at the end of the stream.
    pub async fn read_message(&mut self) -> Option<String> {
        loop {
            if let Some(length) = self.buffer.find("\n\n") {
                return Some(self.buffer.drain(..length + 2).take(length).collect());
            }
            let data = self.body.frame().await?.unwrap().into_data().unwrap();
            self.buffer += str::from_utf8(&data).unwrap();
        }
    }

    /// Returns the `id` and the data of the next event. Fails after several keep-alives without one.
    pub async fn read_event<T: DeserializeOwned>(&mut self) -> (u64, T) {
        for _ in 0..8 {
            let message = self.read_message().await.unwrap();
            if message != ":" {
                let (id, data) =
                    message.strip_prefix("id: ").unwrap().split_once("\ndata: ").unwrap();
                return (id.parse().unwrap(), serde_json::from_str(data).unwrap());
            }
        }
        panic!("the stream sent only comments");
    }
}

/// Writes `request` and returns what the server sends until it closes the connection.
pub async fn exchange_text(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    request: &str,
) -> String {
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    let read = tokio::time::timeout(TEST_TIMEOUT, stream.read_to_string(&mut response));
    read.await.expect("the server keeps the connection open").unwrap();
    response
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll).await.expect("the condition stays false");
}
