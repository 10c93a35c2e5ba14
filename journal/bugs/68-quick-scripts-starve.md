# 68. Quick scripts starve together, and one takes two deadlines

**Fixed in part.**

**How it showed.** 32 clients ran a script of 5 ms on a key that another wrote every 10 ms, and over half failed
(`quick_scripts_starve_together`). With its cell down, a script behind another failed after 5.6 s (`script_waits_two_deadlines`,
`script_behind_another`).

**Cause.** A batch of up to 64 scripts ran again as a whole, within one turn of 50 ms. Each batch's read had a whole new deadline.

**Fix.** Once a swap has found its item changed, a batch on that key takes no more scripts after 15 ms. A batch's read ends at its
scripts' last deadline. A swap that has been sent still has a deadline of its own, since giving it up would only make its outcome
unknown.

**What is left.** A script's swap still gets a whole deadline of its own (`settle` in `gateway/src/script/turns.rs`). After a read of 2.3 s, one failed after 5.27 s.
The check's `two_down` shows that, and is expected to fail.

**Test.** `slow_scripts_that_share_a_busy_key_each_get_a_turn`, in `huddle/tests/cluster/script_times.rs`, and
`a_script_behind_another_fails_at_its_own_deadline`, in `crates/gateway/src/script/turns.rs`.

**Cost.** Slow scripts on a contended key share fewer writes.

**Review.** A review reran the three cases on a busy machine. They pass.
