# 636. A script answers by a `TIME` that is still to come, and a slow one fails

**Fixed.** A model testing [the fix of bug 565](565-script-takes-effect-after-its-time.md) found both. That fix caused them, and no release has them.

**How it showed.** With no fault, a bid's script answered that the sale was over, by a time up to 15 ms ahead. The same connection then found the sale on.
And a transaction with a script of 0.25 s that read `TIME` got `UNAVAILABLE` beside one writer of its key, in most tries.

**Cause.** The commit is what waits for the script's time. A run that saw the time ahead took a branch without keys, and so had no commit.
A run that was given up counted as the longest possible, which was meant only for the next lock. The lead used that too, and so passed the second that a commit may wait.

**Fix.** A script that has read `TIME` and touched no key waits until the cells of its declared keys have passed that time, as it did before. The lead goes by how long runs really took.

**Cost.** Such a script waits out its lead.

**Tests.** `one_that_needs_no_commit_still_waits_for_that_time` and the one after it, in `crates/script/src/attempt/tests.rs`.
