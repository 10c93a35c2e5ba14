# 530. The simulation's judge takes a write that a salvage brought for one that had long taken effect

**Fixed, in the judge.** Seeds 7215218 and 7218661 of [bug 529](529-twelve-seeds-fail.md) showed it. Nothing was lost beyond the plan.

**How it showed.** A recovery gave up two servers that were only cut off. A router beside them sent them a write, which they logged. The router withheld the answer, as it must, and said `UNKNOWN`.
The cell's new servers were later lost too, and a second recovery salvaged one of those two old disks. The key then had that write's value, and its history was called not linearizable.

**Cause.** The second plan showed no time, so any write could be lost, and it said that "a salvaged disk's last writes take effect, even if their clients were told that they had failed". Release 0.7 prints that too.
The judge allowed that value at the salvage. But it also reasoned that a write whose value was ever read had taken effect before its router forgot it, which the reads between the two recoveries contradicted.

**Fix.** A read shows nothing of an unknown write if a salvage that may bring its value lies between them. That value may then appear only at the instant of the salvage.

**Test.** `an_unknown_write_shows_late_only_with_a_salvage_that_may_bring_it`, in the simulation's `wholeness.rs`. It also shows that the value is still refused at a later time, from before the plan's time, and without a salvage.
