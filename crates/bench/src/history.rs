//! Everything that a run records. The checker and the report are functions of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Amount, CertifiedCheckpoint, ChallengeId, Checkpoint, Digest, Genesis, Handover,
    MissedChallenge, Obligation, Period, Round, Slash, SlotId, ValidatorId,
};

use crate::load::Shard;
use crate::measurements::Measurements;
use crate::samples::Samples;
use crate::scenario::Scenario;

const FILE_HEADER: &[u8; 23] = b"proofledger history v4\n";

/// What a provider did about one obligation, and what it was told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ObligationFlags(u8);

bitflags::bitflags! {
    impl ObligationFlags: u8 {
        /// The provider was willing, and started early enough to be protected.
        const ON_TIME = 1;
        /// The provider started the proof too close to the deadline to be protected.
        const LATE = 1 << 1;
        /// The provider chose to send nothing.
        const SILENT = 1 << 2;
        const FORGED = 1 << 3;
        /// The provider was in an outage when the submission was due.
        const OFFLINE = 1 << 4;
        /// An honest validator signed a receipt.
        const RECEIPTED = 1 << 5;
        const CONFIRMED = 1 << 6;
        const TOO_LATE = 1 << 7;
    }
}

impl ObligationFlags {
    /// No valid evidence was sent, so the obligation must be certified as missing.
    pub const UNFULFILLED: Self = Self::SILENT.union(Self::FORGED).union(Self::OFFLINE);
}

/// A challenge that its provider did not try to answer.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct IgnoredChallenge {
    pub challenge: ChallengeId,
    pub slot: SlotId,
}

/// The load generator's own record: one byte per obligation.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ObligationRecord {
    /// By period and slot.
    proofs: Vec<Vec<ObligationFlags>>,
    /// By challenge.
    responses: Vec<ObligationFlags>,
    pub ignored_challenges: Vec<IgnoredChallenge>,
}

/// The certified history that one or more honest validators served.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerHistory {
    pub checkpoints: Vec<Checkpoint>,
    /// By period.
    pub missing_slots: Vec<Vec<SlotId>>,
    pub missed_challenges: Vec<MissedChallenge>,
    pub slashes: Vec<Slash>,
}

/// The collateral of a provider at a certified checkpoint with `slash_count` slashes.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Balance {
    pub collateral: Amount,
    pub slash_count: u64,
}

/// What the honest validators served at the end of the run.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerRecord {
    /// Each distinct history, with the validators that served it, the most common first.
    pub versions: Vec<(LedgerHistory, Vec<ValidatorId>)>,
    /// The last checkpoint of the history, then the checkpoint that closes each period of the load.
    pub certified_checkpoints: Vec<CertifiedCheckpoint>,
    /// By provider.
    pub balances: Vec<Balance>,
    /// Running honest validators that did not serve the whole history.
    pub lagging_validators: Vec<ValidatorId>,
}

/// An inclusive range of rounds.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RoundSpan {
    pub first: Round,
    pub last: Round,
}

/// What the fault injector did.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FaultRecord {
    pub fired_count: u64,
    pub events: Vec<String>,
    pub byzantine_validators: BTreeSet<ValidatorId>,
    /// While a validator sent faulty blocks or votes. A censor sends correct ones.
    pub disruption_spans: Vec<RoundSpan>,
    pub no_quorum_spans: Vec<RoundSpan>,
    /// While each validator was down, cut off, catching up or sending faulty blocks or votes.
    pub outage_spans: BTreeMap<ValidatorId, Vec<RoundSpan>>,
    /// While each validator's clients could not reach it.
    pub api_outage_spans: BTreeMap<ValidatorId, Vec<RoundSpan>>,
    pub catch_up_seconds_max: f64,
}

/// The record of one load generator, or the merged records of all. Only the primary generator
/// fills the fields from `ledger` on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    pub workload_digest: Digest,
    pub shard: Shard,
    pub genesis: Genesis,
    pub handovers: Vec<Handover>,
    /// Failures of the run itself, such as a timeout or the exit of a validator.
    pub errors: Vec<String>,
    pub obligations: ObligationRecord,
    pub measurements: Measurements,
    pub faults: FaultRecord,
    pub ledger: LedgerRecord,
    pub samples: Samples,
}

