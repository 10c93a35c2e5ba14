# 80. With no fault, one write to a loud set ran out of time

**Open.**

**How it showed.** Once, in the audit's `written_set_limited` with seed 4711, while a server waited for its core 89% of the time.

**Cause.** A starved leader keeps its lead. We ran that scenario with eight busy loops on the core of the set's leader, once. Four writes then failed, and the median took 149 ms.
Both followers' readiness came and went about once a second, but they held no election for 21 s. Then they were unready for 2.5 s, until one of them led, and three of the four failed in that gap.
The fourth was a script, whose read waited 2 s for its turn at the gateway. The logs don't show whether revoking copies added to this.

**Fix.** None yet. An idea: a leader whose followers keep losing their leases should hand over, as one does that routers can't reach.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): the audit's `written_set_limited --seed 4711`. It shows the bug only now and then, unless the leader is starved as above.

**Cost.** None so far.
