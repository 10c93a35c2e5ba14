# 419. `import --follow` hears of a flush, and deletes the keys all the same

**Fixed.** A model testing the operator's tools found it. 0.6 doesn't have it: it came when the import began to go by `INFO`, and not by counts of keys.

**How it showed.** Redis loaded an old file with `DEBUG RELOAD NOSAVE`. The import said that a database was flushed, deleted all 3,000 keys, and exited with 0.

**Cause.** Only the counts of commands in `INFO` called for a survey. What the listener had heard ended the session, and was then dropped.

**Fix.** What any listener has heard calls for a survey too. And no change is made until the listener has caught up with the read behind it, since the news of a flush comes after its effect.

A model testing that fix lost the keys again, when the connections broke just before the reload, or a read got `LOADING` before the listener woke. So every break now calls for a survey, which stops if over a fifth of the keys are gone.

**Tests.** `tools/follow_forgets_a_flush_that_it_heard` and `tools/follow_misses_a_reload` in `checks/finds`, which fail without the fix. No test shows the wait for the listener.

**Cost.** Each batch of up to 500 changes waits up to 20 ms more. After a break there is one more pass, and the import stops if clients have really deleted that many keys meanwhile.

**A third fix.** An old file with the same keys passed that survey, and all 3,000 newer values were overwritten. To stop after any break at which four fifths differ would stop every import of a few busy counters.
But `INFO` counts the calls of `DEBUG`, so a break counts as a flush if there has been one since the last break. The case is `tools/follow_mirrors_a_reload_of_old_values`.
At first every `DEBUG` counted, and a model testing that stopped an import of busy counters with one `DEBUG OBJECT` (`tools/follow_stops_for_a_harmless_debug`). That now takes a break too.
