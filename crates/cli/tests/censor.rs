//! The censor must look honest to the SDK, or the workloads that use it test no timeout.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use proofledger_devnet::{Control, Devnet, DevnetConfig};
use proofledger_types::api::{CertifiedResponse, ItemResult};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

#[tokio::test]
async fn censor_gives_a_plain_receipt_and_no_invalid_certified_one() {
    let (directory, seed) = (tempfile::tempdir().unwrap(), TestnetSeed(1));
    let binary = env!("CARGO_BIN_EXE_proofledger");
    let config =
        DevnetConfig::new(directory.path(), binary, seed, Parameters::default(), vec![Stake(1)]);
    let (provider, slot) = (ProviderId(0), SlotId(0));
    let mut devnet = Devnet::create(config, &seed.build_registry(1, 0, [provider])).unwrap();
    let control = Control { behaviors: vec!["censor".into()], ..Control::default() };
    let validator = devnet.get_validator(ValidatorId(0));
    validator.set_binary(format!("{binary}-byzantine").into());
    validator.set_control(control).unwrap();
    devnet.start_all().unwrap();
    devnet.wait_until_ready(Duration::from_secs(60)).await.unwrap();

    let (chain, content) = (devnet.chain(), seed.derive_slot_content(slot));
    let obligation = Obligation::Proof { slot, period: 0 };
    let statement = Statement::new(obligation, chain.id(), content, ProofScheme::Token);
    let proofs = vec![SlotProof { slot, evidence: Evidence::Token(statement.compute_token()) }];
    let key = seed.derive_provider_seed(provider).to_signing_key();
    let submission = SubmissionBody::Proofs { provider, period: 0, proofs }.sign(chain, &key);
    let body = serde_json::json!({"submissions": [submission]}).to_string();
    let address = chain.genesis().validators[0].api_url.trim_start_matches("http://");
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let head = "POST /v1/submissions?certified=true HTTP/1.0\r\ncontent-type: application/json";
    write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let answer: CertifiedResponse =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(answer.response.results, [ItemResult::Receipted]);
    assert!(
        answer.response.receipt.is_some() && answer.certified_receipts.is_empty(),
        "{response}"
    );
}
