# 191. Four wide seeds end in waits

**Closed by kind.** Found by the simulation, in [the last 100,000 seeds](../runs/0.5-simulation.md#050).

**How it showed.** In 11002823 and 11073804 one server stops as a fork, and the other two go on. In 11005568 and 11074714 several groups wait beside empty disks. No check of answers or of durability had failed by then.

**Cause.** The first two look like [bug 127](127-disk-that-is-behind-stops.md), and the others like promised waits that the simulation's operator doesn't end.

The seeds replay only at `8bbada82`, so we read their traces there. All but 11074714 begin on an earlier release. In 11074714 the coordinator's third host is behind and excluded, and its seat moves.
Before the successor has caught up, another host is emptied. That leaves one sound disk, two empty ones, and a former holder that can't stand in. So it is the wait beside two empty disks, which the simulation's judge didn't recognise there.

**Why it is closed.** Three of the seeds need servers of two releases in one cluster, which can't happen any more. The fourth is a promised wait, which `huddle recover` ends.
We can't replay them on the present code, and have run too few seeds since to see something that rare.

**Test.** `excluded_formers`, in `crates/node/tests/cluster`, plays those faults on a cell, and requires that no write be lost. A recovery must then end the wait, and keep that write.
