//! The ways in which a run can fail.

/// A property that every run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Property {
    /// Every obligation in an honest receipt is counted by its deadline.
    Receipt,
    /// Evidence that a quorum has promised is never missed, and no honest witness gives it up.
    Coverage,
    /// No honest validator clears the deadline of uncounted evidence that it admitted in time.
    Admission,
    /// An admitted proof is proposed again until it is counted or too late.
    Resubmission,
    /// No challenge, operation or acceptance with an honest validator's final rejection takes effect.
    Finality,
    /// Every ordered fragment is on the disk of each honest validator that voted for it.
    Availability,
    /// A punctual provider that uses the SDK misses no proof and no challenge.
    Punctuality,
    /// The ledger ignores no block or fragment of an honest validator.
    Validity,
    /// All validators have the same commits, commit summaries and checkpoint records.
    Agreement,
    /// The missing sets and deadlines equal those of the reference ledger.
    Verdict,
    /// Each certified miss, and nothing else, is slashed once per (slot, period).
    Slash,
    /// The certified collateral and withdrawn totals equal those of the reference ledger, and their
    /// sum follows from the events and the slashes.
    Conservation,
    /// An epoch ends exactly when an upgrade is due, and nobody enters a version that it lacks.
    Epoch,
    /// A manifest continues the history that it closes, and a validator keeps to the history of the
    /// last manifest that it has followed. A migration abandons no certified checkpoint.
    OneHistoryPerIncarnation,
    /// After a migration, all receipted evidence has counted and every committed operation is applied.
    ReceiptBeforeMigrationPreventsSlash,
    /// Every stored certificate is valid.
    Certificate,
    /// With a connected honest quorum, a checkpoint is certified within 10 rounds.
    CertificateLag,
    /// Commits continue, and every honest validator catches up after the faults end.
    Liveness,
    /// An honest validator sends at most one block per round of an epoch, and is never accused.
    Equivocation,
    /// Rounds are at least `min_round_interval_ms` apart.
    Pacing,
    /// A validator's heap and messages stay within their limits.
    Memory,
    /// No validator panics, stops with a fatal error or breaks the contract of its host.
    Crash,
}

/// The first failed check of a run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {message}")]
pub struct Violation {
    pub property: Property,
    pub message: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

impl Violation {
    pub(crate) fn from_error(error: impl std::fmt::Display) -> Self {
        Self { property: Property::Crash, message: error.to_string() }
    }
}

/// Returns a violation of `$property` unless `$condition` holds.
macro_rules! ensure {
    ($property:ident, $condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            let (property, message) = ($crate::Property::$property, format!($($message)+));
            return Err($crate::Violation { property, message });
        }
    };
}
