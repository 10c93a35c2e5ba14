# 181. A server that is short of memory panics as it starts

**Fixed.** Found by the audit. It came with [bug 102](102-copied-folder-is-not-synced.md)'s fix.

**How it showed.** In `starved`, with seed 46819, a server with little address space panicked with "failed to spawn thread". It started once the limit was lifted, and nothing was lost.

**Cause.** A start syncs up to 32 files at once, each on a thread, and took those threads for granted.

**Fix.** A file for which no thread can be made is synced by the caller (`crates/server/src/found_files.rs`). A server's other threads already end it with a reason.

**Test.** `a_server_that_can_make_no_thread_syncs_without_one`.

**Cost.** None.
