# 242. Huddle's own moves evict keys, well under `maxmemory`

**Fixed.** A model that followed up other models' leads found it.

**How it showed.** Three cells held 79% of `maxmemory`. One repeated `MGET` gathered a quarter of the data in one cell, which then evicted over 600 of 5,700 sessions.

**Cause.** Moves were admitted up to the capacity, but a cell evicted beyond its even share of `maxmemory`. Moves beyond 90% of the capacity evicted in the same way.

**Fix.** `maxmemory` is compared with the keys of the whole cluster. A cell's own limit rises by what moves bring in, so it evicts only what writes add. [The design](../what-calls-for-eviction.md) has the options.

**Test.** In the node's `needless_eviction::`, `moves_evict_nothing_and_later_writes_only_what_they_add`.

**Cost.** Eviction for `maxmemory` lags by up to about two seconds, and stops while the coordinator is down.
