# 195. One broken link between two zones makes sound servers lose their seats

**Fixed.** Found on real processes in three zones.

**How it showed.** Zones A and B were cut apart, and both reached C. The zone without the coordinator's leader called the coordinator down, and its orders failed.
After `--replace-after`, its servers lost their seats.

**Cause.** A server that got no reply did send its heartbeats to all three hosts, but those that followed dropped them. So did they with cells' reports, and they only redirected operators.

**Fix.** A host that follows passes heartbeats and reports on to its leader, which answers both directly and by that host. A client asks a follower to pass an order on only once
it has failed to reach the leader, and an overview has come back that way.

**Options that lost.**

- The leader could hand over to the host that everybody reaches. But it can't tell a cut link from a dead zone, and with more zones there may be no such host.
- A cell's leader could vouch for its followers. But it may be in the far zone itself, and permits and orders would still fail.
- Followers could pass every order on. An order that is given just after the leader's death would then end as `UNKNOWN`, where now it is tried again.

**Two wrong guesses.** We took it that a server with no replies always turns to all hosts. If only its own packets are lost, it still hears the leader announce itself every second,
and each announcement made it forget that a reply was missing. The test now cuts each direction alone too. And the host in the far zone went on naming the leader,
so clients asked that one to pass their orders on. Only real processes showed it.

**What is left.** A server that starts during the cut still waits for both peers of its cell, as after any start. One that reaches no host that follows the leader counts as dead.

**Tests.** The last three in `node`'s `broken_links`.
