# Coming back with a disk that may be old

## The problem

Raft assumes that a disk never forgets. A server restored from a backup, or started on an empty
folder, has forgotten entries that it acknowledged and votes that it gave. With the follower that
lagged, it makes a majority that has never heard of a saved write. It can't tell any of this from
its own disk. The planted bug `VoteFromOldDisk` shows the loss within a few dozen seeds.

## What a replica does

After *every* start it is in no quorum until it has done this (`crates/replica/src/catch_up/rejoin.rs`):

1. It sends a fresh nonce to both peers. Each *fences* its former lives: the peer draws a new token
   that later messages must carry, and a leader forgets what that seat had acknowledged.
2. Each answers with its term and the end of its log, even while it is coming back itself.
3. It pulls entries, or a snapshot in pages, until its synced log is as up to date as both answers.
4. It takes the highest term as voted in, and joins. It acknowledges at once, but withholds its
   vote for one lease, because it may have promised that and forgotten.

Whatever the seat acknowledged to any effect is on one of the other two disks, so step 3 restores
it. Whoever it voted for was in that term, so step 4 covers that.

## Fixed seats, not a learner with a new id

The first design had a server that forgot something rejoin as a learner under a new Raft id, as
etcd and TiKV do. We didn't build it, so this comparison is by argument, not by measurement.

- Adding and promoting a learner takes a leader and a quorum. After a power cut all three servers
  are suspects and there is neither. That case needs a way to catch up without a leader anyway,
  and once that exists, it covers the other cases too.
- A server can't know *whether* it has forgotten, so the choice between the two paths would itself
  need both peers' answers.
- The configuration lives in the log, which is the thing that may be old.

So Raft's ids are the three seats, for ever. A spare takes a seat exactly as a wiped server comes
back, and the rare path is the one that every start runs. The price is that the fencing and the
pulling are ours to get right, and the cost below.

Since 0.5 it also [claims a life](rejoining.md) between steps 2 and 3. The figures below are from before that.

## What it costs

In simulated time, with 1 ms links and 2 ms syncs:

| event | until |
|---|---|
| one server restarts with its own disk | it has joined: 5 ms |
| all three lose power | a leader serves: 678 ms |
| one server is down, and a second restarts | **the cell serves nothing until the first is back**, and 668 ms more |

    cargo test -p huddle-replica --test group waiting_for_both_peers -- --nocapture

Plain Raft would serve in the third case, and would lose writes if the restarted disk was old. Since
0.3 that case arises only for a restart in the first seconds after a death: see [exclusion](exclusion.md) and [seats](seats.md).

The operator's override (`Config::trust_own_disk`) ends it at once: after two leases, one peer's
answer is enough. It also lets one good disk refill two empty ones. If the disk was in fact old,
writes are lost. The missing server must then return with an empty disk.

## Holes in the first sketch

- A late hello from a dead life makes a peer draw a token that nobody holds. A message with the
  wrong token is now answered with `StaleToken`, and the link mends itself.
- A server that misses a generation of seats may have lost its seat and got it back. It now comes
  back afresh, without restarting.
- A replaced server may still run, with a read lease. Its successor's acknowledgements must not
  stand in for it, so the leader honours the fenced life's lease to its end.
- A replaced server that doesn't know it could witness a stale leader's quorum read. Such reads
  compare the seats' generation as well as the term (`quorum_stamp`).
- The wait of one lease must start at the last answer, not at the start of the process: a former
  holder can make promises until it is fenced.

## How it is checked

A seeded test runs one group through crashes, pauses, one-way cuts, lost and late messages, drift,
slow disks, wiped and old disks (log and table apart, too) and replaced seats. It checks every
simulated millisecond. `cargo test` runs 400 seeds, and 20,000 pass:

    HUDDLE_SEEDS=0..20000 cargo test -p huddle-replica --test group no_write_is_lost

We also took ten rules out of the code by hand, one at a time. Five of them broke no scripted test,
so we wrote or sharpened scripts for four. The fifth is "takes the highest term as voted in". The
fence, the pull and the wait seem to cover it between them; it stays as slack.

## What it doesn't cover

Two disks of one group that are old at the same time. **A replaced server's old disk counts as
one** (a sound one [no longer does](former-holders.md)), **until that server hears that it was replaced.** We had guessed that replacing a server ends
its part, and the seeded test proved us wrong: see "Replaced servers revived their old group" in
`bugs.md`. Any replica that a former holder reaches now tells it. What remains takes two replaced
servers of one cell, both running, both cut off from all who know, one with a bad disk, and then a
bad disk and an old map on the third. Those three can't tell themselves from a real group. Only
asking the coordinator at every start would close that, and no cell could then restart without it.

A snapshot is pulled one page at a time, and starts again if its source restarts, stays silent for
about 5 s, or would have to keep more than 32 times its usual log.
