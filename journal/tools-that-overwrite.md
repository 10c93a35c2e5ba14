# No tool overwrites by default

**The problem.** Three defaults destroyed data and said nothing: a backup after a wrong `FLUSHALL` replaced the only good one, `bench` wrote noise over
production's keys, and `restore` put old values over newer ones. `import` has the same fault after a switch, so it got the same cure, though that costs a second import an option.

## Restore and import

| option | verdict |
|---|---|
| Refuse a cluster that isn't empty | An interrupted run could not be repeated, and nor could one import follow another from each Redis behind a proxy. |
| Compare every key first, and write nothing if one differs | It reads a live source twice, and an empty cluster, the usual case, pays for the pass. A key can still appear in between. |
| Keep what exists, and succeed | Silent: the user believes that the backup is back. |
| **Keep what exists, compare only those keys, and fail if one differs** | Chosen. One pass, no cost on an empty cluster, and a repeated run succeeds. A run that fails has still written the missing keys. |

## Backups

Comparing sizes was the first idea, and misses two likely cases: a cache that has filled again since the flush, and a small database of orders beside a large cache.
Always keeping the previous file only buys one more night. So the earlier file's keys are sampled, 4,096 from each database, and looked for in the new one. If over a fifth of
a database's keys or bytes are gone, not counting keys that have expired, the earlier file is kept. That costs one sequential read of each file, which also shows that the new one reads back before it replaces anything.

It can't see a flush after which the application wrote the same keys again with values of a like size: that looks like ordinary overwriting.

## The benchmark

A value of the benchmark shows in its first 16 bytes whose it is, so no marker key is needed. Before any write it reads those bytes of every key that it may write.
With `--load none` those are only the trace's written keys, so a run that only reads asks for nothing.
