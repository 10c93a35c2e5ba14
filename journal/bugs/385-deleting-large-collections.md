# 385. Deleting many large collections at once holds up their cell

**Partly fixed.** A model trying the leads of bug 298 found it.

**How it shows.** One `DEL` of 50 sets of a million members took 1 s, and another client's writes failed for 3.4 s. When 50 such sets expired together, a write waited 2.7 s. That was one run, on a busy machine.

**Cause.** An entry deleted every page of each collection, and nothing weighed or metered that.

**Fix.** Dropped pages [count toward a share's work](../metered-entries.md#dropped-pages) and a Settle's weight. An entry that has dropped 16 MiB goes on to no further item: a share is then cut smaller, and an expiry leaves the rest to the next sweep.

**Tests.** `deleting_many_large_collections_takes_several_entries` and `expiring_many_large_collections_takes_several_entries`.

**Cost.** Deleting a collection of over 256 KiB takes a second entry, since the first only shows its weight.

One command still holds its cell for as long as it runs, within the limit on work. With a release build, a write waited 0.67 s behind an `SPOP` of 100,000 members of a million.

We left that: the command is one instant, and doing it beside the gateway would write the whole set back in one entry too. `popping_many_members_of_a_full_set_is_refused_or_little_work` is expected to fail.

A commit that met many large collections which had expired, or which a flush had doomed, deleted them all in one entry. It now ends as busy once it has dropped 16 MiB, and its next attempt gets further. Cutting it smaller lost, since all its shares would then be in the log together.
The test is `so_it_does_if_a_commit_finds_them_expired`. Such a commit takes an attempt for each 16 MiB.
