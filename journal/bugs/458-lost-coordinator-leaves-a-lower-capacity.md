# 458. A lower capacity that was never confirmed binds while the coordinator is lost

**Open.** A model testing the operator's tools found it. [Bug 414's file](414-refused-capacity-evicts.md) had named it as a cost.

**How it shows.** An operator orders a lower capacity, and the coordinator is lost before it answers. A cell then refuses writes beyond the lower figure until the coordinator is back, while the status shows the old one.
Writes are promised to go on without the coordinator.

**Cause.** Cells [log a lower figure before it is promised](../lowering-limits.md), and only the coordinator takes it back.

**No fix is possible that keeps the promise of the capacity.** Take a cell that has told the coordinator that it accepts the figure, and hears nothing more. Either the coordinator has died, or it has confirmed the order
and been cut off. The cell can't tell which. If it grows, then in the second case it holds more than its capacity, which promise 4 forbids. A further step only moves that moment, since every cell must be bound before the operator is told.

The moment lasts for at most 3 s of each such order. Waiting for every server's next heartbeat before asking the cells would shorten it while a server is down. We didn't build that, since it would take a second of those three.

**Test.** `capacity::a_lower_capacity_does_not_bind_if_the_coordinator_is_lost_before_it_is_confirmed` is expected to fail.
