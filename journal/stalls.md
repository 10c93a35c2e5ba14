# No fault of one server stops its cell for 2 s

## The problem

0.2 promised this, and had measured it only for kills. `scripts/stalls.py` now measures every fault on
real processes: firewall rules for the cuts, and a preloaded library for hung and full disks. A stall is
the longest time between two successes of a client that waits for each reply.

    sudo scripts/stalls.py --runs 3 --at-once 21

[The promises](../docs/promises.md#what-a-failure-costs) have all the figures. These writes stalled too long:

| fault | 0.2 (`2435b44`), one run | now, worst of three |
|---|---|---|
| the leader is paused, or cut off from everybody | 2.95 s | 1.02 s |
| the leader is cut off from the other servers | 2.96 s | 1.23 s |
| the leader is cut off from the gateways | as long as it lasted | 1.19 s |
| the leader's syncs hang | 2.95 s | 0.01 s |
| the same under 40 MiB/s of writes | 3.02 s; 11 MiB/s passed | 1.15 s; 37 MiB/s |
| a follower's syncs hang under 40 MiB/s | 4.22 s; 11 MiB/s | 0.50 s; 39 MiB/s |
| a restart [beside a dead server](exclusion.md) | as long as it lasted | 0.13 s; 0.76 s if both crash |

## A write waited for a leader that had long been replaced

The cell had a new leader after 0.7 s, but a client's one write in flight waited out its 3 s. It can't be
sent again, since it may have been applied. It now ends as `UNKNOWN` once it is 1 s old and another server
leads. After half a second of silence, later writes wait in the router instead of following it.

## A leader that only routers can't reach

Raft sees nothing wrong. We had two options, and built only the second.

- **Followers forward writes.** It copes with any pattern of cuts, and changes no leader. But reads that
  need the leader would have to be forwarded too, which hides a server from the count of fan-out, and the
  feed and the leases on copies would stay cut off.
- **The leader hands over.** A router that has had no answer for 0.5 s tells any replica, on the peer port.
  The leader lets its leases run out, and names the follower that brought the complaint.

A handover loses the leader's ledger, and the router may merely be short of CPU. So a leader that still gets
requests wants 2 s of silence, and hands over at most every 30 s; one that gets none, every 3 s. It ignores
complaints while its own entries are slow. With *one* gateway of several cut off, that gateway's writes
thus stall for about 3 s. Two gateways that reach no server in common take turns.

## A hung follower slowed the healthy two

We first suspected its read lease, which explains only 0.5 s. The follower fell behind the leader's log and
asked for a snapshot. Its table never had room for the second page, so the leader slowed all writes to a
trickle for the sake of that rebuild, for 30 s, and large writes used up the trickle. Now a replica with an
unsynced write asks for no snapshot, a rebuild without progress for 1 s slows nothing, and small commands
have a trickle of their own.

## A hung leader waited for its own disk

It applied an entry only once its own disk had it, because the Raft library asserts that. Two followers'
disks are enough, so it now applies the entry, and tells the library later. It may run a log's size
(16 MiB; 64 since 0.4) ahead of its disk, and still hands over after 1 s. That bound is the 1.15 s under bulk writes.
A leader whose *table* has had no room for 1 s, while both followers have, hands over too; it took 10 s.

## What is left

- A server whose syncs hang still answers pings, so it is never excluded, and it can't answer a peer
  that restarts. That second fault stops the cell until the disk recovers or the server is stopped
  and returns with a working one. Stop a hung server *before* restarting another.
- A complaint reaches the cell only if the router can open a connection to some replica's peer port.

## The figures of 0.5

These are the longest times, in seconds, between two successes of a client that waits for each reply: the worst of three runs on real
processes, on one machine. At most one request failed in any run, and no answer was wrong.

| the server | if it leads: reads | writes | if it follows: reads | writes |
|---|---|---|---|---|
| is stopped with `SIGTERM`, and started | 0.02 | 0.04 | 0.02 | 0.04 |
| is killed | 0.67 | 0.73 | 0.02 | 0.04 |
| is paused | 0.70 | 1.05 | 0.13 | 0.02 |
| is cut off from the other servers | 0.66 | 1.05 | 0.14 | 0.02 |
| is cut off from the gateways | 0.13 | 1.14 | 0.13 | 0.04 |
| is cut off from both | 0.67 | 1.04 | 0.17 | 0.02 |
| has syncs that hang | 0.06 | 0.03 | 0.02 | 0.04 |
| has syncs that hang, under 40 MiB/s of writes | 0.08 | 0.13 | 0.06 | 0.20 |
| has a full disk | 0.75 | 0.75 | 0.02 | 0.02 |
| is stopped and started, while another has been dead for 10 s | 0.16 | 0.15 | 0.16 | 0.13 |

    sudo scripts/stalls.py --runs 3 --at-once 21

A follower's failure could stop writes for up to 0.6 s if they came at about 2 MB a second or more.
In the last row the cell is down for as long as the restart takes, and these servers held little.
