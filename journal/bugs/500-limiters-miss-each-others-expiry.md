# 500. Calls of a rate limiter fail because they share a commit

**Fixed.** A model testing [bug 479's fix](479-commit-outlives-its-own-expiry.md) found it, and no release has it.

**How it showed.** A limiter read its key, and then set it with `PXAT` to 1 ms after `TIME`. One client always succeeded. With four, 15 of 20 calls got `UNAVAILABLE` after 2.7 s, where 0.7 failed none.

**Cause.** Calls on the same keys run as one group. The second found alive what the first had set, so that expiry became the whole group's deadline, which no run could meet. The group tried until its time was over, and had none left to run its calls alone.

**Fix.** After two such misses the attempt ends as refused, and whoever had joined the calls parts them (`is_too_late_together`). One miss isn't enough, since any group may meet the end of a round.

**What lost.** We first parted any group that had missed twice. But a script that reads its own key back has the same deadline alone, so its calls would only lose their shared commit. Now a group is parted only if its first task alone would escape that expiry.
Excusing an expiry of another call would bring bug 479 back: a reader after that time would miss a call that had found the key alive.

**Cost.** While such a key's life is shorter than a commit, it takes one call for each commit, as it didn't in 0.7. With 48 clients and a debug build on four crowded cores, none failed, but a life of 1 ms gave 120 calls a second, where 20 ms gave 1,350. Some hundreds of clients would miss their deadline.

**Tests.** `calls_that_keep_missing_an_expiry_are_parted_only_if_that_can_help`, and the case `record/limiters_miss_each_others_expiry`.

**Checked** by another model, which found [bug 510](510-late-script-fails-its-neighbours.md). Otherwise none of 2,000 calls failed, and every count was exact: limiters, locks, pipelines and plain readers beside them, on one cell and on two.
