//! The disk layer of a validator.

mod error;
mod history;

pub use error::{HistoryError, StorageError};
pub use history::{History, HistoryWriter};
