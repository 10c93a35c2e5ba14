# 415. A salvage makes whole cells evict

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A cell was salvaged from a disk that had missed an `add-cell`. During the mend, whole cells evicted keys, though the cluster had never passed its `maxmemory`.

**Cause.** The old disk still had the items that had since moved, so the census counted them twice.

**Fix.** A cell that went on from an old disk counts as empty until it has been mended. Nor does it evict for its own capacity meanwhile.

**Tests.** `needless_eviction::items_that_a_salvaged_disk_has_since_given_away_evict_nothing`, which lost all of its 40 sessions, and `salvages/salvage_evicts_in_whole_cells`.

**Cost.** During a mend, a cluster may pass `maxmemory` by the salvaged cells' keys.
