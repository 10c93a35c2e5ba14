# 356. A doubt of the time fails commands on a busy key without an expiry

**Fixed.** A model testing [a cell's time](../a-cells-time.md), which caused it, found it.

**How it showed.** A cell's time was in doubt by 0.6 s. Twenty clients each set a session with a time to live and raised one counter, in one transaction. 113 of 123 of those failed, and so did 3 of 18 plain `INCR`s of the counter.

**Cause.** A commit waited out a doubt of up to a second with all its keys locked, so such commits went one at a time.

**Fix.** In a doubt of up to a second, a time to live runs from its late end. The commit is decided at once, and its router confirms it once that time has surely come. In the same case, none of 458 transactions failed, and a plain `INCR` took 7 ms.

**Test.** `in_a_short_doubt_times_to_live_are_set_side_by_side_and_confirmed_once_they_have_begun`, in `crates/node/tests/cluster/wrong_clocks.rs`, and the case `record/doubt_locks_plain_keys`.

**Cost.** None without a doubt.
