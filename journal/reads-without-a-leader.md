# Reads without a leader

## The problem

No lease may outlive its leader's, and no leader is elected while one lives. So when a leader dies, its followers' leases end before the
election begins, and new ones come two pings after it. A cell's reads stopped for up to 0.76 s, although two servers had the data. At 70%
of the peak, that is also a backlog which must then be shed.

## Options

- **Shorter leases.** The gap would have to shrink fivefold, and a busy machine that pauses for 100 ms would then cause elections.
- **Followers lease to each other.** No message for each read. But such a lease must hold back the next leader's writes, so it is a third
  kind of promise, which every start, exclusion and move of a seat would have to honour.
- **The router reads both followers,** and compares. That is a quorum read, which doubles fan-out, and 0.3's routers can't do it.
- **A follower asks the other where its log ends.** One round trip between servers, shared by all the reads that wait. It uses no clock,
  promises nothing and saves nothing. We built only this (`replica/src/read_checks.rs`).

## Why it is safe

A replica without a lease sends a *check* after a read has arrived. It passes once the replica's own log is as up to date as a peer's answer.

1. An entry that had been applied anywhere by then was committed, so one of these two had it.
2. If the peer had it, any log as up to date has it. That is Raft's election restriction.
3. So the replica holds every such entry, applied or pending. A read lease guarantees no more, and from here the read takes the same path.

The first step needs both to have all that their seats ever acknowledged, and so does a vote. Checks therefore pass through the same gates:

| case | why no stale read follows |
|---|---|
| either has an old or empty disk | it neither asks nor answers until it has rejoined |
| an old disk has rejoined through a replaced server, [outside the promises](former-holders.md#what-is-left) | it neither asks nor answers until it has also known a leader, so checks make that case no worse |
| an answer is late, or from an earlier incarnation | it names its check, and carries a fencing token |
| an answer is *to* an earlier incarnation | each process numbers its checks from a random start. We first trusted the token here, [wrongly](bugs.md#an-answer-from-before-a-restart-vouched-for-a-stale-read), and no seed showed it |
| the other two have excluded the asker | the peer is one of them, and ignores it |
| they have excluded the peer | the asker is one of them, and ignores the answer |
| the asker was replaced, and doesn't know | its successor joined only after the peer had fenced the asker, or while the asker itself had excluded that peer |
| the old leader is only cut off, and still has its lease | it can commit nothing that both lack. The table has only what a leader applied, so nothing shows before copies are revoked |
| an entry reached the asker, which never acknowledged it | the other two may have committed it, so a check that passes marks *all* its entries as pending |
| an item is being moved | a Release is pending like a write. Any other step only turns a redirect into a better answer, as under a lease |

## What it doesn't cover

**A key with a write in flight when the leader dies** can't be read until the election has ended. The followers can't tell a dead leader
from one that is cut off, and that one may be serving either value until its lease ends. A query with such a key takes about 0.7 s.
So do those behind it on its connection, and some may be refused. At 80 to 150 writes a second in a cell, on a busy machine, that was
13 of 40 pauses of a leader (`scripts/writes.py pauses`).

We see no cheap cure. The followers could apply an entry that both have synced, if the leader never served the old value of a pending key. But then
a dead *follower* would stop the reads of every key that is written during its lease.

The follower with the shorter log can't read, and its router goes to the other. A replica that is cut off delays its first reads by 50 ms,
and then refuses at once.

## Figures

    sudo taskset -c 0-5 scripts/overload.py faults [--workload bazaar]

The longest read in ms, with the [riding news](cheap-entries.md#what-lost) that we later took out, at 70% of a gateway's capacity, in three runs on a quiet machine. No read failed. 0.3 collapses in this test, and didn't finish it.

| the busiest leader is | `tallow` | `bazaar` |
|---|---|---|
| killed | 103, 103, 131 | 77, 92, 82 |
| cut off for 2 s | 98, 103, 147 | 77, 87, 82 |
| paused for 2 s | **313**, 98, 98 | 73, **708**, 82 |

The aim was 250 ms, and two of 18 miss it. The 708 is as long as an election, so we take it for a key in flight. The 313 is from a run
whose p99 was 240 ms before any fault.

## How it is checked

    cargo test -p huddle-replica --test group read_checks
    HUDDLE_SEEDS=0..6000 cargo test -p huddle-replica --test group no_read_without_a_lease
    cargo run --profile checked -p huddle-fault-sim -- --seeds 600 --plant VouchForShorterLog    # 119 seeds fail

The second looks at every check that passes, under crashes, cuts, old disks, exclusions and moves of seats. Without the bug, 2,000 seeds of the
simulation pass 267,000 checks. `huddle_server_reads_vouched_total` counts such reads.
