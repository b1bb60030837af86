//! Batches in the payloads of blocks, as protocol versions 1 and 2 order them. Their clients are
//! answered at the commit.

use std::time::Duration;

use borsh::BorshSerialize;
use proofledger_types::{OrderedSubmission, Round, decode};

use super::{Capacity, Mempool};

impl<Ticket> Mempool<Ticket> {
    /// Appends the next batches to the `payload` of the own block at `round`, which also gets
    /// `item_count` other items.
    pub fn fill_payload(
        &mut self,
        now: Duration,
        round: Round,
        payload: &mut Vec<u8>,
        item_count: usize,
    ) {
        let limits = self.epoch.limits();
        let share = limits.round_target_bytes / self.epoch.committee().size();
        let is_full = self.sent_bytes >= limits.uncommitted_bytes;
        let capacity = Capacity {
            byte_count: if is_full { 0 } else { share.min(limits.block_target_bytes) },
            item_count: limits.block_items.saturating_sub(item_count),
        };
        let ids = self.take_batches(now, capacity);
        for encoding in ids.iter().flat_map(|id| &self.entries[id].batch.submissions) {
            let OrderedSubmission { body, signature } =
                decode(encoding).expect("admission encoded the submission");
            let signature = signature.expect("versions without streams sign every submission");
            (body, signature).serialize(payload).expect("a Vec accepts every write");
        }
        self.proposed.insert(round, ids);
    }

    /// Reports an evaluated commit or an installed snapshot, which ordered the own blocks at
    /// `own_block_rounds`. The batches of blocks that can no longer be committed are queued again.
    pub fn handle_evaluated_blocks(
        &mut self,
        leader_round: Round,
        own_block_rounds: impl IntoIterator<Item = Round>,
    ) {
        for round in own_block_rounds {
            let ids = self.proposed.remove(&round).unwrap_or_default();
            self.remove_ordered(ids);
        }
        let floor = leader_round.saturating_sub(self.epoch.parameters().gc_depth);
        let retained = self.proposed.split_off(&(floor + 1));
        let collected = std::mem::replace(&mut self.proposed, retained);
        self.retry_batches(collected.into_values().flatten());
        self.remove_obsolete();
    }
}
