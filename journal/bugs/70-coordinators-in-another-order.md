# 70. One start with `--coordinators` in another order costs the coordinator a host for good

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** An emptied host never rejoined, even with the right list, and one more death left the coordinator down: `coordinators_in_another_order`.

**Cause.** Before it had a map, it saved its own list as the first seats. The map's had the same generation, and so were ignored.

**Fix.** A replica that has never joined takes the map's first seats in place of its own. That also mends such a disk of 0.4.

**Test.** `founding::an_emptied_host_that_names_the_hosts_in_another_order_rejoins_the_coordinator`.

**Cost.** None.

**Review.** A review reran the case, and read the fix against a replica that has voted or holds entries. It found nothing.
