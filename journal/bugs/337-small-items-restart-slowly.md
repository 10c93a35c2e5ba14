# 337. With small items, a restart takes ten times the promised time

**Fixed, and the guide now gives the time by the number of items.** A model checking a record of requests against the promises found it.

**How it shows.** With 2 million values of 60 bytes, six restarts took 11 to 13 s for each GB. The guide to sizing promises 1 s, which holds for values of 2 KB.

**Cause.** The check of the table at a start costs about 1 µs for each item. In a profile of one such start, of 1.9 s, half went to replaying the deferred entries and 44% to the walk of the tree.
No single step stood out: the filter of keys took 17%, comparing keys 15%, and reading the file 12%. Keeping the promise needs that check to be eight times as fast, or to run on many threads.

**What failed.** We checked the leaves and looked up the deferred entries on four threads, stopped copying each key, spared the filter its search, and sorted by prefixes. Opening that table of 0.23 GB then took 0.9 to 1.25 s,
against 1.8 to 2.2 s, in eight alternating opens each on four cores of a busy machine. That is still 4 s for each GB, so we didn't keep it: it rewrote the check that guards against damage, and didn't keep the promise.
The file has 2.3 bytes for each one that the capacity counts, and all are read. Keeping the promise probably means serving before the check has ended.

**Fix.** Leaves and deferred entries are checked on up to eight threads, the filter of keys is sized at once, and a large table's packs are checked after the start ([cold cells](../cold-cells.md)).
The work still depends on the number of items, and no longer on their bytes. So the promise of 1 s for each GB was replaced, and not met.

**Test.** `record/small_items_restart_slowly` in `checks/finds` is unchanged, and passed with 1.2 to 1.7 s on a crowded machine. It judges only seconds, so CI leaves it out.
The store's test that compared the work for small and large values is gone: it timed one thread, which no longer does that work.
`a_large_table_is_opened_without_reading_its_packs`, in the store's `reopening.rs`, counts the bytes that a start reads. No test guards the work for each item.
