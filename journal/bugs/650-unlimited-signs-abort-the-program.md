# 650. A huge `sign_bytes_max` aborts the program that uses the library

**Open.** A model testing the Rust library and scripts found it.

**How it shows.** With `router.sign_bytes_max = usize::MAX`, the program connects and works until the cluster first gathers some keys. It then aborts with "memory allocation of 270215977642229760 bytes failed".

**Cause, as read in the code.** `Pages::set` in `router/src/hints/pages.rs` allocates all pages at the first entry, which is a 68th of the limit. The backtrace shows that too. `connect` clamps only `hint_bytes_max`, and the gateway passes its own option on in the same way.

**The fix left to try.** No fix has been tried, for lack of time. Clamp it beside the hints.

**Test.** `finds/library/unlimited_signs_abort_the_program.py` is expected to fail. It builds a program on the library, so it runs only before a release. It was last run on the preview of 0.8, and the code of its cause hasn't changed since.
