# 244. Adding or draining a cell evicts a third of the keys, though all fit

**Fixed.** A model testing eviction found it.

**How it showed.** A cluster held 76% of `maxmemory`, and nobody wrote. Adding a second cell evicted 7,598 of 22,000 keys, and draining one of two about as many.

**Cause.** `maxmemory` was divided evenly among the cells, also those that were still empty or being emptied.

**Fix.** It is no longer divided. A census finds what the whole cluster holds, and never counts a moving key twice. [The design](../what-calls-for-eviction.md) says how.

**Test.** In the node's `needless_eviction::`, `adding_and_draining_a_cell_evict_nothing` and `a_cluster_is_kept_at_its_limit_through_changes_of_leaders`.

**Cost.** As for bug 242. With `maxmemory` set, each cell reports twice a second in place of once.
