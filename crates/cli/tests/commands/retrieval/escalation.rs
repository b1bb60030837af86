//! `retrieve --escalate`, against providers that withhold extents and against an honest one.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use serde_json::json;

use super::foreign_servers::start_proxy;
use super::*;
use crate::challenges::proxy::Link;
use crate::harness::assert_contains;
use crate::provider::fetch_metric;
use crate::rewriting_proxy::get_api_address;

fn list_challenges(row: &Value) -> Vec<(u64, &str)> {
    let challenges = row["challenges"].as_array().unwrap().iter();
    challenges
        .map(|it| (it["extent_index"].as_u64().unwrap(), it["result"].as_str().unwrap()))
        .collect()
}

#[test]
fn escalation_recovers_the_file_without_a_provider_url() {
    let market = Market::start(&[1, EXTENT, EXTENT + 1, 3_000_000], 100, |config| {
        config.parameters.provider_extent_limit = Some(30)
    });
    let _daemon = market.network.start_agent(0, "");
    market.wait_for_customer();
    let options = "--manifest commitments.csv --output-directory all";
    let (is_success, _, errors) = market.retrieve_files(options);
    assert!(!is_success);
    assert_contains(
        &errors,
        "provider 0 has published no URL. The same command resumes, and --escalate",
    );

    let (is_success, rows, errors) = market.retrieve_files(&format!("{options} --escalate"));
    assert!(is_success, "{errors}");
    for (slot, (row, expected)) in rows.iter().zip(&market.contents).enumerate() {
        assert!(market.get_directory().read_file(&format!("all/slots-0/{slot}")) == *expected);
        assert_eq!(row["escalated_bytes"], expected.len());
        assert_eq!(list_challenges(row).len(), expected.len().div_ceil(EXTENT));
    }
}

/// The provider delivers two extents a second, and validators carry 30. The quota is three extents.
#[test]
fn slow_provider_is_challenged_and_delivers_what_exceeds_the_quota() {
    let market = Market::start(&[24 * EXTENT], 3, |config| {
        (config.parameters.response_window_rounds, config.parameters.provider_extent_limit) =
            (140, Some(210));
    });
    let (_daemon, address) = market.start_server(FAST_SERVER);
    let deliver_slowly = |_: &str, response: &mut Vec<u8>| {
        static LINK: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let _link = LINK.lock().unwrap();
        std::thread::sleep(Duration::from_millis(500) * (response.len() / EXTENT) as u32);
    };
    let url = start_proxy(address, deliver_slowly);
    let row = market.retrieve_slot(0, "file", &format!("--url {url} --escalate --timeout 5s"));
    assert_eq!(row["result"], "retrieved", "{row}");
    assert!(row["escalated_bytes"].as_u64() > Some(0), "the provider is not challenged: {row}");
    assert!(list_challenges(&row).iter().all(|&(_, result)| result == "answered"), "{row}");
}

#[test]
fn only_withheld_extents_are_challenged_and_only_within_the_quota() {
    let market = Market::start(&[40 * EXTENT], 2, |_| {});
    let (_daemon, address) = market.start_server(FAST_SERVER);
    let withhold_extents = |head: &str, response: &mut Vec<u8>| {
        let parse_number = |name| {
            head.split(name)
                .nth(1)
                .unwrap()
                .split(['&', ' '])
                .next()
                .unwrap()
                .parse::<usize>()
                .unwrap()
        };
        let end = parse_number("first_extent=") + parse_number("extent_count=");
        for index in [3, 17, 39]
            .into_iter()
            .filter(|index| (parse_number("first_extent=")..end).contains(index))
        {
            let offset = response.len() - (end - index) * EXTENT + EXTENT / 2;
            response[offset] ^= 1;
        }
    };
    let options = format!("--escalate --url {}", start_proxy(address, withhold_extents));
    let mut challenges = Vec::new();
    // A period may open meanwhile, and renew the quota.
    wait_until(|| {
        let row = market.retrieve_slot(0, "file", &options);
        challenges.extend(
            list_challenges(&row).into_iter().map(|(index, result)| (index, result == "answered")),
        );
        row["error"]["message"]
            .as_str()
            .inspect(|it| assert_contains(it, "has no extent_quota left"))
            .is_none()
    });
    challenges.sort_unstable();
    assert_eq!(challenges, [(3, true), (17, true), (39, true)]);
}

