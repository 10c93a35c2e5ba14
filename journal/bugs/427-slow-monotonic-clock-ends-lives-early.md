# 427. A monotonic clock that runs slow ends lives up to 40 ms early

**Fixed.** A model that recorded clients' requests found it. No release had it.

**How it showed.** One server's monotonic clock ran 1.85% slow, and every time of day was right. Keys of 300 ms went over 10 ms early.

**Cause.** The agreed time runs on the monotonic clock between two comparisons, which are 2 s apart. It fell behind, and then leapt ahead by all the drift.

**Fix.** A server compares clocks again once its own two have drifted a millisecond apart, at most every 50 ms.

**Test.** `nor_does_a_monotonic_clock_that_runs_slow`, in `crates/node/tests/cluster/wrong_clocks.rs`, and the case `record/slow_monotonic_clock_ends_lives_early`.

**Cost.** Up to 40 questions a second from such a server. Linux slews both clocks together, so most ask no more than before.
