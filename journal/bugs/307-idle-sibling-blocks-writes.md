# 307. One cancelled write blocks the other siblings' larger writes

**Fixed.** A model testing the library and stock clients found it.

**How it shows.** A sibling dropped a write of 9 MiB, and its thread went idle. Every other sibling's write of 20 KB to that cell then failed.

**Cause.** Siblings share a window for each cell. Only the sender's own task gives its part back, and no part expires.

**Fix.** What a router has sent, and its places in the queues, count only while it keeps renewing them. They lapse after 0.5 s (`crates/router/src/write_windows.rs`).
The finder suggested each write's own deadline. The others' writes would then have failed for up to a whole deadline, which may be set to a year.

**Test.** `siblings::a_sibling_that_stops_running_holds_up_no_large_write_for_long` in `crates/router/tests/scenarios`, and `library/idle_sibling_blocks_writes` in `checks/finds`.

**Cost.** The others wait once, for up to 0.5 s. A thread that is kept from running for longer lets each sibling send a window of its own.
