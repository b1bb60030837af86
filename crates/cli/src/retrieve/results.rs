//! The result of each file.

use std::ops::Range;
use std::path::Path;

use proofledger_client::{
    ChallengeResult, ExtentChallenge, RetrievalError, RetrievalReport, escape_foreign_text,
};
use proofledger_types::{ChallengeId, Obligation, Slash, SlotId};
use serde::Serialize;

use crate::error::ErrorCode;
use crate::explain::fetch_slash;
use crate::listing::{ListItem, format_cell};
use crate::network::NetworkOptions;
use crate::output::format_path_field;

#[derive(Clone, Copy, Default, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Retrieved,
    /// The output existed with the right content.
    Present,
    #[default]
    Failed,
}

#[derive(Serialize)]
pub struct FileError {
    #[serde(flatten)]
    pub code: ErrorCode,
    message: String,
}

#[derive(Default, Serialize)]
pub struct FileResult {
    row: Option<u64>,
    slot: Option<SlotId>,
    #[serde(rename = "result")]
    outcome: Outcome,
    file: Option<String>,
    size_bytes: Option<u64>,
    resumed_bytes: Option<u64>,
    downloaded_bytes: Option<u64>,
    escalated_bytes: Option<u64>,
    missing_ranges: Vec<Range<u64>>,
    challenges: Vec<ExtentChallenge>,
    slashes: Vec<Slash>,
    pub error: Option<FileError>,
}

impl ListItem for FileResult {
    const COLUMNS: &[&str] = &["row", "slot", "result", "size_bytes", "file"];

    fn format_cells(&self) -> Vec<String> {
        let file =
            self.file.as_ref().map(|file| escape_foreign_text(format_path_field(file.as_ref())));
        let numbers = [
            format_cell(self.row),
            format_cell(self.slot),
            format_cell(self.outcome),
            format_cell(self.size_bytes),
        ];
        numbers.into_iter().chain([file.unwrap_or_default()]).collect()
    }
}

impl FileResult {
    pub fn new(row: Option<u64>, output: Option<&Path>) -> Self {
        Self { row, file: output.map(|path| path.to_string_lossy().into()), ..Self::default() }
    }

    pub fn with_error(self, error: &anyhow::Error) -> Self {
        let (code, message) = (ErrorCode::classify_error(error), format!("{error:#}"));
        Self { error: Some(FileError { code, message }), ..self }
    }

    /// Replaces the outcome of an earlier slot, and keeps its challenges.
    pub fn record_outcome(
        &mut self,
        slot: SlotId,
        outcome: Result<RetrievalReport, RetrievalError>,
    ) {
        (self.slot, self.error, self.missing_ranges) = (Some(slot), None, Vec::new());
        let error = match outcome {
            Ok(report) => {
                self.outcome =
                    if report.was_present { Outcome::Present } else { Outcome::Retrieved };
                self.size_bytes = Some(report.size_bytes);
                self.resumed_bytes = Some(report.resumed_bytes);
                self.downloaded_bytes = Some(report.downloaded_bytes);
                self.escalated_bytes = Some(report.escalated_bytes);
                return self.challenges.extend(report.challenges);
            }
            Err(error) => error,
        };
        let mut message = error.to_string();
        let code = match error {
            RetrievalError::Client(error) => ErrorCode::classify_error(&error.into()),
            RetrievalError::Io { .. } => ErrorCode::IoError,
            RetrievalError::OutputExists { .. } => {
                message += "; move it away, or replace it with `retrieve --overwrite`";
                ErrorCode::OutputExists
            }
            RetrievalError::NoProvider { .. } => ErrorCode::NotFound,
            RetrievalError::Incomplete { missing_ranges, challenges, .. } => {
                self.missing_ranges = missing_ranges;
                self.challenges.extend(challenges);
                ErrorCode::Incomplete
            }
            _ => ErrorCode::InvalidInput,
        };
        self.error = Some(FileError { code, message });
    }

    fn iter_missed(&self) -> impl Iterator<Item = ChallengeId> {
        self.challenges
            .iter()
            .filter(|it| it.result == ChallengeResult::Missing)
            .map(|it| it.challenge)
    }

    /// Adds the verified slashes of the missed challenges. Those of one slot and period share a slash.
    pub async fn fetch_slashes(&mut self, network: &NetworkOptions) {
        let missed = Vec::from_iter(self.iter_missed());
        if missed.is_empty() {
            return;
        }
        let fetch_all = async {
            let mut connection = network.connect().await?;
            for challenge in missed {
                let info =
                    connection.client.get_verdict(Obligation::Response { challenge }).await?;
                if info.slash.is_none_or(|slash| !self.slashes.contains(&slash)) {
                    let slash = fetch_slash(&mut connection, &info).await?;
                    self.slashes.extend(slash.filter(|slash| !self.slashes.contains(slash)));
                }
            }
            anyhow::Ok(())
        };
        if let Err(error) = fetch_all.await {
            print_diagnostic!("warning: a slash is omitted, because it is not verified: {error:#}");
        }
    }

    /// Prints the slashes and the error to standard error.
    pub fn print_details(&self, suggests_escalation: bool) {
        for Slash { provider, amount, slot, period, .. } in &self.slashes {
            print_diagnostic!(
                "Provider {provider} was slashed {amount} for slot {slot} in period {period}."
            );
        }
        if let Some(challenge) = self.iter_missed().next() {
            print_diagnostic!(
                "Write the evidence with: proofledger explain --challenge {challenge}"
            );
        }
        let Some(FileError { code, message }) = &self.error else { return };
        let row = self.row.map(|row| format!("row {row}: ")).unwrap_or_default();
        let advice = match *code == ErrorCode::Incomplete {
            true if suggests_escalation => {
                ". The same command resumes, and --escalate demands them through the validators"
            }
            true => ". The same command resumes",
            false => "",
        };
        print_diagnostic!("error: {row}{message}{advice}");
    }
}
