//! Measures how long the last session lacks a new status, after the start and after each undo.

use std::sync::Arc;
use std::time::Duration;

use proofledger_client::ProviderSession;

use super::worker::Worker;
use crate::history::get_or_extend;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl Worker {
    pub(super) async fn record_status_waits(self: Arc<Self>, sessions: Arc<[ProviderSession]>) {
        let monitor = &self.context.monitor;
        // By event, the number of leading sessions that have had a status since it.
        let mut served_counts = Vec::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let first_answer_at = monitor.first_status.get().map(|&(received_at, _)| received_at);
            let events = first_answer_at.into_iter().chain(monitor.faults.list_undo_times());
            for (index, event_at) in events.enumerate() {
                let served_count = get_or_extend::<usize>(&mut served_counts, index);
                if *served_count == sessions.len() {
                    continue;
                }
                let has_status = |session: &&ProviderSession| {
                    let age = session.get_progress().map(|progress| progress.status_age);
                    age.is_some_and(|age| index == 0 || age <= event_at.elapsed())
                };
                *served_count += sessions[*served_count..].iter().take_while(has_status).count();
                let waits = &mut self.recorder.lock().measurements.status_wait_seconds;
                *get_or_extend(waits, index) = event_at.elapsed().as_secs_f64();
            }
        }
    }
}