/// Returns element `index`, after extending `items` with defaults if it is too short.
pub(crate) fn get_or_extend<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

impl ObligationRecord {
    pub fn get_flags(&self, obligation: Obligation) -> ObligationFlags {
        let flags = match obligation {
            Obligation::Proof { slot, period } => {
                self.proofs.get(period as usize).and_then(|slots| slots.get(slot.to_usize()))
            }
            Obligation::Response { challenge } => self.responses.get(challenge.to_usize()),
        };
        flags.copied().unwrap_or_default()
    }

    pub fn add_flags(&mut self, obligation: Obligation, flags: ObligationFlags) {
        *match obligation {
            Obligation::Proof { slot, period } => {
                get_or_extend(get_or_extend(&mut self.proofs, period as usize), slot.to_usize())
            }
            Obligation::Response { challenge } => {
                get_or_extend(&mut self.responses, challenge.to_usize())
            }
        } |= flags;
    }

    /// Iterates over the obligations that have any flag.
    pub fn iter_obligations(&self) -> impl Iterator<Item = (Obligation, ObligationFlags)> {
        let proofs = (0..).zip(&self.proofs).flat_map(|(period, slots): (Period, _)| {
            (0..).map(move |index| Obligation::Proof { slot: SlotId(index), period }).zip(slots)
        });
        let responses = (0..).map(|index| Obligation::Response { challenge: ChallengeId(index) });
        let all = proofs.chain(responses.zip(&self.responses));
        all.filter(|(_, flags)| !flags.is_empty()).map(|(obligation, &flags)| (obligation, flags))
    }

    pub fn merge(&mut self, other: Self) {
        other.iter_obligations().for_each(|(obligation, flags)| self.add_flags(obligation, flags));
        self.ignored_challenges.extend(other.ignored_challenges);
    }
}

impl RoundSpan {
    pub fn overlaps_any(self, spans: &[Self]) -> bool {
        spans.iter().any(|span| span.first <= self.last && self.first <= span.last)
    }
}

impl History {
    /// Merges the histories of all the generators of one run of `scenario`.
    pub fn merge_shards(mut histories: Vec<Self>, scenario: &Scenario) -> Result<Self> {
        histories.sort_by_key(|history| (history.shard.region, history.shard.index));
        let (mut regions, workload_digest) = (Vec::new(), scenario.compute_workload_digest());
        for group in histories.chunk_by(|left, right| left.shard.region == right.shard.region) {
            regions.push(group[0].shard.region);
            for (index, history) in group.iter().enumerate() {
                let (actual, expected) =
                    (history.shard, Shard { index, count: group.len(), ..history.shard });
                ensure!(
                    actual == expected,
                    "found the history of shard {actual}, expected {expected}"
                );
                ensure!(
                    history.workload_digest == workload_digest,
                    "the history of shard {actual} is from another workload"
                );
            }
        }
        let expected: Vec<_> = scenario.workload.network.iter_client_regions().map(Some).collect();
        ensure!(
            regions == [None] || regions == expected,
            "found histories of the client regions {regions:?}, expected {expected:?}"
        );
        let merged = histories.into_iter().reduce(|mut merged, history| {
            let shard = history.shard;
            merged
                .errors
                .extend(history.errors.iter().map(|error| format!("shard {shard}: {error}")));
            merged.obligations.merge(history.obligations);
            merged.measurements.merge(&history.measurements);
            merged
        });
        merged.context("no history file was given")
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        let mut file = File::create(path)?;
        file.write_all(FILE_HEADER)?;
        let mut encoder = zstd::Encoder::new(file, 7)?;
        encoder.include_checksum(true)?;
        let mut writer = BufWriter::new(encoder);
        self.serialize(&mut writer)?;
        writer.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let mut file = File::open(path)?;
        let mut header = [0; FILE_HEADER.len()];
        let has_header = file.read_exact(&mut header).is_ok() && header == *FILE_HEADER;
        ensure!(has_header, "not a history file of format version 4");
        Ok(borsh::from_reader(&mut BufReader::new(zstd::Decoder::new(file)?))?)
    }
}
