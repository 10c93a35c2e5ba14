# 45. Small items fill the advised disks, and the cell's servers crash at every start

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Counters filled disks of three times the capacity at 39% of it. All three servers stopped, and again after each start, so
nothing could be deleted: `small_items_fill_every_disk`.

**Cause.** The capacity counts keys and values. A table takes up to 4.6 times that, checkpoints copy its pages, and nothing looked at free space.

**Fix.** A table says when its disk lacks the room for checkpoints, the log and a copy (`crates/store/src/table/space.rs`). It counts live pages, so
deletes make room although the file never shrinks. Followers tell their leader, which gives entries no room to grow, and declines
moves, unless the other two replicas serve and have room (`crates/cell/src/space.rs`). The server logs it. A disk that something else has filled to its last 4 MiB doesn't count: its server stops
as before, and the cell goes on without it. [The sizing guide](../../docs/sizing.md#disk-space) has the formula and the measurements.

**Test.** `capacity::a_cell_stops_growing_while_two_of_its_disks_are_short_of_space`,
`capacity::one_short_disk_stops_no_write_while_the_other_two_serve`, and those of `table::space`.

**Cost.** Two short disks, or one beside a server that is down, end the cell's growth, and with it whatever needs a placeholder, such as a `WATCH` of an absent key. The reserve is
for the worst case: the counters now get `FULL` at 12% of the capacity, with a third of that small disk in use. Deletes count only from the next
checkpoint, which took up to 22 s, and only as they empty pages: deleting half of the smallest items wasn't enough. A leader asks the file
system once for each write and offer, and every replica four times a second. `CellMessage::ShortOfSpace` is new in format 7, so until an upgrade ends only the
leader's disk counts, and it counts alone.

**Review.** At first any one short disk ended its cell's growth. So other files on one server, or the `replaced/` table that damage leaves,
made a cell answer `FULL` until somebody acted, against the promise that no fault of one server stops writes. Now such a disk is left to fill, and
its server then stops, as in 0.4. On real processes a cell that said `FULL` rebuilt an emptied server, took deletes, and grew again.
Expiry and a drain's choice of targets were only read.
