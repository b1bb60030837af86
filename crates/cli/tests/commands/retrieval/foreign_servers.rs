//! A provider's URL and answers are foreign input. Every server here belongs to the test.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use proofledger_client::{FileRequest, NameService, RetrievalConfig, Retriever};

use super::*;

/// Calls `answer` with the head of each connection's first request, and returns the server's URL.
pub fn start_mock(
    answer: impl Fn(String, TcpStream) -> std::io::Result<()> + Clone + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (stream, answer) in listener.incoming().flatten().zip(std::iter::repeat(answer)) {
            std::thread::spawn(move || {
                let lines = BufReader::new(&stream)
                    .lines()
                    .map_while(Result::ok)
                    .take_while(|it| !it.is_empty());
                answer(lines.map(|line| line + "\r\n").collect(), stream)
            });
        }
    });
    url
}

/// Forwards each request to the daemon at `address`, and lets `edit` change its answer.
pub fn start_proxy(address: String, edit: fn(&str, &mut Vec<u8>)) -> String {
    start_mock(move |head, mut client| {
        let (mut daemon, mut response) = (TcpStream::connect(&address)?, Vec::new());
        write!(daemon, "{head}connection: close\r\n\r\n")?;
        daemon.read_to_end(&mut response)?;
        edit(&head, &mut response);
        client.write_all(&response)
    })
}

fn create_unused_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").inspect(|it| it.set_nonblocking(true).unwrap()).unwrap()
}

#[test]
fn lying_provider_puts_no_wrong_byte_into_the_output() {
    let market = Market::start(&[40 * EXTENT + 1], 0, |_| {});
    let (_daemon, address) = market.start_server(FAST_SERVER);
    // The error has the last failure. Only a process that stalls for 10 s makes that a timeout, and the
    // command's requests to validators have the same limit.
    let assert_error = |url: &str, output: &str, expected: &str| {
        let row = market.retrieve_slot(0, output, &format!("--url {url} --timeout 10s"));
        assert_eq!(row["error"]["code"], "incomplete", "{row}");
        let message = row["error"]["message"].as_str().unwrap();
        assert!(message.contains(expected) && !message.contains(char::is_control), "{message:?}");
    };

    let target = create_unused_listener();
    let location = target.local_addr().unwrap();
    let redirect = move |_, mut it: TcpStream| {
        write!(
            it,
            "HTTP/1.1 302 Found\r\nlocation: http://{location}/\r\ncontent-length: 0\r\n\r\n"
        )
    };
    let mut cases = vec![(start_mock(redirect), "it answered 302")];
    for (head, expected) in [
        ("200 OK\r\n\r\n", "its answer exceeds"),
        ("500 No\r\n\r\n", "it answered 500"),
        ("200 OK\r\na: ", "too large"),
    ] {
        let send_endlessly = move |_, mut it: TcpStream| {
            write!(it, "HTTP/1.1 {head}")?;
            std::io::copy(&mut std::io::repeat(b'a'), &mut it).map(drop)
        };
        cases.push((start_mock(send_endlessly), expected));
    }
    let drip = |_, mut it: TcpStream| {
        write!(it, "HTTP/1.1 200 OK\r\n\r\n")?;
        std::iter::repeat(b"a").try_for_each(|byte| {
            it.write_all(byte).map(|()| std::thread::sleep(Duration::from_millis(50)))
        })
    };
    cases.push((start_mock(drip), "no answer within the timeout"));
    let escape = |_, mut it: TcpStream| {
        write!(it, "HTTP/1.1 403 No\r\n\r\n{{\"code\":\"a\",\"message\":\"\\u001b[2J\\nok\"}}")
    };
    cases.push((start_mock(escape), "[2J"));
    std::thread::scope(|scope| {
        for (index, (url, expected)) in cases.iter().enumerate() {
            scope.spawn(move || assert_error(url, &format!("file-{index}"), expected));
        }
    });
    assert!(target.accept().is_err(), "the redirect was followed");
    assert!(market.list_partial_files().is_empty());

    // The last extent of every answer is damaged, so each extent but those of the shortest runs arrives.
    let damage_end = |_: &str, response: &mut Vec<u8>| *response.last_mut().unwrap() ^= 1;
    assert_error(
        &start_proxy(address.clone(), damage_end),
        "file",
        "does not match the commitment",
    );
    let damage_long_runs = |head: &str, response: &mut Vec<u8>| {
        *response.last_mut().unwrap() ^= u8::from(!head.contains("extent_count=1 "));
    };
    let url = start_proxy(address, damage_long_runs);
    assert_eq!(market.retrieve_slot(0, "file", &format!("--url {url}"))["result"], "retrieved");
}

