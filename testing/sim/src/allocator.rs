//! The global allocator, which measures the heap of a validator by what dropping it frees.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

thread_local! {
    /// The bytes that this thread has freed, less those that it has allocated, modulo 2^64.
    static FREED_BYTES: Cell<u64> = const { Cell::new(0) };
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// The allocator of the node, with one counter. The system allocator under `allocation-counter`
/// made a schedule about a tenth slower (journal/simulator-speed.md).
struct CountingAllocator;

// SAFETY: Every call is passed to `MiMalloc` unchanged, and the counter neither allocates nor panics.
#[expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_resize(0, layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_resize(layout.size(), 0);
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_resize(layout.size(), new_size);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

fn record_resize(old_size: usize, new_size: usize) {
    FREED_BYTES.set(FREED_BYTES.get().wrapping_add(old_size as u64).wrapping_sub(new_size as u64));
}

/// Drops `value`, and returns the number of heap bytes that this frees.
pub fn measure_drop<T>(value: T) -> u64 {
    let freed_bytes = FREED_BYTES.get();
    drop(value);
    FREED_BYTES.get().wrapping_sub(freed_bytes).cast_signed().unsigned_abs()
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::rc::Rc;

    use super::measure_drop;

    #[test]
    fn drop_frees_only_the_unshared_bytes() {
        let shared = black_box(Rc::new([0u8; 4096]));
        let mut owned = black_box(vec![0u8; 100]);
        owned.reserve_exact(900);
        assert_eq!(measure_drop(black_box((owned, shared.clone()))), 1000);
        assert!(measure_drop(shared) >= 4096);
    }
}
