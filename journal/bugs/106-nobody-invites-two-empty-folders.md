# 106. A restarted server invites neither an emptied peer nor an emptied successor

**Open.**

**How it showed.** Seed 10645 of the simulation with `--wide`, at `a5e2400`. A spare was emptied just before it got a seat, a second holder was emptied, and the third restarted.
The cluster's one cell and its coordinator then wait with every server up. No answer is wrong, and no write is lost.

**Cause.** A server that no peer has answered [invites nobody](../rejoining.md#confirmation), since its folder may be old. Both its peers are empty. The former holder and the spares are up and know the same map, but aren't asked.

**Fix.** None yet. The answers that confirm an empty host's seat might also let a server invite.

**Test.** `revivals::a_restarted_holder_invites…`, in `crates/node/tests/cluster`, is expected to fail.

**Cost.** None so far.
