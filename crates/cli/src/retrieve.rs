//! `proofledger retrieve`.

mod manifest;
mod progress;
mod results;
mod selection;

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, stream};
use proofledger_client::{Client, FileRequest, RetrievalConfig, RetrievalError, Retriever};
use proofledger_types::{Requester, SigningKey, is_valid_provider_url};

pub use self::manifest::{format_file_field, get_salt};
use self::progress::Progress;
use self::results::FileResult;
pub use self::selection::fetch_slots_by_salt;
pub use self::selection::{SelectedFile, Selection};
use crate::listing::ListFormat;
use crate::network::{NetworkOptions, run_async};

/// Small files wait for lookups and syncs more than for their bytes.
const MAX_CONCURRENT_FILES: usize = 32;

/// Download files from their providers, and verify every byte
///
/// A file gets its name only when it is complete, and matches the commitment of its slot. After an
/// interruption or a failure, the same command continues where it stopped. The exit code is 0 only if
/// every file is stored.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger retrieve --customer 1 --key customer.key --manifest commitments.csv --output-directory restored
  proofledger retrieve --customer 1 --key customer.key --slot 8 --mask-key-file commitments.csv \\
      --output survey.enc --escalate")]
pub struct RetrieveArguments {
    #[command(flatten)]
    selection: Selection,
    /// The file to create for --slot
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "manifest",
        required_unless_present = "manifest"
    )]
    output: Option<PathBuf>,
    /// The directory for the files of --manifest. It is created if necessary
    #[arg(
        long,
        value_name = "DIRECTORY",
        conflicts_with = "slot",
        required_unless_present = "slot"
    )]
    output_directory: Option<PathBuf>,
    /// Start at this byte of the file
    #[arg(long, value_name = "BYTES", conflicts_with = "manifest")]
    offset: Option<u64>,
    /// Store only this many bytes [default: all from --offset on]
    #[arg(long, value_name = "BYTES", conflicts_with = "manifest")]
    length: Option<u64>,
    /// Replace existing files that have other content
    #[arg(long)]
    overwrite: bool,
    /// Challenge each extent of 64 KiB that the provider withholds, within the customer's extent_quota.
    /// The provider then delivers it through the validators, or is slashed
    #[arg(long)]
    escalate: bool,
    #[command(flatten)]
    options: DownloadOptions,
}

/// What `retrieve` and `provider fetch` share.
#[derive(Args)]
pub struct DownloadOptions {
    /// Give up on a provider that delivers nothing for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_timeout)]
    timeout: Duration,
    /// Download from this URL instead of the provider's published one. It may be a private address
    #[arg(long, value_parser = parse_url)]
    url: Option<String>,
    #[command(flatten)]
    format: ListFormat,
    #[command(flatten)]
    pub network: NetworkOptions,
}

fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    anyhow::ensure!((1..=86_400).contains(&timeout.as_secs()), "expected 1s to 24h");
    Ok(timeout)
}

pub fn parse_url(text: &str) -> Result<String, &'static str> {
    let message =
        "expected http://HOST[:PORT] or https://HOST[:PORT], in at most 300 ASCII characters";
    is_valid_provider_url(text).then(|| text.into()).ok_or(message)
}

/// Runs a command that downloads. With huge pages, each thread would keep megabytes of memory.
pub fn run_download_command(command: impl Future<Output = Result<()>>) -> Result<()> {
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    run_async(command)
}

/// One row of the results.
pub struct Download {
    /// That of the manifest.
    pub row: Option<u64>,
    pub output: Option<PathBuf>,
    /// Slots with the same file, which are tried in turn. An `Ok` has at least one.
    pub sources: Result<Vec<(Requester, FileRequest)>>,
}

