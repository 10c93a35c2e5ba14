# 385. Deleting many large collections at once holds up their cell

**Open.** A model trying the leads of bug 298 found it.

**How it shows.** One `DEL` of 50 sets of a million members took 1 s, and another client's writes failed for 3.4 s. When 50 such sets expired together, a write waited 2.7 s. That was one run, on a busy machine.

**Cause.** An entry deletes every page of each collection, and nothing weighs or meters that.

**What to try.** Count dropped pages toward a share's work and a Settle's weight, and end a sweep's batch by its bytes. No fix has been tried.

**Test.** `deleting_many_large_collections_takes_several_entries` is expected to fail.
