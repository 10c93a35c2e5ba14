# 80. With no fault, one write to a loud set ran out of time

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Once, in the audit's `written_set_limited` with seed 4711, while a server waited for its core 89% of the time.
With eight busy loops on the core of the set's leader, four writes failed. Its followers' leases kept lapsing, but they held no election for 21 s.

**Cause.** A starved leader pings just often enough to keep its lead. Routers' complaints don't move it, since it takes their silence for its own slowness.

**Fix.** A server measures how long its thread has work and doesn't run (`crates/server/src/waits.rs`). A leader that waits for three quarters of the time tells its followers.
One that waits little, and gets three times its share of a core, offers to lead, and the leader hands over (`crates/cell/src/starvation.rs`).
Where all are short of CPU, nobody offers. A server that has handed over makes no offer for 30 s, which doubles while that keeps happening.

With those eight loops, and followers on cores of their own, another server led after about 2 s. With the whole scenario on eight cores, all three waited alike, and the leader stayed.
The scenario itself then passed once on eight cores, though its longest write took 2.0 s.

**Test.** `a_starved_leader_hands_over_within_two_seconds`, and two tests against needless changes beside it, in `crates/node/tests/cluster/starving.rs`.

**Review.** A review stopped a real leader, and then a follower, for nine tenths of the time, in spells of 0.2 to 0.9 s. The leader handed over once each time, the follower caused no election, and no write failed or waited over 0.7 s.

**Cost.** Two messages in version 7, and one read of `/proc` every 100 ms. A leader that waits for only a little over three quarters of the time takes longer to notice, and one that waits less stays.
If the lead itself starves whoever has it, it changes hands 11 times in the first five minutes, and then ever more seldom.
