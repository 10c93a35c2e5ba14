# 240. `SETBIT`s that add no byte evict every key of a nearly empty cell

**Fixed.** A model testing eviction found it.

**How it showed.** One pipeline of 340 `SETBIT`s on an existing bitmap of 12.5 MB evicted all 20,000 other keys of a cell that was 0.8% full.

**Cause.** The leader added up the most that each step might add, and evicted until that much was free. Each `SETBIT` counted its whole offset. The leader also kept that room free for a second, even once the write had filled it.

**Fix.** No estimate evicts. A write is logged and run. Only if it doesn't fit does the cell evict what it lacked, while its router tries again. That ends as soon as the write fits. A write that can't fit even with everything evicted gets `FULL`. It evicts nothing, unless it has several shares (bug 351). [The design](../what-calls-for-eviction.md) has more.

**Test.** In the node's `needless_eviction::`, `writes_that_add_nothing_evict_nothing` and `a_write_that_can_never_fit_evicts_nothing`.

**Cost.** A write that doesn't fit at first is logged and run twice. Every write updates one more counter, and the totals that it saves are about 32 bytes longer.
