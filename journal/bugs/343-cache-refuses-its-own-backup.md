# 343. A cluster that evicts refuses its own backup

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** After `FLUSHALL`, a restore stopped at 8,846 of 9,000 keys, none of which could be evicted.

**Cause.** Reservations are generous, and applied even with no key at stake. The fix of [bug
276](276-restore-into-evicting-cluster.md) brought this in.

**Fix.** They apply only if the cluster had keys to lose at the start. Otherwise the tool fails once a cell has
evicted, or is over its limit with keys that may go.

**Test.** The case `tools/cache_refuses_its_own_backup`, in `checks/finds`.

**Cost.** None.