#[test]
fn published_url_does_not_reach_a_private_address_on_a_public_network() {
    let market = Market::start(&[10], 0, |_| {});
    let (directory, (_daemon, address)) =
        (market.get_directory(), market.start_server(FAST_SERVER));
    // Names make the genesis file that of a public network. The name service leads them back here.
    let text = String::from_utf8(directory.read_file("genesis.json")).unwrap();
    let genesis = serde_json::from_str(&text.replace("127.0.0.1", "validator.test")).unwrap();
    let chain = Arc::new(Chain::new(genesis).unwrap());
    assert!(!chain.address_book().allows_private_addresses());
    let name_service = NameService::new(|name| {
        Ok(vec![([127, 0, 0, 1], name.rsplit(':').next().unwrap().parse().unwrap()).into()])
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = ClientConfig { name_service, ..ClientConfig::default() };
    let client = runtime.block_on(async { Client::new(chain, config) }).unwrap();
    let key = market.network.seed.derive_customer_seed(CustomerId(0)).to_signing_key();
    let mask_key = compact::FileKeys::derive(&market.contents[0][..]).unwrap().0.mask_key();
    let retrieve_file = |url| {
        let config = RetrievalConfig { url, timeout: Duration::from_secs(10), escalate: false };
        let retriever = Retriever::new(&client, key.clone(), config);
        let request = FileRequest::new(SlotId(0), mask_key, directory.get_path("file"));
        // Spawning shows that the future can move between threads.
        let task = runtime.spawn(async move {
            retriever.retrieve_file(Requester::Customer(CustomerId(0)), &request, drop).await
        });
        runtime.block_on(task).unwrap()
    };

    let private = create_unused_listener();
    let port = private.local_addr().unwrap().port();
    for host in ["127.0.0.1", "intranet.test", "[::ffff:127.0.0.1]", "user@127.0.0.1"] {
        let url = format!("http://{host}:{port}/admin");
        directory.run_command(&format!(
            "provider set-url --provider 0 --key provider-0.key --url {url}"
        ));
        wait_until(|| {
            let message = retrieve_file(None).unwrap_err().to_string();
            assert!(private.accept().is_err(), "{url} was dialed");
            message.contains(&format!("{url}: that is a private address"))
        });
    }
    assert_eq!(retrieve_file(Some(format!("http://{address}"))).unwrap().downloaded_bytes, 10);
}

#[test]
fn silent_provider_gets_no_request_after_one_timeout() {
    let market = Market::start(&[10 * EXTENT; 24], 0, |_| {});
    market.wait_for_customer();
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let url = start_mock(|_, mut stream| {
        REQUEST_COUNT.fetch_add(1, Relaxed);
        std::io::copy(&mut stream, &mut std::io::sink()).map(drop)
    });
    let (_, rows, errors) = market.retrieve_files(&format!(
        "--manifest commitments.csv --output-directory all --url {url} --timeout 10s"
    ));
    let is_silent = |row: &Value| row["error"].to_string().contains("no answer within the timeout");
    assert!(rows.len() == 24 && rows.iter().all(is_silent), "{rows:?} {errors}");
    assert!((1..=8).contains(&REQUEST_COUNT.load(Relaxed)), "{REQUEST_COUNT:?} requests");
}

/// Slot 1 gets only 429 for two timeouts, in which slot 0 arrives slowly.
#[test]
fn refusals_of_a_proxy_fail_no_file_while_others_arrive() {
    let market = Market::start(&[24 * EXTENT, 1], 0, |_| {});
    let (_daemon, address) = market.start_server(FAST_SERVER);
    static EXTENT_COUNT: AtomicUsize = AtomicUsize::new(0);
    let url = start_proxy(address, |head, response| {
        static LINK: std::sync::Mutex<()> = std::sync::Mutex::new(());
        if head.contains("/slots/0/") {
            let (_link, extent_count) = (LINK.lock().unwrap(), response.len() / EXTENT);
            std::thread::sleep(Duration::from_millis(800) * extent_count as u32);
            EXTENT_COUNT.fetch_add(extent_count, Relaxed);
        } else if EXTENT_COUNT.load(Relaxed) < 20 {
            *response = b"HTTP/1.1 429 Too Many Requests\r\ncontent-length: 0\r\n\r\n".into();
        }
    });
    let (is_success, rows, errors) = market.retrieve_files(&format!(
        "--manifest commitments.csv --output-directory all --url {url} --timeout 8s"
    ));
    assert!(is_success, "{rows:?} {errors}");
}

#[test]
fn connection_that_stops_in_an_answer_is_replaced_before_the_provider_counts_as_silent() {
    let market = Market::start(&[EXTENT], 0, |_| {});
    let (_daemon, address) = market.start_server(FAST_SERVER);
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let url = start_mock(move |head, mut client| {
        if REQUEST_COUNT.fetch_add(1, Relaxed) == 0 {
            write!(client, "HTTP/1.1 200 OK\r\n\r\na")?;
            return std::io::copy(&mut client, &mut std::io::sink()).map(drop);
        }
        let mut daemon = TcpStream::connect(&address)?;
        write!(daemon, "{head}connection: close\r\n\r\n")?;
        std::io::copy(&mut daemon, &mut client).map(drop)
    });
    assert_eq!(
        market.retrieve_slot(0, "file", &format!("--url {url} --timeout 20s"))["result"],
        "retrieved"
    );
}

/// The lost files take every place of the command for longer than the timeout.
#[test]
fn lost_files_do_not_fail_the_intact_ones_of_their_provider() {
    let market = Market::start(&[[20 * EXTENT; 33].as_slice(), &[1]].concat(), 0, |_| {});
    let (_daemon, address) = market.start_server(FAST_SERVER);
    let url = start_proxy(address, |head, response| {
        if !head.contains("/slots/33/") {
            std::thread::sleep(Duration::from_millis(200));
            let body = r#"{"code":"unreadable","message":"lost"}"#;
            *response = format!("HTTP/1.1 500 No\r\nconnection: close\r\n\r\n{body}").into();
        }
    });
    let (_, rows, errors) = market.retrieve_files(&format!(
        "--manifest commitments.csv --output-directory all --url {url} --timeout 8s"
    ));
    let stored = Vec::from_iter(
        rows.iter().filter(|row| row["result"] == "retrieved").map(|row| &row["slot"]),
    );
    assert_eq!(stored, [33], "{errors}");
}

#[test]
fn answers_that_stop_halfway_are_no_progress() {
    let market = Market::start(&[2 * EXTENT; 24], 0, |_| {});
    market.wait_for_customer();
    static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
    let url = start_mock(|_, mut stream| {
        // The server then goes silent, so that the command ends in any case.
        if REQUEST_COUNT.fetch_add(1, Relaxed) < 64 {
            write!(stream, "HTTP/1.1 200 OK\r\n\r\n{}", "a".repeat(EXTENT))?;
        }
        std::io::copy(&mut stream, &mut std::io::sink()).map(drop)
    });
    let (is_success, rows, _) = market.retrieve_files(&format!(
        "--manifest commitments.csv --output-directory all --url {url} --timeout 8s"
    ));
    assert!(!is_success && rows.len() == 24, "{rows:?}");
    assert!(REQUEST_COUNT.load(Relaxed) <= 40, "{REQUEST_COUNT:?} requests");
}