#[test]
fn replica_is_tried_before_any_challenge() {
    let market = Market::start(&[EXTENT + 1], 100, |_| {});
    let directory = market.get_directory();
    directory.write_file("slots-1/copy", &market.contents[0]);
    let _silent_daemon = market.network.start_agent(0, "");
    let mut serving_daemon = market.network.start_agent(1, FAST_SERVER);
    let SlotContent { commitment, size_bytes } =
        ProofScheme::Compact.compute_content(std::io::Cursor::new(&market.contents[0])).unwrap();
    directory.run_command(&format!("market assign --provider 1 --customer 0 --commitment {commitment} --size-bytes {size_bytes}"));
    serving_daemon.wait_for_output("owed_count=1");
    let retrieve_row = |output: &str| {
        let (is_success, mut rows, errors) = market.retrieve_files(&format!(
            "--manifest commitments.csv --output-directory {output} --escalate --timeout 5s"
        ));
        assert!(is_success, "{errors}");
        rows.remove(0)
    };
    market.wait_for_slots(2);
    let row = retrieve_row("direct");
    assert_eq!((&row["slot"], list_challenges(&row)), (&json!(1), vec![]));
    directory.run_command("provider set-url --provider 1 --key provider-1.key --remove");
    serving_daemon.stop_with_signal(rustix::process::Signal::KILL);
    let row = retrieve_row("escalated");
    assert_eq!((&row["slot"], list_challenges(&row).len()), (&json!(0), 2));
}

#[test]
fn withheld_range_is_slashed_and_the_rest_is_kept() {
    // No proof is due after the damage, so that only the challenges can cause the slash.
    let market = Market::start(&[64 * EXTENT], 100, |config| config.parameters.period_rounds = 400);
    let directory = market.get_directory();
    let (mut daemon, _) = market.start_server(&format!("{FAST_SERVER} --prove-at-once"));
    daemon.wait_for_output("confirms every proof period=1");
    let file = std::fs::File::options().write(true).open(directory.get_path("slots-0/0")).unwrap();
    file.write_all_at(&[0; 2 * EXTENT], 21 * EXTENT as u64).unwrap();

    let row = market.retrieve_slot(0, "file", "--escalate");
    assert_eq!(list_challenges(&row), [(21, "missing"), (22, "missing")]);
    assert_eq!(row["missing_ranges"], json!([{ "start": 21 * EXTENT, "end": 23 * EXTENT }]));
    assert_eq!(
        (&row["slashes"][0]["provider"], &row["slashes"][0]["amount"]),
        (&json!(0), &json!(100)),
        "{row}"
    );
    let challenge = &row["challenges"][0]["challenge"];
    directory.run_command(&format!("explain --challenge {challenge} --output evidence.json"));
    directory.assert_output("verify evidence.json", "MISSING");

    directory.write_file("slots-0/0", &market.contents[0]);
    assert_eq!(market.retrieve_slot(0, "file", "")["downloaded_bytes"], 2 * EXTENT);
}

#[test]
fn daemon_on_a_slow_uplink_is_not_slashed_while_downloads_run() {
    const DOWNLOAD_COUNT: usize = 6;
    // The window has 3 s, so this is twice the default rate of extent challenges.
    let market = Market::start(&[40_000_000, 6 * EXTENT], 1000, |config| {
        config.parameters.provider_extent_limit = Some(6)
    });
    let (directory, runtime, link) =
        (market.get_directory(), tokio::runtime::Runtime::new().unwrap(), Link::new(10_000_000));
    let mut genesis = market.network.devnet.chain().genesis().clone();
    for validator in 0..genesis.validators.len() {
        let proxy = link.clone().start_proxy(get_api_address(&genesis, validator));
        genesis.validators[validator].api_url = format!("http://{}", runtime.block_on(proxy));
    }
    proofledger_types::files::write_json(&directory.get_path("proxied.json"), &genesis).unwrap();
    let (daemon, address) = market.start_server(
        "--genesis proxied.json --retrieval-address 127.0.0.1:0 --metrics-address 127.0.0.1:0",
    );
    let proxy = runtime.block_on(link.start_inbound_proxy(address.parse().unwrap()));
    let _downloads = Vec::from_iter((0..DOWNLOAD_COUNT).map(|index| {
        directory.spawn_command(&format!("{RETRIEVE} --slot 0 --mask-key-file commitments.csv --output large-{index} --url http://{proxy}"))
    }));
    wait_until(|| fetch_metric(&daemon, "retrieval_connections") >= 32);

    let (first_bytes, period) =
        (fetch_metric(&daemon, "retrieval_bytes_total"), fetch_metric(&daemon, "period"));
    let refusing = super::foreign_servers::start_mock(|_, mut it| {
        std::io::Write::write_all(&mut it, b"HTTP/1.1 200 OK\r\n\r\n")
    });
    for index in 0..3 {
        let row = market.retrieve_slot(
            1,
            &format!("small-{index}"),
            &format!("--escalate --url {refusing}"),
        );
        assert_eq!(row["escalated_bytes"], 6 * EXTENT, "{row}");
    }
    assert_eq!(market.network.collect_slashes(period as Period + 1), []);
    assert!(fetch_metric(&daemon, "retrieval_bytes_total") > first_bytes + 2_000_000);
}
