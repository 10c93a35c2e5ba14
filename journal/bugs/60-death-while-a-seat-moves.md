# 60. One death while a seat moves leaves the cell down

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** In virtual time, a map arrived between two stages of a dead server's exclusion. And four seeds of the simulation with `--death` stayed down.

**Cause.** The successor could use neither the exclusion, which needed a leader to finish, nor the former holder, since a seat wasn't `Included`.
In seed 7311388 a server got its own seat back, kept trusting its disk, and so never asked the former holder. In the other three the former holder died unaware, beside an exclusion.

**Fix.** The former holder's frozen records decide whose word counts, as for [bug 7](07-wiped-successor-passes-for-new.md). A server that gains a seat trusts its disk no more.
The wait of the three seeds [can't be ended safely](../rejoining.md#what-no-running-server-can-know). The promises named it, and the simulation's judge now does too.
The wide simulation found a sibling: the coordinator's new host never opened its replica if the only map that named it was lost. A peer's hello now opens it.

**Test.** In `crates/node/tests/cluster`: `successors::a_seat_changes_hands_just_as_a_dead_server_is_being_excluded`, and `…a_host_takes_its_seat_though_the_only_map…`.

**Cost.** None.

**Review.** A review ran the audit's scenarios for successions, former holders and second faults, and the earlier cases of deaths beside a `REPLACE`. It found nothing. It narrowed two of the waits that the simulation's judge excuses, and 4,000 seeds of `--death` still kept that promise.
