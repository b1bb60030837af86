//! `proofledger report`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Permissions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_evidence::{ReportHeader, SlotSummary, list_needed_handovers};
use proofledger_types::api::{MAX_SLOTS_PER_REQUEST, PeriodEvidence};
use proofledger_types::{CustomerId, Digest, Period, SlotId, files};
use tempfile::NamedTempFile;

use crate::connection::Connection;
use crate::error::ErrorCode;
use crate::history::fetch_with_states;
use crate::listing::ListFormat;
use crate::network::NetworkOptions;
use crate::periods::{PeriodOptions, fetch_closing_checkpoint};
use crate::retrieve::{fetch_slots_by_salt, get_salt};
use crate::rows::{COMPACT_COLUMNS, UNKEYED_COLUMN, parse_hex};
use crate::table::{Row, Table};

const CONCURRENT_REQUEST_COUNT: usize = 8;

/// Write the evidence of many slots in many periods to one file, and count each slot's verdicts
///
/// The file has each period's certificate once, and names each slot's provider, customer and file.
/// Anyone can check it with `proofledger verify`. Without an option, the periods are all closed ones.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger report --manifest survey.csv --first-period 0 --last-period 719 --output survey.jsonl")]
pub struct ReportArguments {
    /// A CSV file with the column `slot`, or the output of `proofledger commitment`. If a row has
    /// commitments, the command fails unless its slot has one of them, and likewise for `size_bytes`
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// A row without a slot means all slots that store its file for this customer now
    #[arg(long)]
    customer: Option<CustomerId>,
    #[command(flatten)]
    periods: PeriodOptions,
    /// The evidence file [default: report-FIRST-to-LAST.jsonl]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    format: ListFormat,
    #[command(flatten)]
    network: NetworkOptions,
}

/// The number of a row, the commitments of which its slot must have one, if any, and its size.
type ManifestRow = (u64, Vec<Digest>, Option<u64>);

/// A row has a slot, or else commitments and the command `has_customer`.
fn read_manifest(path: &Path, has_customer: bool) -> Result<Vec<(Option<SlotId>, ManifestRow)>> {
    let parse_row = |row: &Row| {
        let columns = ["commitment", UNKEYED_COLUMN]
            .into_iter()
            .chain(COMPACT_COLUMNS)
            .filter(|column| row.has_value(column));
        let commitments = columns.map(|column| row.parse_field(column, parse_hex).map(Digest));
        let commitments = commitments.collect::<Result<Vec<_>>>()?;
        let is_resolved = !row.has_value("slot") && !commitments.is_empty();
        ensure!(has_customer || !is_resolved, "the row has no slot; look it up with --customer");
        let slot = (!is_resolved).then(|| row.parse_integer("slot").map(SlotId)).transpose()?;
        let size_bytes = row.has_value("size_bytes").then(|| row.parse_integer("size_bytes"));
        Ok((slot, (row.number, commitments, size_bytes.transpose()?)))
    };
    let table = Table::read_file(path)?;
    let has_slots = table.parse_rows(&["slot"], |_| Ok(())).is_ok();
    let has_only_commitments = !has_slots && table.parse_rows(&["commitment"], |_| Ok(())).is_ok();
    let rows =
        table.parse_rows(&[if has_only_commitments { "commitment" } else { "slot" }], parse_row)?;
    ensure!(!rows.is_empty(), "{} has no row", path.display());
    Ok(rows)
}

impl ReportArguments {
    pub async fn run(self) -> Result<()> {
        let rows = read_manifest(&self.manifest, self.customer.is_some())
            .map_err(|error| ErrorCode::InvalidInput.attach_to(error))?;
        let connection = self.network.connect().await?;
        let manifest = self.resolve_slots(&connection, rows).await?;
        let head = connection.fetch_head().await?;
        let periods = self.periods.get_closed_range(&head)?;
        let slots = Vec::from_iter(manifest.keys().copied());
        self.check_manifest(&connection, &manifest, head.period - 1).await?;

        let (first_period, last_period) = (periods.start, periods.end - 1);
        let last_index = fetch_closing_checkpoint(&connection, last_period).await?.index;
        let handovers = list_needed_handovers(connection.client.chain(), last_index);
        let header = ReportHeader {
            report_version: ReportHeader::VERSION,
            first_period,
            last_period,
            slots,
            handovers,
        };
        let path = self
            .output
            .clone()
            .unwrap_or_else(|| format!("report-{first_period}-to-{last_period}.jsonl").into());
        let describe_path = || format!("cannot write {}", path.display());
        let mut output = BufWriter::new(create_partial_file(&path).with_context(describe_path)?);
        write_line(&mut output, &header).with_context(describe_path)?;

        let mut summaries = Vec::from_iter(header.slots.iter().copied().map(SlotSummary::new));
        let concurrent_count =
            CONCURRENT_REQUEST_COUNT.div_ceil(header.slots.len().div_ceil(MAX_SLOTS_PER_REQUEST));
        let answers = stream::iter(periods.clone())
            .map(|period| fetch_evidence(&connection, period, &header.slots));
        let mut answers = answers.buffered(concurrent_count);
        for period in periods {
            let evidence = answers.try_next().await?.expect("each period has an answer");
            SlotSummary::add_period(&mut summaries, period, &evidence)?;
            write_line(&mut output, &evidence).with_context(describe_path)?;
        }
        let file = output.into_inner().map_err(std::io::IntoInnerError::into_error);
        file.and_then(|file| {
            proofledger_directory::persist_file(file.as_file(), file.path(), &path, true)
        })
        .with_context(describe_path)?;
        self.format.start_list().write_items(&summaries)?;
        print_diagnostic!("Check the report offline: proofledger verify {}", path.display());
        Ok(())
    }

