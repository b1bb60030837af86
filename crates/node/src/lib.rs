//! One validator process: the threads, sockets and files around `proofledger-validator`.
//!
//! | Thread | Job |
//! | --- | --- |
//! | `sequencer` | peer connections and ordering |
//! | `log` | appends to the block log and syncs it |
//! | `evaluator`, `verifier` | the ledger and certificates; client signature checks |
//! | `attester`, `promises` | signature checks for attestations; for overdue promises |
//! | `archive` | verdict history and snapshots |
//! | `server` | answers peers' catch-up requests from disk |
//! | `watchdog`, `disk-usage` | detects stalled threads; measures the data directory |
//! | `stamp` | replaces the file that reveals a copy of the data directory |
//! | `kept-history` | opens the histories in `abandoned-N/` for the peers |
//! | `committee` | stores and reloads addresses, and searches for the current committee over HTTP |
//! | main, `api` | the client API and admission |

mod api_monitor;
mod archive_queue;
mod arguments;
mod check;
mod committee_watch;
mod config;
mod control;
mod evaluation_priority;
mod extension;
mod frames;
mod handle;
mod history_archive;
mod initialization;
mod kept_history;
mod key_records;
mod logging;
mod metrics;
mod node;
mod peer_metrics;
mod replay_purging;
mod sequencer_loop;
mod stale_disk;
mod supervisor;
mod watchdog;
mod workers;

pub use arguments::NodeArguments;
pub use check::{CheckReport, check_config};
pub use config::{LogFormat, NodeConfig};
pub use control::Control;
pub use extension::{Extension, NoExtension};
pub use history_archive::HistoryArchive;
pub use initialization::{Initialization, get_validator_files, initialize};
pub use logging::LogGuard;
pub use proofledger_api::OUTAGE_BYPASS_TTL;
pub use proofledger_transport::LinkConditions;
