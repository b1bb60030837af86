//! The only use of threads in this crate.

use rayon::prelude::*;

/// Maps `items` in order. A small workload stays on the calling thread, because waking the current
/// rayon pool would cost more than it saves.
pub fn map_items<T: Sync, R: Send>(
    items: &[T],
    is_large: bool,
    map: impl Fn(&T) -> R + Send + Sync,
) -> Vec<R> {
    if is_large { items.par_iter().map(map).collect() } else { items.iter().map(map).collect() }
}
