//! The file with the cutoffs of the latest recoveries in protocol version 4, if there were any.

use proofledger_consensus::Cutoff;

use crate::directory::{CUTOFFS_EXTENSION, Directory};
use crate::error::Result;

pub fn read_cutoffs(directory: &Directory) -> Result<Vec<Cutoff>> {
    match directory.list_files(CUTOFFS_EXTENSION)?.is_empty() {
        true => Ok(Vec::new()),
        false => Ok(directory.open_file(0, CUTOFFS_EXTENSION)?.read_record(0)?.0),
    }
}
