# 18. Scripts that keep a key's time to live keep it from expiring

**Fixed.** Found by the reviews and tests of 0.4.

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

**Review.** A review found that the first fix caused a bug. A script that read `TIME` and took a lock of 100 ms saved it already
expired if its swap came later than that. The key stayed absent, so four gateways took the lock at the same `TIME`. Such a life
runs from the swap again, as in 0.4, and so may end late by that delay
(`a_short_life_of_a_new_key_runs_from_the_swap_even_after_time_was_read`). A longer one could only meet this with a deadline of
over 30 s.
