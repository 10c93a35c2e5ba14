# An independent audit

This audit was written from the documents and the built program alone, without reading the source.
It shares no code with `huddle audit`. Its clients record what they send and get back while the
cluster is broken under load, and its own checker judges the record.

    scripts/independent_audit/run.py target/release/huddle    # 18 scenarios, about 45 minutes
    scripts/independent_audit/test_checks.py                  # the checks, on known-bad histories

On other machines, run `load.py --gateways A,B,C --record DIR` against a new cluster, break it by
any means, and then run `check.py DIR`. `costs.py` shows what each fault cost.

[The release](#the-release) was audited again. In the first audit, **no promise was found broken.** See [other findings](#other-findings) and
[what wasn't covered](#not-covered).

## What was run

Clients read overlapping, drifting sets with shared keys, and write unique values with `SET` (plain,
`NX`, `XX`, `IFEQ`), `MSET` and `DEL`, several to a key. Items move by themselves and by force. Every
command picks one of three gateways: two keep copies, and one makes quorum reads. At the end every
key is read back through each.

| where | commit | seed | faults | reads | writes | items moved |
|---|---|---|---|---|---|---|
| 15 virtual machines | `61f0ea4` | 1 | 29 | 1,035,775 | 476,929 | 79,794 |
| one machine, the first 5 scenarios to be written | `61f0ea4` | 1 | 154 | 658,541 | 273,500 | 56,371 |
| one machine, all but `tight`, some for 300 s | `389b7e7` | 2 | 361 | 1,486,682 | 596,122 | 163,960 |
| one machine, all 11 | `9eb1050` | 2 | 289 | 1,214,480 | 496,640 | 117,355 |

**Separate machines:** 12 servers and 2 spares, with a core each, and a machine for the clients and
gateways. Power cuts that drop unsynced writes hit a follower, two leaders, three whole cells, and
all servers seven times (once during recovery, once on slowed disks). There were eight partitions
(three one-way), slow disks, a full disk, a cell of full disks, a lossy network, jumps in the time of
day, and a machine lost for good. The record was checked where it was made, and not kept.

**One machine,** with data in memory and a load average of 35 to 390 from other work: the 19 faults
in `faults.py` (kills, pauses, and empty, old, truncated or corrupt disks, on servers, coordinator
hosts and gateways), also with full cells, a budget of 300, growth, and values of 1 MiB.

**The checks can fail.** The checker rejects 15 known-bad histories, and agrees with a brute-force
search on 3,000 random ones. With `fsync` stubbed out, one power cut broke 1,592 of 2,435 keys.

## The promises

| promise | evidence | verdict |
|---|---|---|
| 1. Acknowledged writes survive crashes, moves and power cuts | linearizability, and reading all back | kept |
| 1. A lone server, or a full disk, acknowledges nothing | `two_down`; servers with full disks stopped, and nothing was lost | kept |
| 2. Reads return the latest value, from leader, follower or copy | linearizability; every byte compared | kept |
| 2. Every key is returned or named; "absent" is true | each reply's form; `MISSING` and nil count as reads | kept |
| `UNAVAILABLE` and `FULL` change nothing; `UNKNOWN` applies at most once; an `MSET`'s unnamed keys are written | part of linearizability | kept |
| 3. One owner | at rest, gateways agree and each cell counts exactly its own; mid-move, only through linearizability | kept, as far as it shows |
| 4. Capacity | reported bytes, sampled, peaked at 99.8%; also summed from the values at the end | kept |
| 4. Budget | at most 246 observed changes of owner a minute, of 300: a lower bound | kept |
| 5. Fan-out is what an observer counts | 44,957 queries, 17 of them failed, against a packet capture: no difference | kept |
| 6. Faults cost time, never a right answer; a server with a bad disk returns by itself | all of the above; every process ready again | kept |
| Damage found while running restarts the server | `live_damage`: 54 faults, no process died; 10 of one run's 27 restarted themselves | kept |
| Two or three empty disks make a cell wait | `empty_disks` | kept |
| The override serves again | `two_down` | kept |
| One server down: served within 2 s | `one_down`: at worst 0.83 s | kept |
| Two down: exactly their keys fail, within 3 s | `two_down`: 2.95 s; `61f0ea4` took up to 3.011 s | kept |
| Coordinator down: reads and writes go on | killing its three hosts failed no read | kept |
| A dead gateway's copies hold writes for up to 0.6 s | at worst 0.46 s, in one run's four kills | kept |
| A rolling restart fails no request | `rolling`, 48 restarts | kept |
| A spare takes a lost seat | the lost machine; `replacement`, with the old server returning | kept |
| Adding and draining cells finishes | `growth`, 41 of each, under faults | kept |

## Other findings

- **A gateway restarted during growth may keep no copies.** On `9eb1050` one kept none for over 35 s
  while its twin did. `--only growth --seed 2` ended with 0 copy hits, and with 19 on `389b7e7`;
  `61f0ea4` had 111,591, on seed 1. It costs fan-out only, but those two runs hardly tested copies.
- A write already sent to a leader that falls silent waits its whole 3 s for `UNKNOWN`, although the
  cell serves again within a second. A client with one connection is stalled that long.
- If *every* disk is emptied, the servers found a new cluster under the old name, and running
  gateways then report the old keys as absent. That is outside the stated assumptions.

## Runs that gave no verdict

They aren't counted above.

- The first version of the owner check compared a cell's item count with its live keys, and was off
  by up to 8 when the budget was spent. Each excess was less than that cell's deleted keys, so
  tombstones probably count. The check now re-creates every deleted key, and demands equality.
- In that same first round, two frozen servers got a SIGHUP as the shell that had launched the audit
  ended. The round was repeated, detached from the shell, with the same seed.
- On `389b7e7`, `tight` lost a restarting server's port to another cluster. Its record was
  linearizable up to there, but that cell stayed down, so nothing was read back. It passed on `9eb1050`, with the same seed.

## Not covered

Power cuts and partitions after `61f0ea4`. Clocks that run at different rates, or stop. TLS and
passwords. Pipelines, the client library, and the gateway's limits. Changing the budget, or lowering
the capacity. More than four cells, or saturating load: it was 1,000 to 3,000 commands a second.
The fan-out of queries served from copies wasn't aimed at. Two owners at one instant, or an excess
of capacity between two samples, can't be seen from outside unless an answer goes wrong.

# The release

A second auditor, who also read no source, checked the release, `4167404`, and added the seven
scenarios of `harder.py`. This part supersedes the list above.

**On `4167404`, no promise was found broken,** as they are now worded. Two were on earlier commits:
one was fixed, and one narrowed. See [what was broken](#what-was-broken).

| where | commit | seed | faults | reads | writes | items moved |
|---|---|---|---|---|---|---|
| one machine, all 18 scenarios at once | `df83bd0` | 4 | 452 | 1,854,079 | 764,919 | 172,890 |
| 15 virtual machines | `df83bd0` | 3 | 13 | 325,606 | 157,984 | 23,590 |
| one machine, all 18 scenarios at once | `4167404` | 4 | 439 | 1,658,121 | 662,539 | 157,912 |
| 15 virtual machines | `4167404` | 3 | 13 | 257,484 | 126,548 | 19,528 |

The separate machines had eight power cuts that drop unsynced writes (three single servers, two whole
cells, and all servers three times) and five partitions (one of them one-way). Follower reads, copies,
moves and pipelines were on. On one machine, data was in memory.

## What was broken

- **Damage could kill a running server.** On `df83bd0`, one of `live_damage`'s 27 faults made a server
  die without a word, where it should restart by itself. Repeating that fault 132 times killed one
  more, with SIGSEGV. No answer was wrong. `4167404` restarts on a memory fault.
  In 552 more such faults, it did so 4 times, and no server died.
- **Promise 4 was narrowed, not fixed.** On `df95fa0` (`steering`, seed 3), a server that was replaying
  its log held 282,099 bytes, after the capacity had been lowered from 311,974 to 277,214. The
  promises now say that a lower capacity binds a server once it has caught up. The check was loosened
  to match: a server that isn't ready is held to the capacity that its peers had at its place in the log.
  Both were later undone: [the system was fixed](lowering-limits.md), and the promise and the check
  are again as first written.

## Verdicts on `4167404`

| promise | evidence | verdict |
|---|---|---|
| 1. Acknowledged writes survive crashes, moves and power cuts | linearizability, and reading all back | kept |
| 2. Reads return the latest value; every key is returned or named | the same; 309,614 copy hits in the runs that count them | kept |
| 3. One owner | a census at rest; mid-move, only through linearizability | kept, as far as it shows |
| 4. Capacity | peaked at 99.9%, while it was set anew 33 times | kept, as narrowed |
| 4. Budget | at most 261 observed changes of owner a minute, of 300 | kept |
| 5. Fan-out | 17,546 queries against a capture, with and without copies: no difference | kept |
| 6. Faults cost time, never a right answer | all of the above, also with TLS and a password, and with saturated servers | kept |
| One server down: served within 2 s; two down: failing within 3 s | at worst 0.92 s; 2.95 s | kept |
| A pipeline is ordered by key | 270,029 pipelined commands, under faults | kept |
| Adding and draining cells finishes | 19 of each, under faults, some with copies in use | kept |
| Strangers are kept out; no password in a log; limits on keys, values and commands | `secured`, `limits` | kept |
| Live damage, empty disks, the override, spares, rolling restarts | their scenarios | kept |

## Other findings

- **A restarted gateway may get no copies** while its twin keeps some. It isn't that everything gathers
  on one cell: the largest held about half. With three cells, the shared keys' rents stay near zero,
  probably because their owner's own queries vote against, so no copy is advised. It cost 0.1 to 0.2
  servers a query. A read limit didn't help; with four cells, copies came back within 14 s.
- `HUDDLE.MOVE` may take 15 s to fail when its cell is down, and holds up the replies behind it in a
  pipeline. Its error then begins with `UNAVAILABLE`, although it says that the move may have happened.
- The change to the first audit's owner check is sound: deleted keys that are away from home do count.

## Still not covered

Clocks that run at different rates, or stop. Full and slow disks, and a lossy network, since `61f0ea4`.
TLS between separate machines, changing certificates, and the operator's own password. Changing the
budget. The gateway's limits on clients and buffers. RESP3. More than six cells. The client library
was judged only by `huddle bench`'s own check. Two owners at one instant, or an excess of capacity
between two samples, still can't be seen from outside unless an answer goes wrong.
