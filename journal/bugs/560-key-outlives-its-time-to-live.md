# 560. A time to live runs from up to 50 ms after its transaction's reply

**Fixed.** A model testing snapshots found it, and a second judge of recorded requests did too. It came with [bug 426's margin](426-reads-in-turn-miss-a-commit.md#a-cell-that-is-a-little-ahead), so 0.7 lacks it.

**How it showed.** `old` had 10 ms left when a client sent `MULTI`, `GET old`, `SET lock x PX 200`, `EXEC`. Afterwards `PTTL lock` gave up to 238, and `GET` returned the lock 215 ms after the reply, in 20 of 20 tries. There was one clock, and no fault.

**Cause.** A commit on several keys relies on no item that a faster cell may have deleted, which is any that expires within 50 ms. The router kept that bound and the commit's time in one field. So the commit took a time that no clock had shown, though it waited only until the old key had gone.

**Fix.** An attempt has both (`router/src/operation/commit/attempt.rs`). Every share's run must hold until the *horizon*. The commit's time is the latest that a cell's clock showed when it locked or ran a share.
No entry changes its meaning, since only the router's requests differ.

**What lost.** The finder proposed the expiry that has to be passed, plus one, as the time. But a share that runs again as of that time could rely on a second item in the same 50 ms, which is bug 426 again.
Waiting until the horizon would have been right, and up to 50 ms slower.

**Cost.** None.

**Tests.** `a_time_to_live_runs_from_no_later_than_the_reply`, in `crates/node/tests/cluster/commits/expiry.rs`, with the planted bug `LiveFromForemostTime`.
The simulation missed it because only its workload of wrong clocks judged lives, with 100 ms of slack. The workload of expiries now judges them too, and lets none end later than the fastest clock allows.
