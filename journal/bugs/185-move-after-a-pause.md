# 185. A leader that has missed a confirmed `pause` begins moves

**Fixed.** Suspected by a tester.

**How it showed.** In virtual time, with every map to one leader lost. `pause` said `OK`, and a later order moved 99 items. It didn't show in 18 tries on real processes, with that leader
cut off from the coordinator, and also frozen for 0.3 s: its peers pass a map on within a round trip or two.

**Cause.** A pause was confirmed once two servers of every cell had it. The third may lead, now or later, and spend the permits that its cell still holds.

**Fix.** A pause is confirmed only once every seated server has it, or no cell holds a permit (`crates/coordinator/src/limits.rs`). None is granted during a pause.
A move that had begun may still end after the `OK`, as the guide says.

**Test.** `crates/node/tests/cluster/pauses.rs`.

**Cost.** While a server is down, `pause` waits until unused permits have come back, which takes about 2 s. It is `PENDING` if a leader that holds some can't reach the coordinator.
