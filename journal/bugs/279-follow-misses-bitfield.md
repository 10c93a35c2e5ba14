# 279. `--follow` misses a change that Redis doesn't announce

**Fixed.** A model testing the data tools found it.

**How it showed.** A `BITFIELD` that fails creates its key. Huddle lacked that key, and the import exited with 0.

**Cause.** The import relied on Redis to name every key that changes.

**Fix.** After the signal, it compares each of Redis's keys once more.

**Test.** `test_a_change_that_redis_does_not_announce_is_copied`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** The switch takes one pass over Redis, where it took under a second. The guide's next step, `verify`,
already took two.
