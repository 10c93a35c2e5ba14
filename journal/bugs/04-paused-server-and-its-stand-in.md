# 4. A paused server and its stand-in both vote

**Fixed in part.**

**How it showed.** `paused_server_returns_beside_its_successor`, and the check's `same_id`.

**Cause.** Peers fenced the first process, but gave it a new token when it greeted them, or when they greeted it. It still took itself for joined.

**Fix.** Every start claims [a life](../rejoining.md#lives), which its peers save. A process that sees a later one rejoins, at whatever address.
During an upgrade no message can carry a life, and [tokens stand in](../rejoining.md#during-an-upgrade). Of two machines that start at once, echoes let only one join.
Still open during an upgrade: a superseded machine goes on if it greets a peer that has restarted since, or runs an old program, before it has been alone for 2.4 s.

**Test.** In `crates/replica/tests/group`: `stand_ins::`, in formats 5 to 7, and the seeded `random::the_same_holds_beside_stand_ins_and_with_old_disks_beside_successors`.

**Cost.** A start takes one more round trip, and one more sync at each peer. Format 7 adds a claim and a longer welcome. During an upgrade, a server that hears no peer for 2.4 s rejoins if a peer has restarted meanwhile.

**What failed.** Checking only what a woken process *sends* wasn't enough. A leader told it to apply what its stand-in had acknowledged.
Rejoining after *any* 2.4 s without a peer made an outage of one death and a short cut.

**Review.** A review's random runs in format 7, with stand-ins on empty and copied disks, lost nothing. During an upgrade it made a lasting outage of one death and a cut of 2.5 s, which is mended (`upgrades::`).
The wide simulation's excuse for what is left would have covered two machines without lives in format 7 too. It now needs one of them to be below that. None of 4,800 seeds uses it.
