# 241. Overwriting the same keys makes a half-empty cell evict all others

**Fixed.** A model testing mixtures of features found it.

**How it showed.** Sixteen clients repeated one `MSET` across two cells, with values of unchanged size. Within 10 s one cell had evicted all of its 1,600 other keys.

**Cause.** Each prepared share reserved the whole size of its values, again for the same keys. Eviction took reservations for stored bytes.

**Fix.** A key that overwriters share [is now reserved once](../overwriters.md). And no reservation counts toward eviction, since its share may yet be aborted. They count only for a second after they have really kept another write out.

**Test.** In the node's `needless_eviction::`, `a_share_that_is_never_committed_evicts_nothing`.

**Cost.** None was measured.
