//! Asking for memory before it is needed, so that the waits for many lines overlap.

#![allow(unsafe_code, reason = "the instruction has no safe interface")]

/// Has the processor start to load some bytes.
#[inline]
pub fn prefetch_all(bytes: &[u8]) {
    const CACHE_LINE_BYTES: usize = 64;
    bytes.iter().step_by(CACHE_LINE_BYTES).for_each(prefetch);
}

/// The same for one line.
#[cfg(target_arch = "x86_64")]
#[inline]
pub fn prefetch(value: &impl Into<u64>) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it changes nothing.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
}

/// On this processor it does nothing.
#[cfg(not(target_arch = "x86_64"))]
#[inline]
pub fn prefetch(_: &impl Into<u64>) {}