impl RetrieveArguments {
    pub async fn run(self) -> Result<()> {
        let client = self.options.network.create_checked_client().await?;
        let (key, files) = self.selection.resolve_files(&client).await?;
        if let Some(directory) = &self.output_directory {
            proofledger_directory::create_directory(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        let (requester, mut names) =
            (Requester::Customer(self.selection.customer), manifest::OutputNames::default());
        let plan_download = |SelectedFile { row, name, file }| {
            let mut output = self.output.clone();
            let sources = file.and_then(|file| {
                if let Some(directory) = &self.output_directory {
                    let name = name.unwrap_or_else(|| file.slots[0].to_string());
                    output = Some(names.create_path(directory, &name, file.mask_key)?);
                }
                let build_request = |&slot| FileRequest {
                    commitment: file.commitment,
                    keyed_commitment: file.keyed_commitment,
                    size_bytes: file.size_bytes,
                    offset: self.offset.unwrap_or(0),
                    length: self.length,
                    overwrite: self.overwrite,
                    ..FileRequest::new(slot, file.mask_key, output.clone().unwrap_or_default())
                };
                Ok(file.slots.iter().map(|slot| (requester, build_request(slot))).collect())
            });
            Download { row, output, sources }
        };
        let downloads = files.into_iter().map(plan_download).collect();
        self.options.run_downloads(&client, key, Some(self.escalate), downloads).await
    }
}

impl DownloadOptions {
    /// Prints one result for each of `downloads`, in their order, and fails unless all succeed. `escalate` is
    /// `None` if the command has no such option.
    pub async fn run_downloads(
        &self,
        client: &Client,
        key: SigningKey,
        escalate: Option<bool>,
        downloads: Vec<Download>,
    ) -> Result<()> {
        let config = RetrievalConfig {
            escalate: escalate == Some(true),
            timeout: self.timeout,
            url: self.url.clone(),
        };
        let (retriever, progress) =
            (Retriever::new(client, key, config), Progress::new(downloads.len()));
        // Rows with one output are copies of a file, and must not write it at once.
        let locks = BTreeMap::from_iter(
            downloads.iter().map(|it| (it.output.clone(), tokio::sync::Mutex::new(()))),
        );
        let run_download = async |(index, download): (usize, Download)| {
            let _guard = locks[&download.output].lock().await;
            let mut result =
                retrieve_from_any(&retriever, download, escalate == Some(true), &progress).await;
            result.fetch_slashes(&self.network).await;
            (index, result)
        };
        let mut results = stream::iter(downloads.into_iter().enumerate())
            .map(run_download)
            .buffer_unordered(MAX_CONCURRENT_FILES);
        let print_results = async {
            let (mut writer, mut finished) = (self.format.start_list(), BTreeMap::new());
            let (mut row_count, mut failure_count, mut last_code) = (0, 0, None);
            while let Some((index, result)) = results.next().await {
                progress.finish_file();
                finished.insert(index, result);
                while let Some(result) = finished.remove(&row_count) {
                    progress.clear_line();
                    writer.write_items(std::slice::from_ref(&result))?;
                    result.print_details(escalate == Some(false));
                    failure_count += usize::from(result.error.is_some());
                    last_code = result.error.map(|error| error.code).or(last_code);
                    row_count += 1;
                }
            }
            let Some(code) = last_code else { return Ok(()) };
            Err(code
                .attach_to(anyhow::anyhow!("{failure_count} of {row_count} files were not stored")))
        };
        tokio::select! {
            result = print_results => result,
            never = progress.print_periodically() => match never {},
        }
    }
}

async fn retrieve_from_any(
    retriever: &Retriever,
    Download { row, output, sources }: Download,
    escalate: bool,
    progress: &Progress,
) -> FileResult {
    let mut result = FileResult::new(row, output.as_deref());
    let sources = match sources {
        Ok(sources) => sources,
        Err(error) => return result.with_error(&error),
    };
    // A challenge is slow and uses the quota, so it waits until no slot has delivered the file directly.
    let is_only_source = sources.len() == 1;
    let mut attempts = VecDeque::from_iter(sources.iter().map(|source| (source, is_only_source)));
    while let Some((source @ (requester, request), is_last_attempt)) = attempts.pop_front() {
        let tracker = progress.track_file(request.slot);
        let handle_event = |event| tracker.handle_event(event);
        let outcome = match is_last_attempt {
            true => retriever.retrieve_file(*requester, request, handle_event).await,
            false => retriever.retrieve_directly(*requester, request, handle_event).await,
        };
        match &outcome {
            Ok(_)
            | Err(
                RetrievalError::Io { .. }
                | RetrievalError::OutputExists { .. }
                | RetrievalError::ForgedCommitment { .. },
            ) => attempts.clear(),
            Err(RetrievalError::Incomplete { .. }) if escalate && !is_last_attempt => {
                attempts.push_back((source, true))
            }
            Err(_) => {}
        }
        if let (Err(error), Some(((_, next), _))) = (&outcome, attempts.front()) {
            progress.clear_line();
            print_diagnostic!(
                "warning: trying slot {}, which has the same file, because {error}",
                next.slot
            );
        }
        result.record_outcome(request.slot, outcome);
    }
    result
}
