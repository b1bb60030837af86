//! The size of a validator's answers, and the time that it can take.

use crate::network::*;

#[tokio::test]
async fn text_of_a_validator_is_short_and_escaped_in_errors_and_failures() {
    let (_, client) = Network::start(|request| {
        let Response::Document { mut json, .. } = request.answer_status(0) else { unreachable!() };
        json["consensus"]["phase"] = "x\nERROR forged\x1b[2J".repeat(1000).into();
        Response::Body(json.to_string().into())
    })
    .await;
    let error = client.get_status().await.unwrap_err().to_string();
    let causes = client.list_failures().into_iter().map(|failure| failure.cause);
    let texts = Vec::from_iter(causes.chain([error]));
    assert_eq!(texts.len(), 5);
    for text in texts {
        assert!(text.len() < 2048 && !text.contains(char::is_control), "{} bytes", text.len());
    }
}
