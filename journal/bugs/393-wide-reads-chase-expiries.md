# 393. Several wide reads of expiring keys fail, and so do writes of a key that they share

**Open.** A model testing the fixes of expiry found it. 0.6 has it too.

**How it shows.** Four clients each read 2,000 of 3,000 keys and a counter, while 400 keys expire each second and syncs take 5 to 10 ms. Some reads get `UNAVAILABLE`, and so do some `INCR`s of the counter.

**Cause,** from reading. A query's hold keeps commits and sweeps from its keys, but not the deletes of another query. So each round meets a later expiry, and renews its hold.

**What we tried.** A query was allowed to delete a held key only if it was older than the holder. The case still failed in 2 of 2 runs on a busy machine, with 2 and 4 failed reads, and a lone `GET` of such a key had to wait. So that was undone.
Queries of equal rank were ordered by their connections, which differ between cells, so they may have waited for each other. A rank that has no ties is the next thing to try.

**Test.** The case `record/wide_reads_chase_expiries`, which failed in 6 of 6 runs. Three tries at a twin in virtual time, with instant disks, didn't show it.
