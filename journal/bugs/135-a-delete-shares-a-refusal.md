# 135. On a full cell, a pipelined delete is refused because of another write to its key

**Fixed.** Found by a tester of the commands. It is a sibling of [bug 73](73-pipelined-commands-fail-together.md).

**How it showed.** On a full cluster, the pipeline `DEL k`, `SET k <200 KB>` got `FULL` twice, and `k` kept its old value. We promise that a delete always fits.

**Cause.** Plain commands on one key were joined into one run, which fails as a whole. Only a group of several runs was taken apart after `FULL`.

**Fix.** Each command has its own run. They are still sent as one group, in one entry.

**Test.** `commands::a_write_that_does_not_fit_fails_no_other_in_its_pipeline`, in `huddle/tests/cluster`. The planner's tests now expect those runs, and the limits on joining are tested on groups, with the same numbers.

**Cost.** After one `FULL`, the rest of that chunk's writes to that key go one at a time.
