//! `proofledger verify`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use proofledger_evidence::{
    SIMULATION_WARNING, Verification, VerifyOptions, is_simulated, verify_files,
};
use proofledger_types::Digest;

use crate::network::GenesisOption;
use crate::output::print_json;

const UNPROVED_EXIT_CODE: u8 = 3;

/// Check certificates, verdicts, receipts, handovers and evidence files offline
///
/// Only the genesis file is trusted. A receipt for an obligation that one of the files certifies
/// as missing is reported as proof against its signer. A field that no signature covers is reported
/// as NOT VERIFIED.
///
/// The exit code is 1 if a file is not authentic, or if the files certify conflicting histories. It
/// is 3 if they do not prove all that they state, as if a field is NOT VERIFIED or a handover is absent.
/// Otherwise it is 0, whatever the verdicts.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger verify evidence-slot-7-period-3.json
  proofledger certificate --period 3 --json > certificate.json
  proofledger verify certificate.json
  proofledger verify verdict.json receipt.json --genesis network/genesis.json")]
pub struct VerifyArguments {
    /// JSON files from `explain`, `report`, `certificate --json`, `validators --evidence` or the HTTP API
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    genesis: GenesisOption,
    /// Fail if a verdict is on a slot with another commitment, and exit with code 3 unless the files show
    /// the commitment of each verdict's slot, and --size-bytes is given
    #[arg(long, value_name = "HEX")]
    commitment: Option<Digest>,
    /// The size of the file with that commitment. A slot can have a file's commitment and only a part of it
    #[arg(long, value_name = "BYTES", requires = "commitment")]
    size_bytes: Option<u64>,
    /// Exit with code 0 despite a field that is NOT VERIFIED, a replaced committee, simulated signatures, or
    /// checkpoints that may be of two histories
    #[arg(long)]
    lenient: bool,
    /// The default, and the opposite of --lenient
    #[arg(long, conflicts_with = "lenient")]
    strict: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl VerifyArguments {
    pub fn run(self) -> Result<ExitCode> {
        let chain = self.genesis.read_chain()?;
        if is_simulated(&chain) {
            print_diagnostic!("warning: {SIMULATION_WARNING}");
        }
        let options = VerifyOptions {
            commitment: self.commitment,
            size_bytes: self.size_bytes,
            strict: self.strict || !self.lenient,
        };
        let Verification { findings, errors, is_unproved } =
            verify_files(&chain, &self.files, options)?;
        if self.json {
            print_json(&findings)?;
        } else {
            findings.iter().try_for_each(|finding| print_line!("{}", finding.describe(&chain)))?;
        }
        ensure!(errors.is_empty(), errors.join("\nerror: "));
        if is_unproved && !self.json {
            print_diagnostic!("error: the files do not prove all that they state");
        }
        Ok(if is_unproved { UNPROVED_EXIT_CODE.into() } else { ExitCode::SUCCESS })
    }
}
