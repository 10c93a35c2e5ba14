# 432. After a surge, a router takes its servers' distance for a queue

**Fixed.** The fault simulation found it, with seed 1120. It came with [the measured waits](../measured-waits.md), and was never released.

**How it showed.** Two seconds after a surge, only 200 of 219 queries were answered promptly. Three of 300 surges failed so.

**Cause.** The limit on bytes allows for three times the servers' wait. That hid the distance too, so it was never learnt. When the waits ended, the limit fell to its fair share.

**Fix.** While the queue is at the servers, and the limit isn't reached, the unloaded latency rises toward the latency less the wait (`crates/router/src/overload/limit.rs`).

**Test.** `a_distance_that_a_queue_has_hidden_isnt_taken_for_another_once_that_ends` in `crates/router/tests/scenarios/windows.rs`. All 300 seeds pass unchanged.

**Cost.** Just after a surge, the limit may briefly allow a longer queue in the network.
