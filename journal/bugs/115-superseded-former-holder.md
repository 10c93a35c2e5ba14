# 115. A superseded machine stands in for a seat's successor, and a write is lost

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 2062381 of the simulation with `--wide`, at `58d6a1b`, in format 7. A stand-in has the id of a server that is cut off, and it and the leader save an entry that the third server lacks.
The leader is then cut off, the seat goes to a successor, and the first machine is heard again. The successor and the third server go on without that entry.

**Cause.** The successor joined on the word of the former holder and one peer. The first machine answered as the former holder, and nobody compared its life with the later one that the peer knew.

**Fix.** A former holder's disk [stands in](../rejoining.md#floors) only if it is of the seat's latest life, and beside a silent peer only if it has a life at all. Three siblings lost a write too:

- That machine's disk stood in beside an empty one.
- A machine that was superseded during an upgrade dropped [its guards](../rejoining.md#during-an-upgrade) when the upgrade ended, though its stand-in had claimed no life. It now keeps them until a peer vouches for it.
- During an upgrade, such a machine formed a quorum with a successor. A successor's token now needs the other peer's word.

**Test.** In `crates/replica/tests/group/stand_ins.rs`: `a_superseded_machine_does_not_stand_in_for_its_seats_successor`, and the three that follow it.

**Cost.** A replica syncs its claim before it sends it, so a start takes one more sync. At an upgrade's end, each replica greets its peers once more.
A successor whose former holder left before that waits for both peers. Only a coordinator of an earlier release moves a running server's seat then.

**Review.** A review found no way round it with one bad disk. The successor's *floor* may still come from a superseded machine. That loses a write only if a peer is restored from a backup too, which makes two old disks.
