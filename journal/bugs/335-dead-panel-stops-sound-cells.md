# 335. A dead panel and one silent holder stop writes in sound cells

**Fixed,** by [deleting panels](../two-servers.md). The argument below still holds, so some silence must block a write: now that of a holder, its peer and a gateway together. A model reviewing 0.6's manual found it among the stated limits.

**How it shows.** If all four cells of a panel and one holder of copies are down, writes to the copied keys fail in cells that are sound. After an election there, all of that cell's writes do.

**Cause.** A fence must be saved in one cell of every panel, because a reader may ask any one panel whether its copies still count.

**No fix is possible without a clock, or without asking the owner.** Suppose that a reader may use a copy once it has heard some cells, which don't include the owner. Let those cells and the holder fall silent.
The owner can't tell whether they are dead, or cut off together with a reader. If it takes the write, that reader hears just what it would have heard without the write, and returns the old value.
So any cells that can vouch for a copy can also block its fence. Other panels would only change which cells those are.

We weighed these cures by argument, and built none.

| cure | why not |
|---|---|
| A lease ends the wait. | A frozen clock would then give old values. |
| A refused connection shows that the panel or the holder is dead. | A firewall that rejects, or a proxy that has stopped, refuses too, while both serve a reader behind it. That is [good enough to begin a fence](420-many-silent-holders-delay-a-write.md), but not to skip one. |
| Readers ask each owner. | A query of 100 keys among 133 cells would wait for 70 cells in place of 4, which is what bundles are there to avoid. `huddle admin panels off` does this for those who prefer it. |
| Readers ask half of the cells, and a fence needs the other half. | That is 67 cells. |
| No panel vouches for its own servers. | A dead panel alone would then block nothing, but one more dead holder still would. Queries would often need two panels, and each stored session a new field. |
| A leader logs what a holder has. | That only spares the other keys after an election. Each grant would wait for the log, or else a leader that dies with the panel would have logged nothing. |

It takes at least eight dead servers, in four particular cells. The manual had listed this among the costs of failures, and now calls it a bug.

**Tests.** `dead_cells_and_a_silent_holder_stop_no_write_to_a_sound_cell`, and `a_holder_that_dies_with_a_peer_delays_a_write_by_under_half_a_second`.
