# 114. A fence that can't be sent hangs a gateway's thread

**Fixed.** Found by the check of the promises.

**How it showed.** In the check's `flood`, with seed 83059, one of a gateway's two threads answered nothing again, and used a whole core. Beside a cut link, an `MSET` once took 4.5 s, where the deadline is 3 s. That is probably the same bug.

**Cause.** [The fix of bug 16](16-pipeline-overtakes-unknown-write.md) brought it, so no release has it. A fence's first pause was zero. If its link was blocked, the fence was reported unsent,
and the driver, which goes on at the same instant while anything is unsent, sent it again for ever.

**Fix.** The pause is never zero (`crates/router/src/router/fencing.rs`).

**Test.** `writing::a_fence_that_never_left_is_not_sent_again_at_the_same_instant`, in `crates/router/tests/scenarios`. The simulation's `--stalls`, with the planted bug `RepeatFenceAtOnce`.

**Cost.** None.
