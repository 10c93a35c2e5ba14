# 183. Two sound disks that restarted after a seat had moved stop as the upgrade ends

**Fixed.** Found by the simulation: seed 9098725 with `--wide`, at `a0a76f6`.

**How it showed.** During an upgrade a dead server's seat moved, and the other two restarted. The successor joined, and the upgrade ended before the cell had a leader.
Both stopped as forks, and the cell waited for the operator. Nothing was lost.

**Cause.** An [untold era](../rejoining.md#during-an-upgrade) ends when a successor is heard, but only the latest was looked at. The restart had begun another among the new seats.
So both disks still said that they had last written in the earlier one, which the successor didn't know. It is a sibling of [bug 130](130-upgrade-ends-as-a-successor-arrives.md).

**Fix.** That era ends too (`end_untold_era` in `crates/replica/src/replica/untold_eras.rs`), as it would have without the restart.

**Test.** `untold_eras::so_they_do_if_they_have_restarted_since_…` in `crates/replica/tests/group`, and the seed.

**Cost.** None.