    async fn resolve_slots(
        &self,
        connection: &Connection,
        rows: Vec<(Option<SlotId>, ManifestRow)>,
    ) -> Result<BTreeMap<SlotId, Vec<ManifestRow>>> {
        let (mut manifest, mut slots_by_salt) = (BTreeMap::<_, Vec<_>>::new(), None);
        for (slot, row) in rows {
            let Some(customer) = self.customer.filter(|_| slot.is_none()) else {
                manifest
                    .entry(slot.expect("`read_manifest` has checked it"))
                    .or_default()
                    .push(row);
                continue;
            };
            let slots_by_salt = match &mut slots_by_salt {
                Some(slots) => slots,
                absent => {
                    absent.insert(fetch_slots_by_salt(&connection.current_client, customer).await?)
                }
            };
            let salts = BTreeSet::from_iter(row.1.iter().copied().map(get_salt));
            let slots =
                Vec::from_iter(salts.iter().filter_map(|it| slots_by_salt.get(it)).flatten());
            ensure_coded!(
                !slots.is_empty(),
                NotFound,
                "{}: row {}: no slot of customer {customer} has this commitment; for a released slot, \
                 give its identifier in the column slot",
                self.manifest.display(),
                row.0
            );
            slots.into_iter().for_each(|&slot| manifest.entry(slot).or_default().push(row.clone()));
        }
        Ok(manifest)
    }

    /// Fails if a slot of `manifest` does not exist, or has another file in the last closed `period`.
    async fn check_manifest(
        &self,
        connection: &Connection,
        manifest: &BTreeMap<SlotId, Vec<ManifestRow>>,
        period: Period,
    ) -> Result<()> {
        let slots = Vec::from_iter(manifest.keys().copied());
        let (_, verdicts) = fetch_evidence(connection, period, &slots).await?.verify_contents()?;
        let mut states = verdicts.into_iter().map(|verdict| verdict.state);
        for (&slot, rows) in manifest {
            let (actual, actual_bytes) = match states.next().flatten() {
                Some(state) => (state.commitment, state.size_bytes),
                None => {
                    let fetch = async |client: Client| Ok(client.get_slot(slot).await?.content);
                    let content = connection.fetch_agreed(fetch).await?;
                    (content.commitment, content.size_bytes)
                }
            };
            for (number, expected, expected_bytes) in rows {
                ensure_coded!(
                    expected.is_empty() || expected.contains(&actual),
                    InvalidInput,
                    "{}: row {number}: slot {slot} has another file, with the commitment {actual}",
                    self.manifest.display()
                );
                let expected_bytes = expected_bytes.unwrap_or(actual_bytes);
                ensure_coded!(
                    actual_bytes == expected_bytes,
                    InvalidInput,
                    "{}: row {number}: slot {slot} has {actual_bytes} bytes, but size_bytes is \
                     {expected_bytes}, so its proofs do not cover the file",
                    self.manifest.display()
                );
            }
        }
        Ok(())
    }
}

/// Returns the file that replaces `path` once it is complete, so that a failure keeps an earlier report.
fn create_partial_file(path: &Path) -> Result<NamedTempFile> {
    ensure!(
        path.symlink_metadata().map_or(true, |metadata| metadata.is_file()),
        "it is not a regular file"
    );
    files::check_output::<ReportHeader>(path, "a report")?;
    let directory = path.parent().unwrap_or(Path::new("."));
    Ok(tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(directory)?)
}

fn write_line(output: &mut impl Write, value: &impl serde::Serialize) -> std::io::Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    writeln!(output)
}

/// Returns the verified evidence on the ascending `slots`, of which there is at least one.
async fn fetch_evidence(
    connection: &Connection,
    period: Period,
    slots: &[SlotId],
) -> Result<PeriodEvidence> {
    let parts = slots.chunks(MAX_SLOTS_PER_REQUEST).map(|slots| {
        fetch_with_states(connection, async move |client: Client, needs_states| {
            Ok(client.get_period_evidence(period, slots, needs_states).await?)
        })
    });
    let mut parts = stream::iter(parts).buffered(CONCURRENT_REQUEST_COUNT);
    let mut evidence = parts.try_next().await?.expect("there is a slot");
    while let Some(part) = parts.try_next().await? {
        evidence.chunks.extend(part.chunks);
    }
    Ok(evidence)
}
