# How can a read of a bundle wait for only two servers?

**The problem.** In 0.7 a gathered read visited one server, but waited for about ten: its holder and a peer, and two servers in each cell of a [panel](sessions-and-fences.md). Through 70 gateways the kernel counted 19 messages
for it, where four would do. Panels also needed eight cells, ended with a drain ([bug 513](bugs/513-a-drain-ends-bundles.md)), could stop sound cells' writes ([335](bugs/335-dead-panel-stops-sound-cells.md)), and couldn't tell
many dead holders from many busy ones ([420](bugs/420-many-silent-holders-delay-a-write.md)).

## The rules

A holder already asks one peer before it answers, for its cell's own items. That check now speaks for its copies too. `crates/copies/src/lib.rs` lists the rules.

| question | options | why |
|---|---|---|
| Where is a fence kept? | In the log of the holder's cell. **Or in its peers' memory.** | After a power cut, a cell that lacks one machine has no quorum, and every owner's writes would stop. Memory is enough, because an owner waits for *processes*: one that has ended vouches for nothing. |
| Which peers must fence? | Both, always. Those that the cell has agreed on among itself. **Or those that the owner's log names.** | With both, any dead server would make each later fence in its cell a ban. An agreement in memory dies with a power cut, and we found a wrong answer in it by hand: a peer that has ended can't say which later peers it had agreed to. |
| What if the peers change? | A new session, which asks for all copies again. One that carries them over. **Or the same session, with a later naming.** | The first would make two thirds of all holders drop their bundles when a zone dies. The second broke on moves in an earlier model. A naming needs no gap: revocations stay open, and a write passes only at a fence. |
| One session, or one with each owner? | **One.** | With one for each owner, a fence voids fewer copies. But at the target a holder gets about 700 revocations a second, so nearly every owner would fence a stalled one anyway. We only estimated that. |
| Are the copies looked up before the check, or after it? | Before, and kept meanwhile. **Or after, and the check notes how many had come.** | A copy that was there before the check and still is, was there when it was sent. So no read keeps values, and none of the five ways in which a read can wait had to change. |
| Does the peer's answer need its clock? | We added a field. **Then we removed it.** | Every message between replicas already has the time of day, which widens a frozen receiver's doubt before the answer is used. |
| Does a router check a server's session against the fences that it has heard of? | It did. **Now only against bans.** | That hid the peers' rules from the simulation, and no answer needs it. |
| How does a restarted server know an earlier process as its own? | By its id. By a number in its folder. **Or by that number and its address.** | Another machine may take a frozen server's id. With the address, a copy of the folder on another machine doesn't pass either. A server that has moved then causes a ban. |

### Telling the dead from the busy

An owner asks a holder's peers once a revocation is 0.1 s late. They greet the holder, and fence it only if *nothing* comes from it for 0.15 s. A busy server still sends, so this needs no limit on the number of fences.
The holder may be cut off from the owner alone, so the owner still insists after 0.2 s, for 16 holders in 10 s, and after 0.9 s for any. We didn't build the relay of revocations by peers, which would spare those fences.

Heralds had counted the hasty fences for the whole cluster. Now peers report each fence to all cells, and an owner insists on one in a tick. At first an owner counted only the reports of its own holders, and 96 of 96 late holders were fenced. Now at most 32 are.

A peer that misses a holder for a second tells the owners, who ask for its list. We first meant it to fence at once. But then a zone that was cut off for a second would have fenced all the healthy servers.

Gateways have no peers. At most 64 have copies, and all of those are fenced after 0.2 s. Their owners tell the other cells, so that each doesn't wait again.

## What it gives up

A write must reach somebody whom the read hears. So it waits while a holder, a named peer and a router are all silent. A gateway's own copies now need a word from each owner. While an owner is down, a router that has had to
[enrol](routers-enrol.md) anew uses none of that owner's copies.

A copy that comes between a check and its answer is a part of its own, so the query may ask again. For a key that is written every millisecond, looking up first would do better.

## The model

[The model](runs/two-servers/fences.rs) has no clocks, and one holder, owner and item. Peers and the holder restart or are replaced, the owner has elections, and sessions leave and come back. No state is wrong, and leaving out
any of 17 conditions gives a wrong answer ([its output](runs/two-servers/fences.txt)).

| part | states |
|---|---|
| two sessions and three namings | 39.5 million |
| one session and four namings | 6.9 million |
| which answers held together | 72 |

Two sessions with four namings didn't end in five minutes. A move is only a write that revokes, since nothing is carried over. The model assumes Raft, the order of grants and revocations, and the delivery of bans.
We wrote it after the code, from the same argument, and it found no fault in the code. The argument had already found the least obvious condition: a grant must be of the present naming, because a late message can bring
a session back onto a roster with an earlier one.

## Planted bugs

