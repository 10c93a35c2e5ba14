# 191. Four wide seeds end in waits that aren't traced

**Open.** Found by the simulation, in [the last 100,000 seeds](../../docs/runs/0.5-simulation.md#050).

**How it showed.** In 11002823 and 11073804 one server stops as a fork, and the other two go on. In 11005568 and 11074714 several groups wait beside empty disks. No check of answers or of durability had failed by then.

**Cause.** Unknown. The first two look like [bug 127](127-disk-that-is-behind-stops.md), and the others like promised waits that the simulation's operator doesn't end. They were found too late to change a rule, and no fix was tried.

**Test.** Each seed is in [the list of cases](../../checks/faults/bugs.txt).
