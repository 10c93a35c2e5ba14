# 138. Expired values pile up under steady writes, until a nearly empty cell is full

**Fixed.** Found by a tester of the core.

**How it showed.** Eight clients pipelined `SET key value PX 1000` with new keys. After 43 s a cell of 100 MB answered `FULL`, while its live keys took 3 MB.

**Cause.** A sweep was one entry of 128 keys for each trip through the log. Writers get any number of entries into the same trip.

**Fix.** A sweep that is behind takes more entries: twice as many keys as were written since the last one, up to 65,536.

**Test.** `the_sweep_keeps_up_with_many_writers_of_items_that_expire`, in `crates/node/tests/cluster/items.rs`.

**Cost.** Such writers now pay for their deletes, and so are slower. While many items are due, a write may wait behind twice as many deletes as there were writes just before.
On a busy machine, 50 clients with pipelines of 100 wrote about 21,000 keys a second, and 32,000 while nothing was freed.

**Review.** A tester of the fix filled a cell again, with writers that kept its log full. The sweep then got only the room of one turn. It now keeps its keys, and they go in ahead of waiting writes
(`the_sweep_keeps_up_with_writers_that_keep_the_log_full`).
