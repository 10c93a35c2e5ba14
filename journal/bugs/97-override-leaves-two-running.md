# 97. Two servers that were only out of reach during an override serve old values

**Fixed.** Found by a reviewer.
After [`huddle recover`](../generations.md) the old servers are of another generation, so they are never heard, whatever their ids. What they serve to a gateway that reaches only them is [an assumption](../generations.md#what-no-system-can-do), for which the plan asks. The rest of this file is the record of 0.5's partial fix.

**How it showed.** In a review, on real processes under load. Two servers of a cell were cut off, and the third was overridden beside a new machine. When the cut ended, the old two got passes from other
cells, and served for 0.2 s, until they heard from the third. A key read 36 after 77 was saved. If they can't reach the third, they go on.

**Cause.** Other cells vouched for a cell, whichever of its histories asked.

**Fix.** The map [names each cell's history](../recovery.md#after-the-override), by how many overrides it has had. A server whose term shows fewer serves nothing, reports nothing and vouches for nobody, also after a restart.
Other cells vouch only for a server that has that map. The new history serves only once the old one's passes have run out. A router that has that map takes no answer from the old one.
Two overrides that know nothing of each other can have one number. So the map also names the one that it took, and the other serves nothing. Without that, in `of_two_overrides_…`, the two kept each other from ever serving.

**Still open.** Two servers that keep running, and hear from nobody who has the map, go on in a cluster of one or two cells, or beside half of the cells, for routers that lack the map ([one that has it](118-copies-of-a-history-left-behind.md) uses none of their copies). [No rule can stop them](../recovery.md#what-no-rule-can-do).
So do two that [still run an earlier program](../recovery.md#during-an-upgrade).
And if both wake beside a new machine that has one of their ids, the overridden cell can stop, until the first machine with that id is stopped.
Since [bug 142](142-trusted-disk-adopts-an-exclusion.md) that is left only if the new one restarts, and the old pair has more entries than the new history. See the review.

**Test.** `crates/node/tests/cluster/left_behind.rs`. `two_servers_that_hear_from_nobody_…` and `so_it_does_if_the_old_pair_has_later_entries_too` are expected to fail.

**Cost.** An overridden cell serves 10 s later, unless it is the only one. From then on every recovery takes at least that long. In format 7 the map's losses have an entry for each history that was given up, and three for its successor's name, which earlier gateways
show as a lost cell. Cells' numbers end at 16,382. An override that got the number of an earlier one must be given again.
Two left-behind servers that restart with that map don't join each other, and say only that they wait for the third.

**What failed.** At first a server only doubted itself, in memory, if it had missed the first step of the recovery. A restart ended the doubt, and a sound cell could fall under it.

**Review.** On real processes, gateways that knew of the override still took old values from a pair that went on. A router now checks each reply's term against its map (`a_router_that_knows_…`).
A second override that had never heard of the first got its number, and both histories could serve. A cell now reports an override only once it has the latest map, and not if that has the number already (`a_second_override_…`).
A second review gave the override on real processes under load, with the other two dead, paused, frozen and cut off, and then let them return with their folders, against the guide. No answer was wrong.
One that has later entries of the old history stays unready until its folder is moved aside, and wrongly said that it waited for a recovery. It now says what to do (`a_server_that_was_left_behind_with_…`). In one run of 19, the machine that had been given an id went unready when the first with that id woke. The status then counted one item too few, though every key could be read.
In virtual time, 5 of 80 such returns stopped the cell: the new machine waited for the other old server, which hears the first one under that id. Stopping that one, as its log asks, ended each.
The first machine hears of the new one's [life](../rejoining.md#lives) from its old partner, and rejoins. The two had excluded the third, so that partner's answer is enough for it to claim a later life.
The partner passes that on in its exclusion records, and the new machine drops out as superseded. A replica now claims no life in a history that its map says was left behind (`an_overridden_cell_goes_on_when_…`).
With that the cell went on at all of 123 timings. What is left comes from readmitting the old partner, whose later entries keep it from ever following. The new machine then needs its answer, which goes to the first.
A later review found that the trusted disk itself was told to move its folder aside, if it restarted alone just after the override. Only a server that has a leader now says so
(`left_behind::the_trusted_disk_is_not_told_so_…`).
