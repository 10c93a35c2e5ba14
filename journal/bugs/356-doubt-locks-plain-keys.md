# 356. A doubt of the time fails commands on a busy key without an expiry

**Fixed.** A model testing [a cell's time](../a-cells-time.md), which caused it, found it.

**How it showed.** A cell's time was in doubt by 0.6 s. Twenty clients each set a session with a time to live and raised one counter, in one transaction. 113 of 123 of those failed, and so did 3 of 18 plain `INCR`s of the counter.

**Cause.** A commit waited out a doubt of up to a second with all its keys locked, so such commits went one at a time.

**Fix.** A commit that sets a time to live waits out the doubt first, holding no key. [A first fix](../a-cells-time.md#a-time-to-live-in-doubt-three-times) waited afterwards, and was wrong.
The second first waited for any cell in doubt, though that had only a counter. A model testing it showed that.
One that waits for a key to expire must hold its keys, and so ranks behind all others meanwhile.

**Tests.** `in_a_short_doubt_times_to_live_are_set_side_by_side` and the next, in `crates/node/tests/cluster/wrong_clocks.rs`, and the case `record/doubt_locks_plain_keys`.

Reads of that commit's other keys still waited for it, up to a second. They now cancel it, as writers do, and `so_they_do_to_readers` shows that.

**Cost.** None without a doubt.
