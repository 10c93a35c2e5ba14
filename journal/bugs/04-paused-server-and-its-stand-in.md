# 4. A paused server and its stand-in both vote

**Fixed.**

**How it showed.** `paused_server_returns_beside_its_successor`, and the check's `same_id`.

**Cause.** Peers fenced the first process, but gave it a new token when it greeted them, or when they greeted it. It still took itself for joined.

**Fix.** Every start claims [a life](../rejoining.md#lives), which its peers save. A process that sees a later one rejoins, at whatever address.
During an upgrade, a marked token or 2.4 s without a peer make it rejoin. Those miss a first process at the *same* address that is away for less, while its peers restart.

**Test.** In `crates/replica/tests/group`: `stand_ins::`, in formats 5 to 7, and the seeded `random::the_same_holds_beside_stand_ins_and_with_old_disks_beside_successors`.

**Cost.** A start takes one more round trip, and one more sync at each peer. Format 7 adds a claim and a longer welcome. During an upgrade, a server that hears no peer for 2.4 s counts as restarted.

**What failed.** Checking only what a woken process *sends* wasn't enough. A leader told it to apply what its stand-in had acknowledged.
