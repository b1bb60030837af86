//! The second part of the demo: a customer and a real provider daemon, with the commands that they run.

use std::fs::{self, File};
use std::io::Cursor;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use proofledger_client::{Client, ClientConfig};
use proofledger_devnet::{Devnet, DevnetConfig};
use proofledger_types::compact::EXTENT_BYTES;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::{
    CustomerId, Parameters, ProofScheme, ProviderId, SlotRecord, Stake, files,
};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::network::listen_for_shutdown;

const FILE_BYTES: usize = 20_000_000;
const LOST_EXTENT: u64 = 100;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRIEVE: &str = "retrieve --customer 0 --key customer.key --manifest commitments.csv";

pub async fn run_retrieval() -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let directory = tempfile::TempDir::with_prefix("proofledger-demo-")?;
    tokio::select! {
        () = shutdown => bail!("the demo was interrupted"),
        result = show_retrieval(directory.path()) => result,
    }
}

async fn show_retrieval(directory: &Path) -> Result<()> {
    print_line!(
        "\nOn a new network, a real provider daemon stores a file of 20 MB for a customer."
    )?;
    let mut contents = vec![0; FILE_BYTES];
    rand::fill(&mut contents[..]);
    let mut devnet = create_devnet(directory, &contents)?;
    devnet.start_all()?;
    devnet.wait_until_ready(STARTUP_TIMEOUT).await?;
    let daemon = "provider run --provider 0 --key provider.key --slot-directory slots --state-directory state \
        --prove-at-once --retrieval-address 127.0.0.1:0 --max-retrieval-bytes-per-second 1000000000";
    let mut daemon = build_command(directory, daemon)?.stderr(Stdio::null()).spawn()?;
    run_quietly(
        directory,
        "market set-quota --customer 0 --challenge-quota 100 --extent-quota 100",
    )
    .await?;
    run_quietly(directory, "market set-customer --slot 0 --customer 0").await?;
    fs::write(
        directory.join("commitments.csv"),
        run_quietly(directory, "commitment survey.enc").await?,
    )?;
    let client = Client::new(devnet.chain().clone(), ClientConfig::default())?;
    let wait_until_stored = async {
        while !is_stored(&client).await.unwrap_or(false) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(STARTUP_TIMEOUT, wait_until_stored)
        .await
        .context("the provider has not proved its slot")?;

    show_command(directory, &format!("{RETRIEVE} --output-directory first")).await?;
    ensure!(
        fs::read(directory.join("first/survey.enc")).is_ok_and(|it| it == contents),
        "the download failed"
    );
    print_line!(
        "\nEvery byte was verified. Now the provider loses 64 KiB of the file, which its proofs rarely sample.\n\
         The customer gets all the rest, and demands those bytes through the validators."
    )?;
    let file = File::options().write(true).open(directory.join("slots/0"))?;
    file.write_all_at(&[0; EXTENT_BYTES as usize], LOST_EXTENT * EXTENT_BYTES)?;
    let output =
        show_command(directory, &format!("{RETRIEVE} --output-directory second --escalate"))
            .await?;
    ensure!(output.contains("Provider 0 was slashed"), "the provider was not slashed");
    ensure!(!directory.join("second/survey.enc").exists(), "an incomplete file has its final name");
    print_line!(
        "\nThe provider was slashed for the range that it withheld, and no damaged file was stored."
    )?;
    Ok(daemon.kill().await?)
}

fn create_devnet(directory: &Path, contents: &[u8]) -> Result<Devnet> {
    let seed = TestnetSeed(rand::random());
    let mut registry = seed.build_registry(1, 1, []);
    let content = ProofScheme::Compact.compute_content(Cursor::new(contents))?;
    registry.slots.push(SlotRecord { provider: ProviderId(0), content });
    fs::create_dir(directory.join("slots"))?;
    ["survey.enc", "slots/0"]
        .into_iter()
        .try_for_each(|name| fs::write(directory.join(name), contents))?;
    files::write_key_file(
        &directory.join("customer.key"),
        &seed.derive_customer_seed(CustomerId(0)),
    )?;
    files::write_key_file(
        &directory.join("provider.key"),
        &seed.derive_provider_seed(ProviderId(0)),
    )?;
    let parameters = Parameters {
        min_round_interval_ms: 50,
        period_rounds: 100,
        response_window_rounds: 40,
        checkpoint_interval_rounds: 5,
        ..Parameters::default().with_scheme(ProofScheme::Compact)
    };
    let binary = std::env::current_exe()?;
    Devnet::create(
        DevnetConfig::new(directory, binary, seed, parameters, vec![Stake(100); 4]),
        &registry,
    )
}

/// Returns whether the slot has its customer, and its provider has proved it and published a URL.
async fn is_stored(client: &Client) -> Result<bool> {
    let slots = client.list_customer_slots(CustomerId(0)).await?;
    let slot = slots.first().context("the slot has no customer")?.slot;
    Ok(client.get_slot(slot).await?.is_proved
        && client.get_provider_url(ProviderId(0)).await?.is_some())
}

fn build_command(directory: &Path, arguments: &str) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(arguments.split_whitespace()).current_dir(directory).env_clear();
    command.stdin(Stdio::null()).kill_on_drop(true);
    Ok(command)
}

/// Returns the standard output.
async fn run_quietly(directory: &Path, arguments: &str) -> Result<Vec<u8>> {
    let output = build_command(directory, arguments)?.output().await?;
    ensure!(
        output.status.success(),
        "`{arguments}` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(output.stdout)
}

/// Prints the command, and prints and returns all of its output.
async fn show_command(directory: &Path, arguments: &str) -> Result<String> {
    print_line!("\n  $ proofledger {arguments}")?;
    let path = directory.join("output.log");
    let log = File::create(&path)?;
    build_command(directory, arguments)?.stdout(log.try_clone()?).stderr(log).status().await?;
    let output = fs::read_to_string(path)?;
    output.lines().try_for_each(|line| print_line!("  {line}"))?;
    Ok(output)
}
