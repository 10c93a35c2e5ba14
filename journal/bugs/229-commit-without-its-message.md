# 229. `EXEC` commits, though its `PUBLISH` passes a limit

**Fixed.** A model testing caches and publishing found it.

**How it showed.** `MULTI`, `SET`, a `PUBLISH` of over 1 MiB and `EXEC` made the write, and gave the limit as an element.

**Cause.** A task read its words only when it ran, after the commit. And the limits on messages, channels and patterns were plain errors, not of the type `Limit`.

**Fix.** They are of that type now, and `EXEC` checks every task's words first. The patterns of `HSCAN`, `SSCAN` and `ZSCAN` had the same fault, and are checked in the gateway. A cell still gives such a pattern an error reply, so that old log entries do what they did.

**Test.** `a_task_or_a_pattern_that_passes_a_limit_aborts_its_transaction`, in `crates/redis/src/connection/tests.rs`.

**Cost.** Those words are parsed twice.
