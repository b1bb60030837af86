//! The queue to the archive thread. It is bounded by the memory of its records.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use proofledger_validator::ArchiveCommand;

#[derive(Default)]
struct State {
    commands: Vec<ArchiveCommand>,
    /// It includes the commands that are being written.
    byte_count: usize,
    /// The batches that the archive thread has taken, and those that it has written.
    taken_count: u64,
    written_count: u64,
    is_sync_requested: bool,
}

#[derive(Default)]
pub(crate) struct ArchiveQueue {
    state: Mutex<State>,
    changed: Condvar,
}

impl ArchiveQueue {
    /// Never waits. A snapshot replaces the queued one, which is older.
    pub fn push_commands(&self, commands: Vec<ArchiveCommand>) {
        if commands.is_empty() {
            return;
        }
        let is_snapshot = |command: &_| matches!(command, ArchiveCommand::SaveSnapshot(_));
        let mut state = self.state.lock();
        state.byte_count += count_bytes(&commands);
        let has_snapshot = commands.iter().any(is_snapshot);
        let mut replaced = Vec::new();
        if has_snapshot {
            replaced.extend(state.commands.extract_if(.., |command| is_snapshot(command)));
            state.byte_count -= count_bytes(&replaced);
        }
        state.commands.extend(commands);
        drop(state);
        self.changed.notify_all();
    }

    pub fn byte_count(&self) -> usize {
        self.state.lock().byte_count
    }

    /// Waits while `max_bytes` or more await the disk.
    pub fn wait_for_capacity(&self, max_bytes: usize) {
        self.changed.wait_while(&mut self.state.lock(), |state| state.byte_count >= max_bytes);
    }

    /// Waits for commands, and passes all of them to `write`. Returns how many were a
    /// [`ArchiveCommand::Sync`].
    pub fn write_batch<E>(
        &self,
        write: impl FnOnce(Vec<ArchiveCommand>) -> Result<(), E>,
    ) -> Result<usize, E> {
        let mut state = self.state.lock();
        self.changed
            .wait_while(&mut state, |state| state.commands.is_empty() && !state.is_sync_requested);
        let (mut commands, byte_count) = (std::mem::take(&mut state.commands), state.byte_count);
        let is_sync_requested = std::mem::take(&mut state.is_sync_requested);
        state.taken_count += 1;
        drop(state);
        let sync_count =
            commands.iter().filter(|command| matches!(command, ArchiveCommand::Sync)).count();
        commands.extend(is_sync_requested.then_some(ArchiveCommand::Sync));
        write(commands)?;
        let mut state = self.state.lock();
        state.byte_count -= byte_count;
        state.written_count += 1;
        self.changed.notify_all();
        Ok(sync_count)
    }

    /// Makes the queued commands durable, and returns whether that ended within `timeout`.
    pub fn sync_commands(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        let batch_number = state.taken_count + 1;
        state.is_sync_requested = true;
        self.changed.notify_all();
        let is_pending = |state: &mut State| state.written_count < batch_number;
        !self.changed.wait_while_for(&mut state, is_pending, timeout).timed_out()
    }
}

pub(crate) fn count_bytes(commands: &[ArchiveCommand]) -> usize {
    commands.iter().map(ArchiveCommand::count_history_bytes).sum()
}

#[cfg(test)]
mod tests {
    use proofledger_types::{ChallengeId, CustomerId};

    use super::*;

    #[test]
    fn commands_count_until_they_are_written() {
        let queue = ArchiveQueue::default();
        let (first, customers) = (ChallengeId(0), vec![CustomerId(0); 1000]);
        let command = ArchiveCommand::AddChallengeCustomers { first, customers };
        queue.push_commands(vec![command, ArchiveCommand::Sync]);
        let sync_count = queue.write_batch(|commands| {
            assert_eq!(commands.len(), 2);
            assert!(queue.byte_count() >= 4000);
            Ok::<_, ()>(())
        });
        assert_eq!((sync_count, queue.byte_count()), (Ok(1), 0));
    }

    #[test]
    fn sync_at_exit_waits_for_the_archive_and_is_not_reported_to_the_sequencer() {
        let queue = ArchiveQueue::default();
        assert!(!ArchiveQueue::default().sync_commands(Duration::ZERO));
        std::thread::scope(|scope| {
            let caller = scope.spawn(|| queue.sync_commands(Duration::from_secs(600)));
            let sync_count = queue.write_batch(|commands| {
                assert!(matches!(commands[..], [ArchiveCommand::Sync]));
                Ok::<_, ()>(())
            });
            assert_eq!(sync_count, Ok(0));
            assert!(caller.join().unwrap());
        });
    }
}
