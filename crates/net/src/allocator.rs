//! Makes the allocator keep a few usual buffers, and give large ones back to the system.
//!
//! Once glibc has freed one large buffer, it keeps all those of up to 32 MiB for the thread that freed
//! them. Each thread would then hold as much as it ever had, which no budget could bound. Yet it keeps only twice the
//! largest, so a thread that uses three at a time would ask the kernel for them again and again.

#![allow(unsafe_code, reason = "the allocator's options have no safe interface")]

/// Call it before any thread is started.
pub fn keep_usual_buffers() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        /// A buffer of this size is mapped, and unmapped when it is freed. Guessed: above the usual
        /// buffers, for which that would be slow.
        const MAPPED_BYTES_MIN: i32 = 1 << 20;
        /// Each thread keeps at most this much that is free at the end of its heap. Guessed.
        const KEPT_BYTES_MAX: i32 = 4 << 20;
        // SAFETY: each call only sets a number, under the allocator's lock.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_BYTES_MIN);
            libc::mallopt(libc::M_TRIM_THRESHOLD, KEPT_BYTES_MAX);
        }
    }
}
