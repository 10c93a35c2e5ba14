//! Shows whether a declared length made a parser reserve memory.

#![allow(unsafe_code, reason = "an allocator is an unsafe trait")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static LARGEST_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// The system's allocator, watched. A test program makes it its `#[global_allocator]`.
pub struct Metered;

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_BYTES.set(LARGEST_BYTES.get().max(layout.size()));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The result of `work`, and the bytes of the largest allocation that it made under [`Metered`].
pub fn largest_allocation<T>(work: impl FnOnce() -> T) -> (T, usize) {
    LARGEST_BYTES.set(0);
    drop(std::hint::black_box(Box::new(0_u8)));
    assert!(LARGEST_BYTES.get() > 0, "this program's allocator isn't `Metered`");
    (work(), LARGEST_BYTES.get())
}
