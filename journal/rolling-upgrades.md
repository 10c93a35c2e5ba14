# Rolling upgrades, with a way back

**The problem.** From 0.6 on, [every upgrade stopped the cluster](no-mixed-releases.md), and only a backup led back. Nobody runs 400 servers that way.
Our [first rolling upgrades](upgrading.md) had lost data, for two reasons. A new program followed new rules for rejoining beside old programs that didn't,
and the format rose by itself, at an instant that nobody had chosen.

## The rules

1. A release speaks its own format and the one before.
2. Until an operator finalizes, the new program sends, stores and promises what the old one does.
3. Finalizing first bars old programs, and only then lets a new byte exist.

[`wire/src/version`](../crates/wire/src/version/mod.rs) says which format gates what, and [the guide](../docs/operating.md#restarting-and-upgrading) has the procedure.

Four places would have broken them. A server raised its folder at every start, stored bytes and charters were stamped with the program's format,
the coordinator raised the format by itself, and a cell's entry was decoded without a look at trailing bytes.

The options that lost below did so by argument, and were not built.

## Finalizing

| question | chosen | instead of |
|---|---|---|
| Where is the minimum kept? | In the high half of the number that held the map's format. Maps of formats 8 and 9 decode as they are. | A new field, which needs a second shape of the map, the layout, the charter and the recovery file. |
| Who must acknowledge? | Every seated server, every spare that is copying a cell, and every other that is heard. | Only the seated. A copying spare takes new entries without any new map. |
| What stamps a file? | Its folder's format, which is the minimum. | The active one. No old program opens that folder anyway, and the folder needn't know the map. |
| What if a recovery goes on from a map that lacks the first step? | The coordinator takes the highest minimum of any folder, since only an order can have raised one. | Waiting for another order, while cells may already have the new format. |
| What does a new cluster begin with? | The old format as active, and its founders' newest as the minimum. So it finalizes by itself. | The newest at once, which the hosts would store before their folders had it. |
| Do servers reconnect? | No. A connection ends only if its program lacks the minimum. | 0.5 reopened every connection, so that each handshake was current. The simulation now gives each message the minimum of its connection's handshake. |

## Waves

The coordinator keeps a wave only in its leader's memory, and the command repeats its order four times a second. A wave names incarnations, so a repeat restarts nobody twice.
Storing it would have changed the coordinator's entry, and left a suspension of `--replace-after` behind whenever the command died.
The price is that a new leader knows nothing for a moment. Two rolls at once, with `--exec`, and a change of leader between admission and restart, could stop two servers of a cell. That costs time, and no data.

A wave's own servers needn't be ready, and those that aren't go first. Otherwise a release that never gets ready could not be left by a roll.
They go together only after 30 s, since [a hiccup once did that](bugs/543-hiccup-spreads-a-bad-release.md).

## Comparing replicas

| option | verdict |
|---|---|
| Hash windows of entries in memory, during a roll | A restarted replica covers neither what it replayed nor what it fetched, and those are the first entries that the new program applies. A mismatch also passes with its window, though the tables still differ. |
| Log an entry that says "compare now" | The same gap, and idle cells would log. |
| Let each replica judge itself by its peers' hashes | If all three differed, all three would give their disks up. |
| **Keep a running hash in the table, from the `SetFormat` entry on** | Chosen. It covers every entry, travels with a copy of the table, and differs until the table is replaced. |

Heartbeats carry the hash at the last two multiples of each power of four, so replicas up to 65,536 entries apart share one. The coordinator names the odd one only while all three are caught up.
That one gives its disk up as if it were damaged, and exits. It doesn't start itself again, so that its supervisor starts whatever is installed by then.
Outside a roll a mismatch is only shown, because its cause is unknown.

The price is one xxh3 of each changed key and value, and one more put for each entry that changes anything, at all times. We haven't measured it.
The majority may be the wrong side. So the roll stops at the first mismatch, when one server of that cell is new.

## Freezing a format

`cargo run --profile checked -p huddle-formats` records a schema, frames and logs, which [CI then holds every build to](../checks/formats/src/lib.rs).
A trial took two minutes of CPU, and gave 274 types, 202 frames and 13,464 entries, in 2.3 MB.

We planned to use `serde-reflection`. It knows a type by its bare name, which seventeen of ours share, and each nested enum must be listed by hand, private ones too.
[Our own tracer](../checks/schema/src/tracing.rs) goes by whole paths, finds nested enums by itself, and compares shapes. So nothing had to be renamed, and anything may be renamed later.

**What it doesn't cover:** the store's own files, the replica's record beside its log, a folder's small files, and changes of behaviour that leave all bytes alone, such as a new rule for rejoining.
Only the fixtures, and a roll between two real programs, test those. The 94 kinds of entry that no simulation logged, such as a backup's and those of older formats, are recorded only with made-up fields, on an empty cell.

## The proof

A debug build can act as [a made-up next release](../crates/wire/src/version/made_up.rs), which changes a message, an entry, a command's result and the files.

    cargo run --profile checked -p huddle-fault-sim -- --rolling [--wide [--recoveries]] [--plant BUG]
    checks/upgrade/roll.py target/debug/huddle

We ran 100 seeds of the usual mode, 60 of `--wide`, 60 of `--recoveries`, 24 of `--tails`, and 10 each of nine other workloads. In 31 of the first 120, the format became active beside faults.
One failed, for the false mismatch that is [told below](#what-we-got-wrong). After that fix, 60 of `--recoveries` passed, as did three upgrades from 0.7. That is few seeds, since the machine was busy.

| planted bug | seeds of 20 that catch it | by |
|---|---|---|
| `SendEarly` | 20 | a message beyond the earlier schema |
| `ApplyByProgram` | 18 | two replicas' hashes |
| `RaiseFolderAtStart` | 16 | a folder that rose without an order |
| `ActivateEarly` | 14 | an active format while a seated server can still go back |
| `AdmitBesideFailure` | 16 | a wave that leaves a group one ready server |
| `CharterByProgram`, with `--recoveries` | 13 | a folder that rose without an order |

On six real servers, one run went forward, back, forward and finalized in 75 s on three busy cores, with 18,060 writes and 1,182 moves, and lost nothing.
It kills the command, a server in mid-roll, and two of the coordinator's hosts between the two steps. It pauses a server, and puts back two old disks, one under the old program after finalizing.
A second run plants `ApplyByProgram` in the next release. The roll stops at the first server, which is rebuilt, and a second roll goes back.

One program can't prove that two agree, and the simulation's routers have no release. From 0.9 on, `roll.py --next` must be run with the real ones.

## What we got wrong

- We took every write to a cell's table for replicated. The upgrade from 0.7 then showed a mismatch in three of five runs, and a dump of the tables found one section:
  the notes of adopted moves, which 0.7 didn't keep, and which replicas begin wherever each starts to replay. They may differ by design, as may a salvaged cell's doubts, and no entry reads either.
  One seed of recoveries differed too, just after a salvaged cell had replayed a Release.
  A roll would have rebuilt a sound replica for it. Such writes now go through `Applier::unhashed`.
- The command at first counted a server as done once it had a new incarnation. But a server that starts itself again after damage keeps its program, as does a container that Kubernetes restarts.
- A roll that began beside a known mismatch ignored all others, so that one could go back. Running it again would then have spread the bad release. It now ignores only cells that had two releases when it began.
- A program two formats ahead took a refusal from a cluster that wasn't finalized for a sign of its own release, and would have raised its folder. That refusal now counts as an earlier release.
- Two rolls at once waited for ever. Each order replaced the other's wave before every server had been heard since it was asked for. A wave now has three seconds to itself.
- The simulation's operator installed the next release before the founding, and four of 30 seeds "raised a folder without an order". That is how a new cluster begins.
