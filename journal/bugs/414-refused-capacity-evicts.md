# 414. A lower capacity that is refused still evicts

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A cache was a fifth full. A capacity just above what it held was refused, because a server was down. Keys were evicted all the same.

**Cause.** Cells [log a lower figure before it is promised](../lowering-limits.md), and eviction went by the logged one.

**Fix.** A cell evicts nothing for its capacity while that is below the promised one.

**Tests.** `needless_eviction::a_lower_capacity_evicts_only_once_it_is_confirmed`, and `caches/refused_capacity_evicts`.

**Cost.** Writes that would pass the lower figure wait until the order has ended, which takes up to 3 s. If the coordinator is lost just then, they fail until it is back.

**A second fix.** The same model then wrote during the order. A write that had missed the lower figure left a note of the room that it lacked, and the cell evicted 204 of 2,000 keys for that once the old figure was back. A note is now dropped if the capacity has changed since.
Without a policy such writes got `FULL`. They now wait too. The tests are `a_write_that_meets_a_refused_capacity_…` and `caches/refused_capacity_hurts_writes`.
One run in seven still gave one `FULL`. By the code, its entry was proposed under the lower figure and applied under the old one, or its request was repeated. Both now wait too. We didn't trace that run.
