# 140. The third ignores two old disks at new addresses, and they go on though it is back in time

**Fixed.** Found by a tester of the fix for [bug 131](131-old-disks-go-on-in-four-seeds.md), whose mirror it is.

**How it showed.** On real processes. Two backups are restored on new machines, and the excluded third starts 4 to 5.5 s later. They served old values, where we promise that they wait if it returns within 6 s.

**Cause.** For 3 s after its start the third hears each id only at the address in its map, and calls only that. The pair's 6 s ran out meanwhile.

**Fix.** A pair that has just started waits 9 s. In the last of them it greets every 50 ms, since only a greeting tells the third where to answer.

**Test.** `unheard::the_third_hears_two_old_disks_at_addresses_that_its_map_lacks`, in `crates/node/tests/cluster`.

**Cost.** If both survivors of a death restart together, their cell is down for 9 s, not 6.

**What lost.** Waiting longer only if a server's own address differs from its map's. A backup can't know that its server moved later, and may be restored at the former address.
