# 648. A cache's writes fail for seconds beside many keys that can't be evicted

**Open.** A model testing the storage found it. It needs no fault, and 0.7 has it too.

**How it shows.** Database 0 has two million small keys. Database 2 is a cache under `allkeys-lru`, whose keys share a `{tag}`. No write to it was confirmed for 7 or 8 s, after which the case stops looking, while 52 MB of the cell's 100 could be evicted.
Without the braces, none of 7,905 writes failed.

**Cause, as read in the code.** `Eviction::sample` in `cell/src/upkeep/eviction.rs` walks all records in the order of their hashes, and `advance` pauses for 5 ms after each 1,024 without a victim. So a lap takes over 5 s for each million other keys.
The fallback to the index of expiries takes only its first 128 keys, of any database. A cache of few large values is slow for the same reason.

**The fix left to try.** No fix has been tried, for lack of time. Don't pause after an empty sample while something can be evicted. Better, remember the ranges of hashes that had victims, or index the caches' keys.

**Test.** `finds/caches/cache_writes_fail_beside_many_lasting_keys.py` is expected to fail. It loads two million keys, so it runs only before a release.
