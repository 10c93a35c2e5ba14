# 263. `import --follow` deletes the only copy after Redis restarts empty

**Fixed.** A model testing the data tools found it.

**How it showed.** Redis restarted empty with 100 keys, or was flushed and refilled with other keys. The import
deleted all of Huddle's, and exited with 0.

**Cause.** The guard compared the number of copied keys with `DBSIZE`, so new keys hid lost ones, and it excused
100. It also came too late for keys that were read just after a flush, and `--prune` turned it off for good.

**Fix.** `INFO` shows whether each primary continues the history that was seen. That is asked after every read,
before anything is written. If it doesn't, a pass that writes nothing counts what Redis lacks, key by key. After a
restart, one key that is gone or differs stops the import. [The design](../tools-that-know.md) has the options that
lost.

**Test.** `test_a_redis_that_restarts_from_an_old_file_takes_no_key_along` and `test_new_keys_hide_no_flush` and
`test_a_key_that_is_read_just_after_a_flush_is_not_deleted`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** One more round trip to Redis for each 500 keys, and one more pass after a failover. A Redis that restarts
whole but is written at once also stops the import, since a new value looks like an old one.
