# 4. A paused server and its stand-in both vote

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** Found by the reviews and tests of 0.4.

**How it showed.** `paused_server_returns_beside_its_successor`, and the check's `same_id`.

**Cause.** Peers fenced the first process, but gave it a new token when it greeted them, or when they greeted it. It still took itself for joined.

**Fix.** Every start claims [a life](../rejoining.md#lives), which its peers save. A process that sees a later one rejoins, at whatever address.
During an upgrade no message can carry a life, and [tokens stand in](../rejoining.md#during-an-upgrade). Of two machines that start at once, echoes let only one join.
A superseded one is found out by its changed tokens, also beside peers that have restarted or run an old program.
While the third didn't count, nobody could vouch for a token, and only the partner's mark showed the stand-in. A peer remembers eight incarnations, so that mark was gone after seven restarts of the stand-in.
A machine whose clock had stood still then counted again, and a write was lost. That was found by reading. Now it needs no mark there either (`may_have_missed_third`): beside an excluded third
it rejoins at the readmission unless it has the log that came with the new token, and during a change of that stage it rejoins at once (`stand_ins::…wakes_during_an_exclusion`, `…had_just_begun_an_exclusion`).
A machine that itself runs 0.4 or 0.3 does none of this: it takes any new token and votes. So an upgraded peer takes no welcome of an old program whose token it had before the stand-in's, and says so.
Without that the two elected a leader and gave an old value, once the third had vouched for the token (the case `paused_server_of_0_3_returns_beside_an_upgraded_peer`).

Still open:
- The peer that it meets runs an old program too. The case `paused_server_of_0_3_returns_beside_its_successor` shows that, and is expected to fail.
- An upgraded peer that has started or rejoined since the first machine froze, as in a rolling upgrade, or never had the stand-in's welcome, gets a token that is new to it, as from a restarted server.
  It takes that once the third has answered, and a write can be lost for good. `stand_ins::…_a_peer_that_never_saw_both_machines` is expected to fail.
  If the third runs an old program too, [none can know](../rejoining.md#what-no-running-server-can-know). If it is upgraded, asking it failed: see below.

**Test.** In `crates/replica/tests/group`: `stand_ins::`, in formats 5 to 7, and the seeded `random::the_same_holds_beside_stand_ins_and_with_old_disks_beside_successors`.

**Cost.** A start takes one more round trip, and one more sync at each peer. Format 7 adds a claim and a longer welcome. During an upgrade, a server that hears no peer for 2.4 s rejoins if a peer has restarted meanwhile.
Then a start takes one more round trip too, and a restarted peer is counted up to 0.1 s later, once the third has answered. So is a readmitted one.
A server rejoins if its partner restarts while the third is being excluded or readmitted. That partner waits for the third anyway.
An old program doesn't count until it is restarted, if a stand-in has answered in its place, or if a welcome of its earlier process comes only after its own.
Nor does it count after 4,096 tokens from its seat, until it is upgraded or the peer restarts. They take up to 32 KiB.
If the third dies while a peer is doubted, the two wait for it or for the override, and say so (seeds 792 and 827 of `--death`).

**What failed.** Checking only what a woken process *sends* wasn't enough. A leader told it to apply what its stand-in had acknowledged.
A peer at first remembered eight tokens. A tester of the core restarted the stand-in eight times, and the superseded machine passed for new. Now none is forgotten (`stand_ins::…has_restarted_many_times`).
Rejoining at *every* readmission after a partner's new token stalled a sound pair beside a cut (`stand_ins::…a_readmission_gives…`).
Rejoining after *any* 2.4 s without a peer made an outage of one death and a short cut.
We built a question to an upgraded third: has another incarnation greeted it since this one? An old program didn't count until the answer had come. That caught the machine if the third had run since before it froze.
It didn't if both peers had restarted since, as they do in a rolling upgrade: the third then knows no more than the asker (`stand_ins::…_two_such_peers`, expected to fail).
And if the third died within 0.1 s of a peer's joining, the other two had no leader, in an ordinary upgrade with no stand-in. Asking before joining might mend that, and wasn't built.
0.4 also takes its token from a hello, and then names no incarnation, so it had to be made to greet. That never ran against a real program. We took the rule out.

**Review.** A review's random runs in format 7, with stand-ins on empty and copied disks, lost nothing. During an upgrade it made a lasting outage of one death and a cut of 2.5 s, which is mended (`upgrades::`).
The wide simulation no longer excuses two machines with one id, in any format.
A second review mended two holes below format 7. A superseded machine formed a quorum with a server that was just readmitted, and a write was lost (`--wide --repairs --first 1409810` at `7d0fe7e`, and
`stand_ins::…a_readmission_gives…`). And a survivor that doubted a restarted peer's token waited for the dead third even after the override (`upgrades::…the_override_ends_the_wait…`).
Beside real programs of 0.3 and 0.4, power cuts, empty disks, a death and restarts beside it held no cell up for longer than the 6 s of bug 9.
A third review checked the two waits beside a death. Each stands where a superseded machine gets the same messages, and would lose a write. The judge of deaths excused a doubt after a server's own restart too, and no longer does.

**Closed.** What was left needed a machine with an earlier program. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
