# 215. Expiries are wrong just after a cell's clocks are set back a little

**Fixed.** A model testing [bug 211's fix](211-entry-dated-before-an-expiry.md), which caused it, found it on real processes.

**How it showed.** All clocks were set back by 0.9 s. For 0.6 s, a key that was set with a `PXAT` 300 ms ahead was absent at once, in 60 of 197 tries. One that was set with `PX 100` had a `PTTL` of up to 979.

**Cause.** An entry was dated no earlier than the leader's last, so it ran and deleted by a time that no clock showed.

**Fix.** Entries are dated by the clocks alone. While those are behind [a cell's time](../a-cells-time.md), the time is in doubt, and a write that depends on the difference waits.

**Test.** `just_after_a_small_step_back_a_write_gets_the_life_that_it_asks_for`, in `crates/node/tests/cluster/wrong_clocks.rs`.

**Cost.** After a step back of up to 5 s, such writes wait or fail for that long.

## The rest

A model checking the promises showed it again, in 14 of 14 tries, if the leader's clock was set back first. The other two overruled it, and it was sure of their old time until its next question, 2 s later.
Now a server's messages show its step back at once, and that puts a peer in doubt whose own clock is behind too.
The test is `so_it_does_if_the_leaders_clock_was_set_back_first`, and the case `record/confirmed_set_is_absent_after_a_step_back`.
