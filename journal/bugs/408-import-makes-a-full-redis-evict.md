# 408. An import makes a nearly full Redis evict keys, and succeeds without them

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A Redis with `allkeys-lru` was 98% full, and had no other client. During an import it evicted 337 of 5,000 keys, and the import exited with 0. The reads of a repeated export made it evict too.

**Cause.** Redis counts its clients' replies against `maxmemory`, and the tools asked for 4 MiB at once. An import took an evicted key for a deleted one.

**Fix.** Before each page of keys, a tool asks how much room Redis has, and a pipeline asks for a 128th of that, but at least 8 KiB. A Redis with no room at all evicts even for a new connection.
So an import counts the keys that Redis evicted meanwhile as skipped, and fails unless `--allow-skipped` is given. It can't tell whose work evicted them, or which had been copied. Its first connections come before the count begins, and made a Redis with 60 KB of room evict 14 keys of 10 KB.
[Bug 448](448-evictions-go-uncounted.md) has two ways in which evictions still went uncounted.

At first `--follow` counted nothing, since it mirrors evictions. A model testing the fix showed that its own connections made a Redis with 2% of room evict 992 of 20,000 small keys. They still do, but it now says so.

**Tests.** `tools/import_makes_a_full_redis_evict` in `checks/finds`, in three forms, and `tools/follow_makes_a_full_redis_evict`. They fail without the fix.

**Cost.** One `INFO` for each page, and a round trip for each 8 KiB from a full Redis. The import of a cache that is evicting now needs `--allow-skipped`.
