# 512. A release that a salvaged disk never committed can replace an item in a whole cell

**Fixed.** A model found it while it reviewed [bug 511's fix](511-salvaged-tail-outranks-a-whole-cell.md). Release 0.7 has it too. It takes the loss of two of a cell's disks, but the recovery's plan didn't name the loss, as it promises to.

**How it showed.** In a scripted test, a deposed leader logged the release of an item to a cell that was cut off, and that entry was never committed. The item then moved to a third cell, and took a confirmed write. The deposed leader's disk was salvaged. The cut-off cell adopted its old copy, and the mend kept that one.

**Cause.** A salvage commits all of its disk's log. A whole cell then came to own an item by the salvaged cell's word, and so outranked or matched the true owner.
By reading, it also served that copy during the mend, and overwrote the true item if that had reached it by another way. A handover of slots could make a second home in the same way.

**Fix.** Until the mend has ended, a salvaged cell sends `Recall` in place of any decision that releases something. The target sends back what is still staged. The source owns those items again, by the entry `TakeBack`, and cancels the move.
It is then as if its disk lacked the release, which the mend already handles. What the target had adopted stays there, since only a committed release gives a client its proof.
Since [bug 518's fix](518-salvage-loses-an-item-that-was-moving-out.md), the values come from the source itself.

| option | why it lost |
|---|---|
| A stored mark on adopted items, which lowers their claim | The target would still serve them during the mend, and overwrite its own. |
| Cancel the releases beyond the last index that any disk has applied | Several disks go on, so that index would have to be in the charter and the map, and outlast a second recovery. |
| Drop what is staged, as from a lost cell | It loses items that were written long before the time that the plan shows. |
| Keep the move open through the mend, and trim it then | The rebuild drops the source's pointers and lifts their epochs, so it needs three special cases. |

Those were only argued.

**Cost.** Such items wait for the mend, as the salvaged cell's others do. If that cell has no room for them, the recovery stays at the step "settle" until the capacity is raised.

**Tests.** `salvaged_tails.rs`, with the planted bug `TrustSalvagedRelease`. The simulation's `--wide --recoveries --tails` catches that in 4 seeds of 60.

**What another model tried.** It found bugs [518](518-salvage-loses-an-item-that-was-moving-out.md) and [519](519-earlier-move-is-taken-back.md). Its tests of an uncommitted handover, a full cell, a lost target, and a second recovery at each
of five steps passed. On real processes, a salvaged cell took 58 of 60 items back with their expiries, and the target kept the two that clients had changed there. Flushes, prepared shares and slots in parts were only read.
