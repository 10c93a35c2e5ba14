# 106. A restarted server invites neither an emptied peer nor an emptied successor

**Fixed.** Found by the fault simulation.

**How it showed.** Seed 10645 of the simulation with `--wide`, at `a5e2400`. A spare was emptied just before it got a seat, a second holder was emptied, and the third restarted.
The cluster's one cell and its coordinator then wait with every server up. No answer is wrong, and no write is lost.

**Cause.** A server that no peer has answered [invites nobody](../rejoining.md#confirmation), since its folder may be old. Both its peers are empty. The former holder and the spares are up and know the same map, but aren't asked.

**Fix.** A host of the coordinator whose two peers have both called with empty folders asks the map's other servers for a later map. If one answers, and none has a later one, it invites.
Beside a peer that is merely silent it still doesn't: a backup, an emptied former member and one stale spare would then revive their group (bug 3).

**Test.** `revivals::a_restarted_holder_invites…`, in `crates/node/tests/cluster`.

**Cost.** None. It takes up to 2 s if a server of the map is down.
