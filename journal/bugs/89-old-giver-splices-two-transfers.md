# 89. A giver of 0.3 splices two transfers, and an upgraded server keeps old values

**Fixed.** Found by the check of the promises.

**How it showed.** During an upgrade, an upgraded server comes back empty, and is paused for 35 s just as the first page of a table reaches its socket.
All keys are written again meanwhile. It becomes ready, and answers 613 of 2,000 keys with their old values.
It failed in 4 of 4 runs, and passed with a giver of 0.4.

**Cause.** The giver drops the transfer after 30 s. The receiver wakes, asks for page 0 again under the same number, and then reads the old page 0.
[The earlier fix](../bugs.md#a-table-was-pieced-together-from-two-transfers) is in the giver, and 0.3 lacks it.

**Fix.** Below format 6, where a peer may run 0.3, the receiver takes a new number whenever it asks for page 0 again (`replica/src/catch_up/receiver.rs`).

**Test.** `rejoining::beside_a_giver_of_0_3_no_transfer_is_begun_twice` in `crates/replica/tests/group`, and `old_giver_splices_two_transfers` in [`admitted.py`](../../checks/faults/admitted.py).

**Cost.** During an upgrade from 0.3, a copy can begin only if its first page arrives within 0.8 s.
