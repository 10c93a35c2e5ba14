# 68. Quick scripts starve together, and one takes two deadlines

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** 32 clients ran a script of 5 ms on a key that another wrote every 10 ms, and over half failed
(`quick_scripts_starve_together`). With its cell down, a script behind another failed after 5.6 s (`script_waits_two_deadlines`,
`script_behind_another`). After a read of 2.3 s, a script whose swap stalled failed after 5.27 s (the check's `two_down`).

**Cause.** A batch of up to 64 scripts ran again as a whole, within one turn of 50 ms. Each batch's read, and its swap, had a whole new deadline.

**Fix.** Once a swap has found its item changed, a batch on that key takes no more scripts after 15 ms.
A batch's read and swap now end at its scripts' last deadline (`Client::within`, `Router::end_by`), and a script with an earlier one is answered at its own. The router still tells
a swap that was sent, which is `UNKNOWN`, from one that wasn't. To leave time for the swap, a batch is also cut after 15 ms once half of a script's time is gone, and no script begins in its last tenth.

Two siblings: `WATCH` and its `EXEC` had a whole deadline after waiting for the gateway to reach the cluster, and now share it. Each `HUDDLE.MOVE` of a pipeline waited for a silent
target. Once one has taken a second and moved nothing, those that were sent with it fail at once.

**Test.** `slow_scripts_that_share_a_busy_key_each_get_a_turn`, in `huddle/tests/cluster/script_times.rs`. `a_scripts_swap_has_only_what_is_left_of_its_deadline` and `nor_for_each_move`, in `setbacks.rs` beside it.
The tests of `crates/gateway/src/script/turns.rs`, and `a_write_with_little_time_left_is_unknown_only_if_it_was_sent` in the router's scenarios.

**Cost.** Slow scripts on a contended key share fewer writes. A script that would have succeeded in a second deadline now ends as `UNKNOWN` or `UNAVAILABLE`.
A move between healthy cells fails if it was pipelined behind one that ran out of time.

**Review.** A review read the new paths for a write that is called unavailable though it was made, or that is made twice, and found none. The three cases pass.
