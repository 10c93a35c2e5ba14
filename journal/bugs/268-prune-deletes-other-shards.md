# 268. The guide's steps for twemproxy, taken twice, lose a whole shard

**Fixed.** A model testing the data tools found it.

**How it showed.** Two imports with `--replace --prune`, one for each Redis, deleted each other's keys, and both
exited with 0.

**Cause.** `--prune` deleted whatever its one source lacked.

**Fix.** It counts first, and deletes nothing if that is over a fifth of a database, unless `--prune-up-to` allows
the number. Of several sources at most one can have four fifths of the keys, so they never all succeed. It prunes in
one pass only. The guide gives `FLUSHALL` for twemproxy. [The design](../tools-that-know.md) has the options that
lost.

**Test.** `test_one_redis_does_not_prune_the_keys_of_another`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** One more pass. Pruning over a fifth needs the new option.
