# 393. Several wide reads of expiring keys fail, and so do writes of a key that they share

**Fixed.** A model testing the fixes of expiry found it. 0.6 has it too.

**How it showed.** Four clients each read 2,000 of 3,000 keys and a counter, while 400 keys expire each second and syncs take 5 to 10 ms. Some reads get `UNAVAILABLE`, and so do some `INCR`s of the counter.

**Cause.** A query's hold kept commits and sweeps from its keys, but not the deletes of another query. And a reply that showed any such delete was dated by the present. So each round met later expiries, and renewed its hold.

**What failed.** A query was allowed to delete a held key only if it was older than the holder. The case still failed in 2 of 2 runs. Queries of equal rank may have waited for each other, and the oldest one's time still moved whenever it saw another's delete.

**Fix.** A later round that shows only expiries is dated by the last of those, so a query's time stands still. And a held key isn't deleted for a reader whose time is later than the holder's. The query with the earliest time thus waits for no other, and queries with equal times delete the same keys.

**Tests.** `wide_queries_get_through_while_others_keep_deleting_their_keys`, in `crates/node/tests/cluster/commits/expiry.rs`. The case is `record/wide_reads_chase_expiries`.

**Cost.** A reader of a key that has just expired waits while a query holds it, as a writer does. A model testing the fix saw 1.3 s beside wide queries that needed a dead cell, where it had been 0.04 s. Each replica remembers its last 32,768 to 65,536 sweeps, in about 2 MB.
