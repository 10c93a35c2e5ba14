# 356. A doubt of the time fails commands on a busy key without an expiry

**Open.** A model testing [a cell's time](../a-cells-time.md), which caused it, found it.

**How it shows.** A cell's time was in doubt by 0.6 s. Twenty clients each set a session with a time to live and raised one counter, in one transaction. 113 of 123 of those failed, and so did 3 of 18 plain `INCR`s of the counter.

**Cause.** A commit waits out a doubt of up to a second with all its keys locked, so such commits go one at a time.

**What we would try.** Decide at once, counting from the span's late end, and only confirm once that has come. We kept the change that caused this, since keys were lost without it.

**Test.** The case `record/doubt_locks_plain_keys` in `checks/finds`.
