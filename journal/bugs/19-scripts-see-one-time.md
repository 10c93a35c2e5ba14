# 19. A batch of scripts sees one `TIME`

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A limiter that logs each call under its `TIME` let 100 pipelined calls through, with a limit of 5
(`scripts_see_the_same_time`).

**Cause.** A snapshot's time is in whole milliseconds, and a batch shares one snapshot. Two gateways could also get snapshots in
one millisecond.

**Fix.** `crates/gateway/src/script/clock.rs`. The scripts of a batch get rising microseconds. If one has read the time, the batch
is saved and answered only after a millisecond, so any snapshot that follows it has a later time. That holds between gateways too.
Scripts that overlap, and of which neither sees the other's write, may have their times in either order. Scripts on different keys
get different microseconds from one gateway; from two they may, rarely, get the same.

**Test.** `each_script_on_a_key_sees_a_later_time_than_the_one_before`, in `huddle/tests/cluster/script_times.rs`.

**Cost.** A batch that reads `TIME` takes up to 2 ms longer, by the timer's rounding. No format changes.

**Review.** A review read the order of snapshots, waits and swaps, and reran the case. It found nothing.
