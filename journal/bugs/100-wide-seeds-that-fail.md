# 100. Four of 30,000 seeds of the wide simulation fail

**Fixed.** Found by the fault simulation.

**How it showed.** At `7f2e70c`, in seeds 500000 to 529999 with `--wide`. Two lost writes, and two waited for good.

**Cause.** Two holes in the rules for rejoining, and one gap in the judge.

| seed | what happened |
|---|---|
| 517996 | An emptied former host first got the map of a peer that had died before the spares were listed. That map had nobody to ask, so it confirmed itself. The other peer's map came 1 ms later, and listed the real hosts. |
| 521640 | Two backups from before the upgrade made their plan without the wait for the excluded third. They heard of format 7 while they caught up, and joined all the same, until their next input. |
| 500014, 515704 | A host was emptied while a seat moved. The successor claimed its seat, and then lost that disk. Those are two lost disks, so the group [waits](../rejoining.md#floors). The judge counted only one. |

**Fix.** An emptied host also asks the hosts that it has heard for a later map (`crates/node/src/node/waiting.rs`). A replica whose plan did without a peer, and is from before
the upgrade's end, asks again. The judge counts a successor's lost disk once it had claimed the seat, and then demands that the override ends the wait and loses nothing, if a holder has every write.

**Test.** `an_emptied_host_does_not_rely_on_the_older_of_its_peers_maps`, in `crates/node/tests/cluster/revivals.rs`. `two_backups_that_hear_of_the_upgrade_…` in `upgrades.rs`, and
`a_successor_that_loses_its_disk_after_its_claim_…` in `successors.rs`, both in `crates/replica/tests/group`. [The log](../runs/0.5-simulation.md) has the later runs.

**Cost.** In a cluster of three, an emptied host of a coordinator without a leader joins 0.25 s later.

**What we left.** The wait isn't always needed: an empty host that has run since before the claim knows that the lost disk never took part. We added no rule for that.
If only the former holder has the last writes, the override loses them.

**Review.** A review read both fixes, and ran new seeds of the wide simulation. It found no fault in them.
