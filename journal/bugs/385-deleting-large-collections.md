# 385. Deleting many large collections at once holds up their cell

**Partly fixed.** A model trying the leads of bug 298 found it.

**How it shows.** One `DEL` of 50 sets of a million members took 1 s, and another client's writes failed for 3.4 s. When 50 such sets expired together, a write waited 2.7 s. That was one run, on a busy machine.

**Cause.** An entry deleted every page of each collection, and nothing weighed or metered that.

**Fix.** Dropped pages [count toward a share's work](../metered-entries.md#dropped-pages) and a Settle's weight. An entry that has dropped 16 MiB goes on to no further item: a share is then cut smaller, and an expiry leaves the rest to the next sweep.

**Tests.** `deleting_many_large_collections_takes_several_entries` and `expiring_many_large_collections_takes_several_entries`.

**Cost.** Deleting a collection of over 256 KiB takes a second entry, since the first only shows its weight.

One command still holds its cell for as long as it runs, within the limit on work. With a release build, a write waited 0.67 s behind an `SPOP` of 100,000 members of a million.

By the code, a commit that meets many large collections which have already expired still deletes them in one entry. No test shows that yet, nor the wait behind `SPOP`.
