# 361. A slow flush ends with `UNKNOWN`, and leaves old keys

**Fixed:** see [the end](#the-second-fix). A model testing bug 157's fix found it. That fix caused it.

**How it showed.** Beside a client that only read, a `FLUSHDB` of 150,000 keys left 11, which had been gathered. After a pause of its gateway for 2.2 s it left 130,544, and said that they had changed, though none had. Beside a client that set new keys it also gave `UNKNOWN`. It never said `OK` wrongly.

**Cause.** It judged a key by its version alone, which a move renews, and which doesn't show whether a key is new. And it dropped a cell's horizon if that came late, after which all that cell's keys counted as new.

**The first fix** told three kinds of key apart.

- A key that has only moved is traced back through its moves, as in bug 155, and is deleted. That tracing also failed for good after any recovery, whose number is in a version's high bits. It no longer does.
- While a flush runs, each leader notes in memory the keys that a commit finds absent, or replaces whole. Those hold no old data, so they stay and the flush gives `OK`.
- Any other key that was written stays, and the flush gives `UNKNOWN`.

Each cell is now asked for its horizon at once, and again after a second. The first answer stands if the second is late.

**What failed.** With the first answer alone, four of eight runs with a paused gateway left 1,024 keys or more. The last `MSET` had been confirmed, but one of its cells had only prepared it. A leader now answers once such shares are settled.

At first any `SET` counted as replacing its key. A model testing the fix showed that counters which a script or a watched transaction kept then outlived a flush that gave `OK`. Now only a `SET` counts that is the first step on its key, in a commit that expects no version.

**What that left.** If a client increments an old counter, adds to an old hash, or has a script write an old key, over a second into a slow flush, then deleting that key is bug 157 and `OK` is a wrong answer. So the flush still gives `UNKNOWN`. It also does if a leader that knew of a fresh key or a move is lost, or has had over 64 MiB of them.
Only an atomic flush would end that, since the write must find the key absent. Bug 157's file says what that needs. It wasn't built.

The library's `set` and `mset` ask whether the key existed, so a slow flush beside them ended with `UNKNOWN` too. A model testing clients then showed that keys from a flush's second second were deleted, against the manual.

## The second fix

A flush is now [one entry in each cell](../flushes.md), after which a write finds an old key absent. All of the first fix is deleted.

**Tests.** `crates/node/tests/cluster/flushes.rs`, `a_flush_deletes_the_old_keys_and_succeeds_beside_any_write` in `huddle/tests/cluster/library.rs`, and `transactions/flush_fails_in_plain_use --counter` in `checks/finds`.

**Cost.** A flush needs every cell at its start, and stops its database's moves for a moment.

**A paused gateway, in 0.8.** The case's `--gateway` failed on a crowded machine, in 0.7 too. The gateway took its own pause of 2.2 s for a cell's silence, and two waits of 0.4 s for "not yet" used up the rest of the deadline.
It now times that silence in ten parts, so a pause counts as one. And the deciding cell's mark and the others' each have a deadline, since each waits for a sync.
Neither has a test of its own. The case still fails if the machine stalls a cell for 3 s. With a load average of about 90 on 32 cores, `--kill` did so for 0.7 and 0.8 side by side, at the same moment.
