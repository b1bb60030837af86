//! The file that `proofledger report` writes: one JSON line with a [`ReportHeader`], and then one with
//! the `PeriodEvidence` of each period. It is read line by line, because it can exceed memory.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::{PeriodEvidence, SlotVerdict};
use proofledger_types::{Checkpoint, Digest, Handover, Obligation, Period, SlotId, Verdict};
use serde::{Deserialize, Serialize};

use super::{Finding, Verifier};

/// The first field of a report, which tells it from other files.
pub const REPORT_FIELD: &str = "report_version";

/// What a report claims to cover.
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportHeader {
    pub report_version: u32,
    pub first_period: Period,
    pub last_period: Period,
    /// In ascending order.
    pub slots: Vec<SlotId>,
    pub handovers: Vec<Handover>,
}

impl ReportHeader {
    pub const VERSION: u32 = 1;
}

/// The verdicts on one slot in the periods of a report.
#[derive(Clone, Copy, Default, Serialize)]
pub struct SlotSummary {
    pub slot: SlotId,
    pub proved_count: u32,
    pub missing_count: u32,
    /// It includes the periods before the slot existed.
    pub not_owed_count: u32,
    /// The periods of protocol version 1, which does not tell `proved` from `not_owed`.
    pub not_missing_count: u32,
    /// Known if one of the periods has slot states.
    pub size_bytes: Option<u64>,
    pub commitment: Option<Digest>,
}

impl SlotSummary {
    pub fn new(slot: SlotId) -> Self {
        Self { slot, ..Self::default() }
    }

    /// Adds `period` to the ascending `summaries`, if `evidence` decides exactly those of their slots that
    /// existed in it. The caller must authenticate its checkpoint.
    pub fn add_period(
        summaries: &mut [Self],
        period: Period,
        evidence: &PeriodEvidence,
    ) -> Result<()> {
        let (actual, verdicts) = evidence.verify_contents()?;
        ensure!(actual == period, "the evidence is of period {actual}, expected period {period}");
        let (checkpoint, mut verdicts): (&Checkpoint, _) =
            (&evidence.certified.checkpoint, verdicts.into_iter());
        for summary in summaries {
            let slot = summary.slot;
            if checkpoint.find_chunk_index(Obligation::Proof { slot, period }).is_none() {
                summary.not_owed_count += 1;
                continue;
            }
            let next = verdicts.next().filter(|next| next.slot == slot);
            let SlotVerdict { verdict, state, .. } =
                next.with_context(|| format!("period {period} has no verdict on slot {slot}"))?;
            *match verdict {
                Verdict::Proved => &mut summary.proved_count,
                Verdict::Missing => &mut summary.missing_count,
                Verdict::NotOwed => &mut summary.not_owed_count,
                Verdict::NotMissing | Verdict::Answered => &mut summary.not_missing_count,
            } += 1;
            if let Some(state) = state {
                (summary.size_bytes, summary.commitment) =
                    (Some(state.size_bytes), Some(state.commitment));
            }
        }
        ensure!(
            verdicts.next().is_none(),
            "period {period} has a verdict on a slot that is not listed"
        );
        Ok(())
    }
}

impl Verifier<'_> {
    /// Checks the lines after `header` in the file at `path`.
    pub(super) fn verify_report(&mut self, header: &ReportHeader, path: &Path) -> Result<()> {
        let &ReportHeader { report_version, first_period, last_period, .. } = header;
        ensure!(
            report_version == ReportHeader::VERSION,
            "report_version is {report_version}, expected {}",
            ReportHeader::VERSION
        );
        ensure!(first_period <= last_period, "first_period is after last_period");
        ensure!(
            header.slots.is_sorted_by(|left, right| left < right),
            "slots is not in ascending order"
        );
        header.handovers.iter().try_for_each(|handover| self.verify_handover(handover))?;
        let mut summaries = Vec::from_iter(header.slots.iter().copied().map(SlotSummary::new));
        let lines = BufReader::new(File::open(path)?).lines().skip(1);
        let mut lines =
            lines.filter(|line| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
        for period in first_period..=last_period {
            let line =
                lines.next().with_context(|| format!("the file ends before period {period}"))??;
            let verify_line = |this: &mut Self, evidence: &PeriodEvidence| {
                this.authenticate_checkpoints(&evidence.certified)?;
                SlotSummary::add_period(&mut summaries, period, evidence)
            };
            let value = serde_json::from_str(&line).with_context(|| format!("period {period}"))?;
            self.verify_as(&line, &value, verify_line)
                .with_context(|| format!("period {period}"))?;
        }
        ensure!(lines.next().is_none(), "a line follows that of last_period");
        self.findings.retain(|finding| !matches!(finding, Finding::Certificate { .. }));
        self.findings.push(Finding::Report {
            first_period,
            last_period,
            slot_count: summaries.len(),
        });
        self.findings.extend(summaries.into_iter().map(Finding::SlotSummary));
        Ok(())
    }
}
