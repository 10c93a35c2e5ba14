# 214. A query finds only some of the keys that expire together

**Fixed.** The simulation found it at `343a9505`, in seed 67017864 of `--workload expiries --wide`. That was one of about 10,000 seeds of that workload.

**How it showed.** Four keys in two cells had one expiry. A query that had waited nearly 3 s for a cell without a leader found three of them gone, and the fourth alive.

**Cause.** We traced the seed on `03c64072`. The query's time was 3,565. The new leader found three twins due, held the read, and proposed an entry to delete them, which it dated by its own clock, after 6,101.
An entry just ahead of it wrote the twins again, to expire at 6,101. So the read's entry deleted those new ones. A change by a read's own entry doesn't move its date, so the reply showed them absent at 3,565.
The election and the clocks, which we had suspected, only made the gaps wide enough.

**Fix.** The entry for a held read has that read's time as its date.

**Test.** `the_entry_for_a_held_read_deletes_nothing_that_outlives_the_querys_time`, in `crates/node/tests/cluster/commits/expiry.rs`. The seed passes too, but it plays another run now.
