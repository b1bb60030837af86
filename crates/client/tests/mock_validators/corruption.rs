//! The first validator corrupts one byte of its answer, and the client must finish at another.

use proptest::prelude::*;
use proptest::sample::Index;

use crate::network::*;

async fn receive_sequences(position: Index, value: u8) -> Vec<u64> {
    let (_, client) = Network::start(move |request| {
        let Some(_) = request.uri.query() else { return request.answer_status(0) };
        let cursor: u64 = request.get_parameter("cursor").parse().unwrap();
        let mut bytes = String::from_iter((cursor..3).map(format_slash_event)).into_bytes();
        if request.validator == FIRST {
            *position.get_mut(&mut bytes) = value;
        }
        Response::Body(bytes)
    })
    .await;
    let (mut stream, mut sequences) = (client.stream_slashes(0), Vec::new());
    while stream.cursor() < 3 {
        sequences.push(stream.receive_event().await.unwrap().sequence);
    }
    sequences
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn corrupted_event_stream_has_no_gap_or_repetition(position: Index, value: u8) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        prop_assert_eq!(runtime.block_on(receive_sequences(position, value)), [0, 1, 2]);
    }
}
