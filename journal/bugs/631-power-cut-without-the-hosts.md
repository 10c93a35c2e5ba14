# 631. No cell of a large cluster serves after a power cut that takes the coordinator's hosts

**Fixed.** A model testing the operator's tools found it.

**How it showed.** After a power cut, 93 of 96 servers returned, and none became ready until one of the other three did. Those hosted the coordinator.

**Cause.** The first pass takes answers from nine tenths of the cells within 8 s. Only the hosts called everybody, and any other server hears 64 strangers in that time.

**Fix.** While no host answers, the servers of the first cells call everybody too. They are one cell more than a roll call does without, so one of them runs if any pass is possible. Whom a server asks has no bearing on which answers count.

**Cost.** In that case a tenth of the servers open a link to every other.

**Test.** `a_large_cluster_outlasts_a_power_cut_that_takes_the_coordinators_hosts`, in the node's `other_maps.rs`. `finds/daily/power_cut_without_the_hosts_stops_every_cell.py` shows it on real processes, before a release.
