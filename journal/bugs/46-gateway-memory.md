# 46. A gateway's memory has no bound

**Fixed in part.**

**How it showed.** A few hundred clients took it to 4 to 6 GB: with repeated reads of one set, with `DBSIZE`, or with commands of 60,000 keys.

**Cause.** Work is charged to the budget only after it is done. Copies of a repeated key's list, and listed keys, are never charged.

**Fix.** `DBSIZE` now keeps no keys ([bug 93](93-dbsize-while-items-move.md)), and `dbsize_exhausts_a_gateway` passes. The other ways are open. An idea: charge all work before it is done, in one place.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `repeated_reads_of_a_set_exhaust_a_gateway`, `deletes_of_many_keys_exhaust_a_gateway`, `gateway_memory_with_many_keys`. The first of these passed in one run of 0.5, though its cause is still there.

**Cost.** None so far.
