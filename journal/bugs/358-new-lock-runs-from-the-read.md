# 358. A script's new lock runs from its read, if the script renews another for just as long

**Open.** A model testing [bug 259's fix](259-twins-expire-apart.md), which caused it, found it.

**How it shows.** A script reads one lock's `PTTL`, renews it, computes, and takes a second lock with the same time to live. That one lacks the script's running time: 226 to 705 ms in 10 of 10 tries.

**Cause.** Equal times to live now run from one instant. The renewed one must run from the reading, or an expiry that is written back would grow.

**What we would try.** Let both run from the commit, unless the new expiry equals the one that was read. The lock still lasts its time from when the script was sent, so we kept the fix.

**Test.** The case `record/new_lock_runs_from_the_read` in `checks/finds` is expected to fail.
