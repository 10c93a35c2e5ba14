# 137. A drain never ends while one large hash is being written

**Fixed.** Found by a tester of the core.

**How it showed.** With no fault, 48 clients incremented fields of a hash of 20,000. Its cell's drain kept that one item for as long as they ran.

**Cause.** A draining cell freezes an item that it has failed to move. That refused only new writes. Those that already waited outside the log, as they do since bug 56's fix, landed after the offer.
And a move to a slow cell could outlast the freeze, which was always half a second.

**Fix.** The freeze is checked again as a write enters the log. It doubles, up to 2 s, while moves outlast it.

**Test.** `a_drain_moves_an_item_whose_writes_wait_outside_the_log` and the test after it, in `crates/node/tests/cluster/drains.rs`.

**Cost.** Writes to such an item may wait for up to 2 s. A target that takes longer than that for one move holds the drain up until it is faster.
