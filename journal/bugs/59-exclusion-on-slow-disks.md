# 59. On slow disks a dead server is never excluded, and a hung, idle leader excludes one for good

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `restart_long_after_a_death_on_slow_disks`: a survivor restarted 20 s after a death, and the cell stayed down.
And in virtual time, a server that rebooted beside an idle leader whose syncs hung was never readmitted.

**Cause.** A replica began an exclusion unless its oldest unsynced write was 0.2 s old. A slow disk under steady writes
always has such a write, and a hung disk that is idle never has.

**Fix.** It asks whether the disk makes progress. The leader, and then the follower, each make one *trial* sync once the third
is missing, and go on when that has finished, however long it took (`LogWriter::try_disk`).

**Test.** In `crates/replica/tests/group`: `reboots::a_server_reboots_beside_an_idle_leader_whose_syncs_hang`,
`slow_disks::a_dead_server_is_excluded_within_ten_seconds_on_slow_disks`, and `…_at_last_on_very_slow_disks`.

**Cost.** An exclusion begins later, by two syncs and two pings: about 0.2 s on sound disks. With syncs of 250 ms it still ends within 10 s.

**Review.** A review cut the case's wait from 20 s to the promised 10 s. It passed three times of three, also with the second sync of [bug 11](11-flipped-bit-in-the-log.md).
