# 246. A recovery brings back a user whose deletion was confirmed

**Fixed.** Two models found it independently, one testing disks and one testing users.

**How it showed.** The coordinator's three machines were lost just after `ACL DELUSER` was confirmed. After `huddle recover`, the user logged in and wrote. The plan hadn't mentioned users.

**Cause.** A change of users was confirmed once it was in the coordinator's log. But a recovery starts from the servers' maps. The move budget, the read limit and the other settings had the same gap.

**Fix.** Every order that isn't about cells or seats now waits until two servers of each cell have synced its map (`coordinator/src/confirming.rs`). The plan prints the eviction settings and the users' names, and its hash covers them and all rules.

An earlier fix stopped a dead cell from making every `HUDDLE.ADMIN` setting `PENDING`, and we kept that: those settings pass over dead cells, as long as half of the cells have them. Users and eviction pass over none, because a cell that is cut off may be all that a recovery finds.
We didn't wait for all three servers of a cell, since one dead server would then make every `ACL` command fail. A cell that is salvaged from one old disk can lack a user's change, as it can lack a write.

**Tests.** In the node's `settings::`: `a_recovery_keeps_the_last_confirmed_users_and_its_plan_shows_them` and `nothing_is_confirmed_that_only_the_coordinator_has`.

**Cost.** A change waits for a sync on other servers. While a cell is down, `ACL SETUSER` and `DELUSER` take effect, but get `UNKNOWN`.
