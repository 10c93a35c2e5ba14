# 47. Chosen keys stall all three replicas, or a gateway's thread

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Two `MSET`s stopped a cell's writes for 5 to 8 s, and one `DEL` or `MGET` held a gateway's thread for 7 s to minutes:
`colliding_keys_stall_every_replica`, `one_del_hangs_a_gateway_thread`, `one_mget_hangs_a_gateway_thread` and `colliding_keys_freeze_a_gateway`.

**Cause.** Tables of clients' keys used rustc-hash, or the key hash. Both are public, and have collisions in closed form, so each insertion searched all earlier keys.

**Fix.** `SeededMap` and `SeededSet` use aHash, with a secret seed for each table. They hold keys, and also keys' hashes, since a client can choose those too.
A router finds a query's repeated keys with one. No logic depends on their order, so the simulation replays as before.

One table of hashes has no seed: a replica's list of recently read items, whose pages follow its order. A shard of it holds at most 7,168, and it takes at most 40,000 a second.

**Test.** `chosen_keys_are_not_compared_with_each_other`, in the store's `frozen.rs` and in the router's `search.rs`, counts comparisons.
For the gateway's own tables there are only the cases above. That crate no longer depends on rustc-hash.

**Cost.** A somewhat slower hash function on the paths of reads and writes, and one more hash of each key in a router. It was not measured. No format changes.

**Review.** A review searched for unseeded tables of keys, and for walks over seeded ones whose order matters, and found none. Sixty runs
of the simulation, in four modes, each gave the same trace in two processes. The four cases pass.
