# 327. Handing over a large `{tag}` refuses its new keys for many seconds

**Fixed.** A model testing the operator's tools found it.

**How it showed.** While a drain or a new cell took over a tag of 300,000 keys or more, its new and absent keys got `UNAVAILABLE` for 6 to 39 s.

**Cause.** The slot had no home while its directory travelled, in parts of 2,048 keys.

**Fix.** Each cell is now a full home for the keys on its *side* of its border, also for scans (`cell/src/state/sides.rs`). Only the keys of the part that is on its way wait. So each part does what a whole handover does: the source pins locked keys and holds its followers' reads, and the target takes over the floor of epochs and the time. A recovery ends all sides. An item on the target's side stays there until the handover is over, since a salvaged target could install its part again.

**What failed.** The first version listed a part's keys before it pinned the locked ones. A model that tried to break it lost 63 of 21,150 new keys of `MSET`s on two cells (`backups/handover_loses_new_keys`). The cell's model has one key, and so never a second part. No release had this.

**The option that lost,** on paper: copy the directory first and switch at the end, with a list of what changed meanwhile. That list has no bound, and the target would hold pointers that aren't yet true.

**Tests.** `tags::a_large_tag_has_a_home_while_its_directory_travels`, and `backups/large_tag_has_no_home` with 500,000 keys. The cell's model checks every interleaving of such a handover with one key's writes, moves and prepared shares.

**Cost.** Reads in the source wait while the entry of a part is pending. Format 9 has two new steps and a section.
