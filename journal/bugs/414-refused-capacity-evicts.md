# 414. A lower capacity that is refused still evicts

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A cache was a fifth full. A capacity just above what it held was refused, because a server was down. Keys were evicted all the same.

**Cause.** Cells [log a lower figure before it is promised](../lowering-limits.md), and eviction went by the logged one.

**Fix.** A cell evicts nothing for its capacity while that is below the promised one.

**Tests.** `needless_eviction::a_lower_capacity_evicts_only_once_it_is_confirmed`, and `caches/refused_capacity_evicts`.

**Cost.** Writes that would pass the lower figure wait until the order has ended, which takes up to 3 s. If the coordinator is lost just then, they fail until it is back.
