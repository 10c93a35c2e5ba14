# 627. Leaders ask a dead, slow or different counter, for good

**Fixed.** A model testing snapshots and one testing the operator's tools found it in `09068f24`, in four cases.

**How it showed.** With three dead servers that had no seat, or one leader that missed a spare, nearly all `MGET`s of busy keys failed. A slow spare, such as a server that had just been replaced for its losses, slowed every cell's writes by up to 20 times. The status said that all was well.

**Cause.** Each leader chose alone among the map's first three servers without a seat, whether or not they ran, and took any answer for health, however late.

**Fix.** The coordinator names the counter in the map, from leaders' reports and from heartbeats, and the status shows it and the cells that lack stamps. [The journal of the counter](../one-counter.md) has the rules, the options and the cost.

**What it leaves.** A counter that answers within 0.1 s stays, however much it slows writes. That is bug [673](673-slow-counter-stays.md).

**Tests.** The node's `commits/counters.rs`. Four of them catch the planted bug `NameNoCounter`.
