# 393. Several wide reads of expiring keys fail, and so do writes of a key that they share

**Open.** A model testing the fixes of expiry found it. 0.6 has it too.

**How it shows.** Four clients each read 2,000 of 3,000 keys and a counter, while 400 keys expire each second and syncs take 5 to 10 ms. Some reads get `UNAVAILABLE`, and so do some `INCR`s of the counter.

**Cause,** from reading. A query's hold keeps commits and sweeps from its keys, but not the deletes of another query. So each round meets a later expiry, and renews its hold.

**What we would try.** Let a query delete a held key only if it is older than the holder. No fix has been tried.

**Test.** The case `record/wide_reads_chase_expiries`, which failed in 6 of 6 runs. Three tries at a twin in virtual time, with instant disks, didn't show it.
