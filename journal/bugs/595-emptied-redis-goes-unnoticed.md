# 595. A Redis that is emptied in an unusual way passes the guards against a flush

**Fixed.** A model testing the tools beside other programs found it.

**How it showed.** Valkey 9's `CLUSTER FLUSHSLOT` emptied a node. An export exited with 0 with 94,887 of 100,000 keys, and `import --follow` deleted half of Huddle's keys.

**Cause.** The tools knew a flush only by the counts of `FLUSHALL` and `FLUSHDB` in `INFO`.

**Fix.** They also count `CLUSTER FLUSHSLOT`, `SFLUSH` and `TRIMSLOTS`. No such list can be whole, since a loop of `DEL`s or a module empties a Redis too. So an export now keeps the name of every key, and looks for each at its end.
That replaces the sample of [bug 450](450-export-misses-a-flush-of-huddle.md), which missed a flush of another Huddle if all keys expired within a minute. A plain import and `verify` now fail after a flush too, where they took it for many deletes.
`--one-node` counts the commands that move whole slots, so it sees one that leaves and returns.

Comparing `DBSIZE` lost, because keys that expire or that Redis had before hide missing ones. Reading the cluster a second time lost, because it costs more and can't tell which keys Redis had with an expiry of its own.
To `--follow`, a `DEL` is still a change to copy, however many there are.

**Tests.** `EmptiedValkey`, and the three tests of deletes and flushes, in `.ci/stock/test_false_successes.py`.

**Cost.** An export sends one more `EXISTS` for each key, and keeps the names in `$TMPDIR` beyond 64 MiB. It fails if a client deletes a key meanwhile. An import fails if any database is flushed meanwhile.
