# The rules for rejoining, as a whole

This is the record of 0.5. Since then the rules for upgrades have gone with the upgrades beside old programs, milestones with [the pair's timer](rolled-back-disks.md), and the override in favour of [seeds](seeds.md).

## The problem

[Rejoining](coming-back.md) rests on one argument: whatever a seat helped to save is also on one of the other two disks. In 0.4
that failed in nine ways, bugs 1 to 4, 6, 7, 9, 10 and 60. Our last two cures had each caused one of them, so we designed these together.
Each came from an answer that said less than its seat had done, or from a group that no longer existed.

A and C stay, and B's seat goes to N. A disk is *empty* until it has first caught up.

| the answer came from | rule | in `crates/replica/src` |
|---|---|---|
| a process whose id another had taken meanwhile | a start claims a *life* | `lineage.rs` |
| a successor, which had not yet seen what B saved | it answers with a *floor* | `replica/succession.rs` |
| B's disk, long after N had taken over | a seat is *taken up* once | the same |
| a former member that was emptied | an empty disk needs its seat *confirmed* | `replica/greetings.rs` |
| a group of old disks that had gone on | each start without a leader begins an *era* | `lineage.rs` |
| two old disks, of which others know better | servers outside the group witness *milestones* | `replica/milestones.rs` |
| a group that would have a sounder disk deleted | a former holder must be *released* | `replica/farewells.rs` |

## Lives

Once its answers suffice, a replica claims a number above all that its seat has had, and asks again. Only answers that show its own number count.
So both peers, or the one partner beside an exclusion, have saved the claim before it joins, and no earlier process can save anything that those answers lack.
It saves its claim first. Lives travel with every welcome and every exclusion record. A process that sees a later life of its own seat rejoins, as the old disk that it is.
A rebuilt coordinator's lives begin at its seats' generation, far above those on the old one's disks.
No life is claimed in a history that, by the map, an override has left behind. An override's [exclusion records](bugs/142-trusted-disk-adopts-an-exclusion.md) outrank that history's.

That needs it to see a welcome. In 0.4 a peer's *hello* also gave it a token. Now votes, entries and pings are sent and taken only over a token that came in a welcome.

| option | why not |
|---|---|
| Peers ban the earlier process | They forget at a restart, and a late hello would ban the living one. |
| The hello carries the claim, which saves a round | A late hello of a dead process could then unseat the living one. A claim needs a token. |
| Count lives in the exclusion record, which every release passes on | A later count there ends an exclusion without both partners' consent. |

## Floors

N's answer stands for its seat, so it must cover what B helped to save. N gives none until it knows such a position, saves it, and names it in its answers.
Any of these gives one, and it takes the lowest:

- B's log, which is final once B has left. B opens its replica again after a restart. If B has no disk, that is the group's one bad disk, and the floor is zero. N greets B, so that an emptied B is invited and can say so.
- The log of a leader that holds its lease, or the longer log of two peers that have both joined. Neither can be old.
- Zero, if both peers have answered and B was excluded. That is the usual case of a dead server, so a power cut during its successor's copy needs nothing from it.

N's claim also marks the seat as taken up, on two of the three disks of A, B and C. Beside an excluded C that takes B's answer. A later disk of N hears
of the mark, and is then an ordinary empty disk, for which B's doesn't stand in.

With C dead, N [may join on the word of A and B](seats.md#a-seat-of-the-coordinator-moves) if it is its seat's first incarnation. A peer's word for that now counts only
if B still counted that peer when it left. 0.4 looked at the present records, which a readmission had reset (bug 7) and a half-done exclusion had spoilt (bug 60).

B's disk stands in only if it is of the seat's latest life. A machine that a stand-in had superseded is an old disk, however sound it believes itself (bug 115).
N's own claim hides B's life, so N notes what B and its peers showed before.

## Confirmation

An emptied former member takes the map of whoever invites it. If that is a restored backup, the two are the old group. So an empty disk neither answers nor joins
until one of these has happened *since it met its peers' present processes*:

- A peer answers that it leads, under a lease. That is the usual case, and needs nobody else.
- The coordinator's leader says that its map is the latest.
- In the coordinator's own group, which has nobody above it: it has asked every other server of the map, and one at least has answered, with no later map
  (`crates/node/src/witnesses.rs`). In format 7 an answer repeats its question's number. It also asks the hosts that it has heard, since their maps may list servers that its own lacks. If none lists any, that is enough.

And a server that no member has answered invites nobody. 0.4 made [an exception](one-death.md) for three machines, of which one is dead, one restarts and one is empty.
The one that restarts can't tell that from being a backup beside an emptied former member: its disk and all that it hears are the same. So it now waits for the override.
A host whose two peers are both empty asks the map's other servers instead, as an empty host does (bug 106).

## Eras

Old disks can only go on by a start without a leader, so each such start draws a random name. Replicas tell each other of them, and remember the last 32, which is ten starts of the whole group. An older one is taken on trust, unless it began
with a *pair's start*: two restarted replicas went on without the excluded third. The latest of those is remembered for each seat, however old. A disk has *forked* if it took
entries in an era that a peer doesn't know, and that peer is provably further: it knows of a later seat that was taken up, or of a readmission that this disk has missed.

A forked replica stops for good, and keeps its disk. It answers as an empty one, so two sound peers go on, and one waits for the override. A cell's disk that never had a command is emptied instead, and so is one that [may be of an abandoned start](bugs/163-a-new-cell-begins-twice.md), unless it can copy a later table. A sound replica takes nothing from
a peer that may have forked until that one has compared pasts itself. And no server takes a map whose coordinator is of an earlier generation than its own map's.

Two survivors that have *both* restarted first wait 6 s for the excluded third, and 3 s more in which [it may ignore their addresses](bugs/140-third-ignores-two-old-disks.md). Their disks may both be old, and it may only be cut off.

## Milestones

Once a seat has been excluded, the leader tells eight servers outside its group how often each seat was readmitted. While an exclusion holds, it also tells them each second
what it has applied. They save that. A pair asks every server of the map during its wait. If one knows more than both disks, the pair waits for the third, or for the override.
A pair that has gone on stops when a witness tells it of a readmission that it has missed. An override asks too, and is numbered above the last that a witness knows. A cell's [lapses](bugs/145-held-override-is-offered-late.md) if a witness's milestone rises while it waits.

| option | why not |
|---|---|
| Record it in the coordinator's log | The coordinator's own pair needs a witness too, and a cell's would need the coordinator to have a leader. |
| A readmission counts only once a witness has it | The writes just *before* it are as exposed. Closing that would take a witness for each write. |
| The pair waits until a witness answers | We promise that both may restart, and a map lists servers that are gone for good. |

## Releases

A former holder deletes its disk when the coordinator says so *and* all three present holders have released it. It tells them its seat's readmissions, and the era in which it last took entries.

A successor records a *departure* if its former holder has been excluded since a pair's start. Should that server then show a later readmission, the pair was old: all three holders stop, and the disk stays.
Until a successor has come, the pair compares that with its own record. If its era is merely unknown, the disk stays, the status says so, and the group goes on. Below format 7 nobody is released.
A successor of 0.4 or 0.3 records no departure. So the group notes the generation of seats in which lives began. A disk that was ever readmitted, and left before then, is never released: a departure on record may be from a later disk of such a successor.
It stays, and if its server gets a seat there again, that waits rather than overwrite it.
A removed cell has no holders to ask. Its disk stays if it was ever readmitted, unless its server saw the drain end.

The operator [chooses a history](../docs/recovery.md): by the override on a stopped holder, with its own disk or with the kept one.

## During an upgrade

Below format 7 no message carries lives or eras. Floors, confirmation and [contested seats](former-holders.md) need none, and hold. Earlier releases ignore what is saved for them.
Milestones go to each witness that has just answered a greeting as a server of 0.5. The rest is in `replica/upgrade_guards.rs` and `replica/untold_eras.rs`.

- A seat moves only if its holder is silent, and the other two and the successor run 0.5. Refusing that too would let one death hold the upgrade back for ever.
  A coordinator whose leader is still of an earlier release doesn't know this rule.
- A stand-in at another address is heard after 3 s. So a replica that has heard neither peer for 2.4 s goes on only if a peer still has the same token for it, and otherwise rejoins.
  One that greets again after another has is told so by a mark in its token, which a peer forgets when it restarts.
- Before it joins, a replica has each peer echo a random number, over the token that came with that peer's answer. So of two machines with one id, one came wholly after the other.
  A refused pull is the echo, which every release gives.
- A replica takes a peer's new token only once the other peer has shown the same as before. If both have changed, or that peer has the override, it rejoins. That needs no mark.
  A readmitted peer's token counts as new, since the partner may have greeted a stand-in while it was in every quorum. So does a successor's.
  While the third is excluded, a replica that takes a new token must have its partner's log by the readmission. While it is being excluded or readmitted, the replica rejoins.
- These guards outlast the upgrade, until a peer has shown the same token in format 7. The process then takes the lowest life, which can supersede no stand-in.
- An old program sees no mark. So its welcome is ignored if its token had come before another of that seat.
- An old leader makes no check for a quorum read. So beside an old program a witness first has a peer echo a number, over the token that a stand-in would have voided.
- A token's mark also shows that its replica has joined, so only a restarted pair waits. A partner of an earlier release shows nothing, and counts as restarted.
- A start without a leader begins an era, even a cell's very first. Its name is made of the incarnations that take part, so they agree on it without a message. Successors in format 7 can then tell a revived backup from before the upgrade.
  A replica that gives an echo before it has joined begins one too, since its peers may go on without it.
- That era ends when a successor is heard. A disk that took entries in it, and finds that it has missed two changes of seats, has forked.
  Changes of one seat that it hears of in turn count as one, since a successor may die unheard.
  A successor that is still asking when the upgrade ends asks again, or its claim would lack that era.
- A replica that joins on its partner's word saves that, until the exclusion ends, unless the partner's token shows that its own disk can't be old. It has forked if the exclusion turns out to have ended before.
  In format 7 it is a mere backup if its peers know its era.
- A successor knows that it is new because it saw the map change, also under a coordinator of 0.3. It saves that before the map. B's disk stands in only for its first incarnation, and only beside both peers.

**Left open** are the parts of bugs [3](bugs/03-backup-and-two-former-members.md), [4](bugs/04-paused-server-and-its-stand-in.md), [9](bugs/09-two-old-disks.md) and [99](bugs/99-superseded-witness.md) in which an old program is the one that would have to stop.
Two old disks that both run 0.4 or 0.3 are a quorum by themselves, and need no message of ours to go on. The same holds for a superseded machine and its peer.

### Beside two old programs

Two backups that run 0.4 or 0.3 go on at once. The proof is their record that C is excluded, which C knows to have ended. They destroy it if they see C's record, or hear C and readmit it.
So while either peer runs such a program, C sends each only hellos, and welcomes without that record, until that peer has shown its own (`replica/old_programs.rs`).
An upgraded one would pass the record on.
One that shows the old record is *suspect*, and C takes nothing from it. C saves that, so it outlasts the peer's upgrade.

One suspect learns better from its partner, and is then heard. If that partner is excluded, it is enough that the suspect neither leads nor has a later log, once the partner has had 9 s to turn up as a second suspect.
Two suspects never learn. C tells them that both are being excluded, which every release obeys, and which only C's consent can end. So they stop, and all three disks stay as they are.
If C hears only one, which is still suspect after 1.2 s, it says so of that one alone. A wrong suspicion ends with the next welcome. C gives a suspect no echo, so an upgraded one [waits while C answers with a later log](bugs/165-a-stopped-old-pair-stays-joined.md), and leaves once it is stopped.

| option | why not |
|---|---|
| C refuses a log that lacks what it has applied | Both histories may use the same terms and indexes. And after a restart C knows only its last checkpoint to be committed. |
| C stops for good at the first old record | One backup shows the same, and so does a late welcome. |

## What no running server can know

In each case two histories give every server that is up the same disk and the same messages. In one we promise to serve.

**Bug 3.** The coordinator's hosts are A, B and C, and its map lists no other server.

1. The power fails, and C's disk with it.
2. A is backed up, and B dies. Two servers are added, and take B's seat and C's. C is emptied. They save a write, and stop. A is restored, and A, B and C start.

Waiting in both would make one lost disk in a power cut an outage of every cluster of three. Nor would it close the class: with a backup in C's folder too, it is a plain power cut.
The same holds if the map lists others, and only one with an old map is up. A cell is exposed only through a coordinator that was so revived.

**Bug 9.** A's and B's disks say that C is excluded, and C is silent. No witness that was told of more is up, as in a cluster of three.

1. C is dead, and A and B have restarted.
2. C came back, all three saved a write, C went away, and A and B were restored.

In both, the old group serves old values until a sound disk returns, and then stops. What it confirmed meanwhile stays on its disks, and the operator chooses a history.

**Bug 9, after an upgrade.** A and B start on 0.5 beside C, with disks that an old program wrote, and logs that end before C's.

1. They are backups, and we promise that they catch up.
2. They are backups that have served since, in terms and at indexes that C's history has too. C has trimmed those entries.

C keeps its log in both. In the second, what the pair confirmed is lost, or stays in their tables only.

**Bugs 3, 4 and 99, with old programs.** These arguments cover only a quorum, or a leader and its witness, of which no server has code of ours that could act.

- *4.* The superseded machine and one peer both run an old program, and are cut off from the rest. They get the same messages as when the third is dead, and they go on then.
  To stop that peer beforehand, an upgraded server would have to tell it something as the stand-in joins. But it takes any later hello of that id, and readmits by itself. Only keeping the stand-in out would do, and an emptied server sends the same.
  An upgraded peer refuses such a machine by its token, but only if it has had both machines' welcomes since it last began to rejoin.
  Otherwise it gets the same messages as when that server has merely restarted, since an old third says nothing of whom it has greeted. A restarted server must count again.
- *99.* The leader and its witness both run an old program, and make no check. An old router asks only those two.
- *3.* The backup runs an old program, so it saved no era. Once it is upgraded, its disk and that of a backup which never served differ only as in the case above.

**Bug 60's wait.** B's seat has moved, B is dead and hasn't heard, and C is excluded, or being excluded or readmitted. B's disk may say that C is excluded: B may have
finished the exclusion as leader, or not saved the readmission. If A, C and N went on, and A were restored, A and B would be a group by their disks, with one old disk. So they wait for B.

## What it costs

A start takes one more round trip, and one more sync at each peer. The new waits are in [the promises](../docs/promises.md#one-server-is-dead-and-another-restarts).
Each is in the server's log and in `huddle status`, and the override ends it. Format 7 adds a welcome, two linked messages, a farewell and its release, milestones, and questions for a map's version and for the status.

## How it is checked

    cargo test -p huddle-replica --test group -- stand_ins:: successors:: forks:: upgrades:: untold_eras::
    cargo test -p huddle-node --test cluster -- successors:: revivals::
    HUDDLE_SEEDS=0..5000 cargo test -p huddle-replica --test group beside_stand_ins
    cargo run --profile checked -p huddle-fault-sim -- --wide --seeds 4000

The wide simulation broke our first draft in five ways, among them a leader that sent a woken process what its stand-in had acknowledged, and a confirmation
from before the peer was restored. A review then broke it in seven more, six of them during an upgrade. In the seventh, an era that nobody had used displaced the one that
two sound disks had written in, and both stopped. So eras are merged as a set.
