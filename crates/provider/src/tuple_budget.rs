//! Limits the tuple trees that are built at once on one volume.
//!
//! Building one reads its file 21 times. Files that together exceed the page cache evict each other, and
//! then every pass comes from the disk.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use procfs::{Current, Meminfo};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::disk::{Scheduler, VolumeId};

const PERMIT_COUNT: u64 = 1024;

/// Returns how many bytes of files may be read repeatedly at once: half of the available memory, or 0 if
/// that is unknown. A larger file is read alone.
pub fn read_cache_budget_bytes() -> u64 {
    Meminfo::current().ok().and_then(|memory| memory.mem_available).unwrap_or(0) / 2
}

pub struct TupleBudget {
    permit_bytes: u64,
    min_permits: u64,
    volumes: Mutex<HashMap<VolumeId, Arc<Semaphore>>>,
}

impl TupleBudget {
    /// A volume builds at most `max_file_count` trees at once, of files with `budget_bytes` in total.
    pub fn new(budget_bytes: u64, max_file_count: u64) -> Self {
        let permit_bytes = (budget_bytes / PERMIT_COUNT).max(1);
        Self { permit_bytes, min_permits: PERMIT_COUNT / max_file_count, volumes: Mutex::default() }
    }

    /// Waits until the tree of the file at `path` may be built. A file that hangs needs no permit, so that
    /// it blocks no other file.
    pub async fn acquire_permit(
        &self,
        scheduler: &Scheduler,
        path: &Arc<Path>,
        size_bytes: u64,
    ) -> Option<OwnedSemaphorePermit> {
        if scheduler.is_hung(path) {
            return None;
        }
        let volume = scheduler.find_volume(path);
        let create_permits = || Semaphore::new(PERMIT_COUNT as usize).into();
        let permits = self.volumes.lock().entry(volume).or_insert_with(create_permits).clone();
        permits.acquire_many_owned(self.count_permits(size_bytes)).await.ok()
    }

    fn count_permits(&self, size_bytes: u64) -> u32 {
        size_bytes.div_ceil(self.permit_bytes).clamp(self.min_permits, PERMIT_COUNT) as u32
    }
}

#[test]
fn files_that_exceed_the_budget_together_are_built_in_turn() {
    let count_concurrent = |budget_bytes, size_bytes| {
        PERMIT_COUNT as u32 / TupleBudget::new(budget_bytes, 4).count_permits(size_bytes)
    };
    assert_eq!(count_concurrent(1 << 30, 1_500_000_000), 1);
    assert_eq!(count_concurrent(4 << 30, 1_500_000_000), 2);
    assert_eq!(count_concurrent(64 << 30, 1_500_000_000), 4);
    assert_eq!(count_concurrent(0, 1 << 20), 1);
}
