//! Recognizes the validators of another run.
//!
//! Genesis derives from the workload, so every signature of an earlier run of it is valid. A record
//! that mixes two histories would show violations that neither network has committed.

use anyhow::{Result, ensure};
use proofledger_types::Digest;
use proofledger_types::api::NodeStatus;

const INSTRUCTION: &str = "stop the validators of earlier runs before starting any command";

/// Checks the first status that a generator reads. `is_only_generator` rules out load from others.
pub(crate) fn check_first_status(status: &NodeStatus, is_only_generator: bool) -> Result<()> {
    let NodeStatus { validator, consensus, ledger, .. } = status;
    let has_load = ledger.proved_count > 0 || ledger.challenge_count > 0;
    ensure!(
        ledger.period == 0 && !(is_only_generator && has_load),
        "validator {validator} belongs to a run that began without this generator: it is in round {} \
         and period {}, with {} proofs and {} challenges; {INSTRUCTION}",
        consensus.round,
        ledger.period,
        ledger.proved_count,
        ledger.challenge_count
    );
    Ok(())
}

/// Checks that `status` can be of the same history as `head`, the highest commit so far. Within one
/// history, the commit time never decreases.
pub(crate) fn check_same_network(
    chain_id: Digest,
    head: &NodeStatus,
    status: &NodeStatus,
) -> Result<()> {
    ensure!(
        status.chain_id == chain_id,
        "validator {} has chain_id {}, but the workload gives {chain_id}; {INSTRUCTION}",
        status.validator,
        status.chain_id
    );
    let mut pair = [head, status];
    pair.sort_by_key(|status| (status.ledger.commit_index, status.ledger.commit_time_ms));
    let [lower, higher] = pair;
    ensure!(
        lower.ledger.commit_time_ms <= higher.ledger.commit_time_ms,
        "two networks with the same genesis have answered, or the chain has forked: commit {} of \
         validator {} is {} ms later than commit {} of validator {}; {INSTRUCTION}",
        lower.ledger.commit_index,
        lower.validator,
        lower.ledger.commit_time_ms - higher.ledger.commit_time_ms,
        higher.ledger.commit_index,
        higher.validator
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use proofledger_types::api::LedgerStatus;
    use proofledger_types::{CheckpointIndex, CommitIndex, ValidatorId};

    use super::*;

    fn build_status(ledger: LedgerStatus) -> NodeStatus {
        NodeStatus {
            chain_id: Digest::default(),
            validator: ValidatorId(0),
            consensus: Default::default(),
            ledger,
            certified_checkpoint_index: CheckpointIndex(0),
            deadline_earliest_in_ms: 0,
            deadline_estimated_in_ms: 0,
            overloaded_item_count: 0,
            protocol: None,
        }
    }

    #[test]
    fn generator_accepts_existing_load_only_from_other_shards_in_the_first_period() {
        let idle = LedgerStatus::default();
        for (ledger, expected) in [
            (idle, [true, true]),
            (LedgerStatus { proved_count: 1, ..idle }, [true, false]),
            (LedgerStatus { challenge_count: 1, ..idle }, [true, false]),
            (LedgerStatus { period: 1, ..idle }, [false, false]),
        ] {
            let is_accepted = |is_only| check_first_status(&build_status(ledger), is_only).is_ok();
            assert_eq!([false, true].map(is_accepted), expected, "{ledger:?}");
        }
    }

    #[test]
    fn lagging_validator_is_accepted_and_a_second_network_is_not() {
        let build_commit = |index, commit_time_ms| {
            let commit_index = CommitIndex(index);
            build_status(LedgerStatus { commit_index, commit_time_ms, ..Default::default() })
        };
        let (chain_id, head) = (Digest::default(), build_commit(600, 60_000));
        for (index, time_ms, expected) in [
            (0, 0, true),
            (599, 60_000, true),
            (601, 60_100, true),
            (1, 70_000, false),
            (900, 50_000, false),
        ] {
            let result = check_same_network(chain_id, &head, &build_commit(index, time_ms));
            assert_eq!(result.is_ok(), expected, "commit {index} at {time_ms} ms");
        }
        assert!(check_same_network(Digest([1; 32]), &head, &head).is_err());
    }
}
