# 257. Beside a dead server, one drifting clock overrules the right one

**Fixed.** A model that recorded clients under faults found it.

**How it showed.** One follower was dead, and the other's clock gained 1.5%. A lock of 70 s was taken again 0.8 s early.

**Cause.** Each server's memory of the agreed time followed every small change of its own clock, and the later of two memories won.

**Fix.** A memory only refutes a clock that has left it by more than clocks may drift. Otherwise either of the two may be right, and the time is the span between them. See [a cell's time](../a-cells-time.md).
The finder proposed to carry the memory on the monotonic clock alone. That would pass the case, but Linux slews both clocks together, so it wouldn't show a real drift.

**Test.** `beside_a_dead_server_a_drifting_clock_ends_no_life_early`, in `crates/node/tests/cluster/wrong_clocks.rs`.

**Cost.** While two lone clocks differ, commands that depend on the time wait for as long as the difference. Beyond a second, writes that set a time to live fail.

**The rest.** Seed 152 of the simulation's `--workload clocks` lost every question for 10 s, and the leader stayed sure of a time that had drifted by 130 ms. A time that has gone unconfirmed for 3 s now widens into a doubt.
In seed 188, a commit took the late end of a doubt as its time, but waited only until its key had expired. Its new life was 350 ms too long. It now waits for that time.
