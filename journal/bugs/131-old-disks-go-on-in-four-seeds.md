# 131. Two old disks ignore the third at an address that their maps lack, and go on

**Fixed.** Found by the fault simulation.

**How it showed.** Four seeds of the simulation with `--wide`, at `344f50e`. In each, two disks of a cell are old, and the third is a little late. They had three causes.

| seed | cause |
|---|---|
| 4003115 | This bug. |
| 4070087, 4072089 | [Bug 129](129-seat-moves-while-two-old-disks-start.md), which was fixed just after. |
| 4082155 | The judge. A crash took the only entry that the server had from the older group, before it was synced or acknowledged. So its disk was merely old, and rightly caught up. |

**Cause.** For 3 s after a start or a pause, a server hears each id only at the address in its map. A backup's map may have an old one for the excluded third.
So the pair dropped the third's answers while its wait for them ran out. That takes a pause with the usual wait of 6 s, and none with the seed's 1.5 s.

**Fix.** The pair goes on waiting until it can have heard a peer that has moved. See also [bug 140](140-third-ignores-two-old-disks.md).

**Test.** `unheard::two_old_disks_hear_the_third_at_an_address_that_their_maps_lack`, in `crates/node/tests/cluster`.

**Cost.** Up to 4 s after a pause.

**What failed.** At first a server expected no address of a peer that it had excluded. That lost a write ([bug 139](139-backup-hears-a-second-machine.md)).
