# 18. Scripts that keep a key's time to live keep it from expiring

**Fixed.**

**How it showed.** Eight clients repeated `left = PTTL; SET key new PX left`. A key of 1 s still had 960 ms after 30 s
(`scripts_keep_a_key_from_expiring`).

**Cause.** `PTTL` was as of the snapshot, and the new duration ran from the swap. The time between them was given back each time.

**Fix.** A draft notes whether it has shown the time: by `TIME`, by `PEXPIRETIME`, or by the `PTTL` of a stored expiry, or an
`EXPIRE ... LT` of one. If so, the swap carries the expiry that the script worked out, and no duration. Since bug 13, that is by
the leader's clock. `TIME` alone doesn't do that to a life of up to 30 s for a key that had no expiry.

**Test.** `a_time_to_live_that_was_worked_out_from_the_clock_does_not_start_again_at_the_swap`, in
`crates/gateway/src/script/tests.rs`, and `huddle/tests/cluster/script_times.rs`.

**Cost.** Such a script's new time to live begins at its read, and so a little sooner, though never before it was sent. No format
changes.
