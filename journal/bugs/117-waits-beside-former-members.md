# 117. A cell keeps waiting after bad disks beside its former members

**Fixed.** Found by the fault simulation.

**How it showed.** Seeds 2037831, 2057859 and 2069747 of the simulation with `--wide`, at `58d6a1b`. A server of the first cell is still not ready when the run ends. Safety needed none of these waits.

**Cause.** There were three.

- A backup with an era from an upgrade was taken for a fork once it had missed two changes of seats, even in format 7, where its peers knew that era.
- The forked disk then held its peers up. It had a [contested seat](../former-holders.md), and greeted nobody who could have settled that.
- A host of the coordinator had two empty peers, one of them a successor. It counted only one, since its map lacked the change that its replica had saved. So it invited neither.

**Fix.** The rule of two changes acts only below format 7. A forked disk contests no seat, as an empty one doesn't. A host counts its empty peers by its replica's seats.

**Test.** `untold_eras::a_backup_from_the_upgrade_catches_up…` and `…a_disk_that_has_stopped_holds_up_neither…`, in `crates/replica/tests/group`.
`successors::an_empty_host_and_an_empty_successor_are_invited…`, in `crates/node/tests/cluster`.

**Cost.** None.

**Review.** A review ran 7,200 seeded upgrades without an old disk: restarts, power cuts, emptied disks, changes of seats, and the loss of what 0.5 had saved, as after going back. No disk was stopped, and five runs ended in the promised wait for a former holder.
A directed test found [bug 126](126-one-seat-moves-twice.md). And a server that was replaced during an upgrade may still stop if it gets a seat back with its disk: [bug 127](127-disk-that-is-behind-stops.md).