| the rule | its bug | caught by |
|---|---|---|
| a holder obeys its peer's fence | `IgnorePeersFence`, for `UseUnconfirmedBundle` | 12 seeds of 80, with `--peers` |
| every named peer fences | `FenceMissesPeer`, for `FenceMissesPanel` | 6 |
| only a named peer counts | `CountUnnamedPeer`, for `TrustPartOfPanel` | 1 |
| and only once the owner has logged it | `CountPeerBeforeLogged`, for `HideRetirement` | 3 |
| a router obeys a ban, and a write waits for that | `IgnoreBan`, `BanWithoutRouters` | 3 and 1 |
| the other five | `TakeMisnamedGrant`, `AnswerForOtherFolder`, `IgnorePeersClock`, `JoinLateCopy`, `JoinLateOwnItem` | scripts in the node's `vouching.rs`, and not the simulation |

`CountUnnamedWitness` was once caught by none of the test's 1,000 seeds, nor by 400 more. It had been rare already: 3 seeds of 1,000 at `32f7c159`. Its script in `vouching.rs` covers the same path. Only a busy router takes a witness for copies, and the simulation's seldom are: a witness
spoke for copies twice in a seed. Busy routers and an ambush at a revocation still caught it in no seed of 60, since routers hardly used those holders. So `--witnesses` also begins its ambush at a loan, and holds writes back
until a second one. It catches the bug in 27 seeds of 100, and 200 seeds without the bug are clean. The other modes draw what they did.

With `--peers`, `IgnoreBan` is now caught in 13 seeds of 300, and `BanWithoutRouters` in only 4 of 600. If the test misses that one, it needs an ambush of its own.

## What it costs

[A script](runs/two-servers/count.py) counts the kernel's data segments, beyond the idle ones and the client's, with 48 servers and 70 quiet gateways. These are single runs of a debug build on a busy machine.

| | 0.7 | now | the aim |
|---|---|---|---|
| a gathered read | 19 | 4.4, of which 2.0 are its check | 4.5 |
| a `SET` of a key without copies | 33 | **21.4**, of which 2.0 are a check, and none a ping | 16 |

The figures for 0.7 are an earlier count's, and not this script's. No gathered read of the 1,200 asked again, but nothing was written beside them. Our first counts of a read were 7.9 and 7.0, with connections still opening, and before
other changes of that morning. We didn't trace the `SET`'s messages.

Each server now sends six greetings a second. Small clusters now gather by copies, which in one simulated capture on 18 servers took the fan-out from 1.0 to 1.1.

### One busy gateway is slower

These are three alternating runs of 4 s on 32 quiet cores, against the commit before: 48 servers, one gateway of 8 threads, 64 waiting clients, and `builtin:tallow,scale=0.1,hours=9`. No answer was wrong.

| | thousand a second | servers waited for | requests | keyless messages |
|---|---|---|---|---|
| panels | 16.6, 17.2, 17.2 | 10.5 to 10.7 | 2.3 | 1.5 to 1.6 |
| peers | 15.1, 14.6, 15.0 | 17.5 to 17.9 | 2.5, 3.2, 3.2 | 3.9, 5.5, 5.5 |

**That is 13% fewer, and the aim was none.** We see two causes, and didn't measure them apart. A read of a bundle always has a check, where a witness did. And the gateway's own copies now wait for each of their owners, which
is why it waits for more servers than before. The next step is the same run with `--copies 0`. If that leaves a gap, build witnesses for bundles: a word would carry its server's voucher, and such a reply's answers wouldn't count as one part.
Both were done later: [own-copies](own-copies.md), [witnesses](witnesses.md#witnesses-for-bundles).

## What another model tried

It read the rules against the code, and found no way to an old or torn answer. It then ran real processes, with 6 to 13 servers and three gateways.

| trial | result |
|---|---|
| 97 faults beside 174,000 reads, 70,000 writes and 600 moves. Holders were cut off or paused, alone, with a peer, and with a gateway. Peers were restarted and emptied. One run had zones, added cells, replacements and drains. | No answer was old, torn or out of order. Copies gave 1.5 million values. With `IgnoreBan` planted, the same check failed within a minute. |
| an expiry, a move and a write past a ban, a flush, a new gateway, and one that was paused until it was forgotten | right answers |
| two or three servers of a cell killed or paused, in two or three cells | A write waited 0.36 to 0.52 s, with a debug build on a busy machine. |
| a power cut with the gateway: all back, one down, one emptied | The first write waited 0.13 s at most. With new addresses for all, it waited 2 s more than reads did. |
| 0.7's folders, with sessions and fences in their logs | No write waited, and bundles came back. |

It found [bug 523](bugs/523-barred-holder-is-fenced-in-a-loop.md) by counting the fences after each fault, and [525](bugs/525-dead-cells-delay-a-write.md) by reading. The promises had also said too much of a blocked write:
a gateway that restarts is a new router, and frees nothing, and a key that expires meanwhile can't be read. Eviction and recoveries were left to the simulation.
After the fix, the first run's seed gave 59 fences in 33 faults, where it had given 278 in 32, and again no wrong answer.

It tried to give `pages_that_a_shared_connection_merges_do_not_all_end_on_one_cell` its old form back, with no room for bundles. That failed: such items now count as shared, and hardly move. In 40 s on 12 servers,
the fullest cell had 661 of 1,500 items before this change, 457 now without room for bundles, and 406 with it. The last query's fan-out was 4, 4 and 1. So that test no longer reaches the limit on a cell's share.
