# 253. A write always gets `FULL`, with keys left to evict

**Fixed.** A model testing eviction found it.

**How it showed.** In a cache of 64 MiB, a `ZADD` of 40,000 members got `FULL` at every try, with 6,000 keys left to evict. So did six `SETBIT`s that made one bitmap of 12 MB.

**Cause.** The estimate of bug 240 was too low for a sorted set. An estimate above the whole capacity was ignored.

**Fix.** That of bug 240. `FULL` is decided when the write is applied, from what it lacks and what the cell may evict. A commit's earlier shares in the same cell count toward what it lacks.

**Test.** In the node's `needless_eviction::`, `a_large_write_gets_its_room_and_no_more` and `a_commit_of_several_shares_gets_room_for_all`.

**Cost.** As for bug 240. On a very busy machine that `ZADD` once missed its deadline and got `UNAVAILABLE`, and then fitted.
