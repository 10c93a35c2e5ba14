# Upgrading

From 0.3 to 0.5 a cluster was upgraded one server at a time, and the first three parts of this file describe that.
0.6 [talks to no earlier program](no-mixed-releases.md), and [the last two parts](#stopping-everything-safely) are about its upgrade.
From 0.8 on, releases [roll again](rolling-upgrades.md).

## One server at a time

**The problem.** Up to 0.2, two builds with different formats refused each other, so an upgrade meant
stopping the cluster, and loading its data again. Whatever is to read the *next* release's handshake
has to be in *this* one, so it can't be added when it is first needed.

The options that lost did so by argument, and were not built.

| option | verdict |
|---|---|
| Self-describing messages (protobuf), and no versions | Unknown fields are skipped, which is what a replicated log must never do: replicas would differ. It would also slow the read path. |
| A version for each connection only (Kafka's clients) | Enough for requests. But a log entry is written once, and later read by any replica over any connection. |
| **One active version in the map** (CockroachDB, Kafka's brokers) | One comparison gates any new format, whether it is sent or stored. |
| The same, raised by an operator | Keeps the way back open, and is one more step to forget. Leaving one spare on the old release does the same. |

The rules are at the top of [`wire/src/version`](../crates/wire/src/version/mod.rs), and the
procedure is in [the guide](../docs/operating.md#restarting-and-upgrading).

## The race

The coordinator raises the version on what heartbeats *said*. A server may have gone back to the old
build since. So the raise is only a choice of moment, and three other rules make it safe.

1. **The version travels in handshakes, not only in the map.** Our first design raised a folder's
   version when its server got the new map. But a follower can get new log entries before the map, and
   pass them to an old build, or be restarted on one. So a server syncs the version of any peer before
   it takes that peer's first message, and then opens its own connections again.
2. **The coordinator ends its turn after applying the raise.** Otherwise it could log an entry in the
   new format before its own folder said so.
3. **An old build that applies the raise stops.** It can: the entry is in the old format, and it may be
   the leader after a power cut. It would have gone on to label old bytes with the new number. Since 0.5 it also stops when a refused call shows such a version (bug 116).

All three came from reasoning, before any test failed. The third is reached by
`a_server_that_goes_back_just_as_the_version_is_raised_takes_no_part_until_it_is_upgraded`.

The price of the first is that every server reconnects to its peers once, at the raise. With seven
servers under load no request failed. It has not been measured on hundreds, with TLS.

## Testing it without a next release

A debug build can act as a made-up next release (`HUDDLE_REHEARSE_UPGRADE=1`). Once its version is
active, every message between servers, the map file, and the coordinator's log and table have an
encoding that the present build can't read. Cells' entries and records are the same in both: they
change only in how they travel.

    cargo test -p huddle --test cluster -- upgrading fixtures     # real processes, under load
    cargo test -p huddle-node upgrading

About one seed in seven of the simulation upgrades during its storm, and servers go back whenever
their folder allows. We first planted "take messages from a server of any version", and 600 seeds
didn't catch it, probably because rule 3 stops the old server as soon as it is sent the new map. The planted bug
is now that the folder's version isn't saved, which 86 of 500 seeds catch. At `a286493`, 20,000 seeds
raised the version 3,166 times, and took a server back 2,856 times. One reached rule 3.

    cargo run --profile checked -p huddle-fault-sim -- --first 2000 --seeds 20000 --probes

## Stopping everything, safely

**The problem.** For two releases the guide said "restart one server at a time", and somebody will do that again. With nothing but the new range in the handshake,
each such step makes a folder that only 0.6 opens, on a server that no peer talks to. After the second server of a cell, the cell is down and can't go back. We knew that from reading the start of a server.

| option | verdict |
|---|---|
| Say it in the changelog | No write is lost, but a habit becomes an outage with no way back. |
| Require an option such as `--upgrade` | Everybody pays with one more step, and the operator who rolls gives it too. |
| Exit if an old server answers | A supervisor restarts it in a loop, and `/ready` says nothing. Nor does the cluster start by itself once the last old server stops. |
| Wait until *every* server of the map has answered as 0.6 | One dead server, or a spare that was thrown away long ago, blocks the upgrade for ever. |
| Wait while any server answers as old | The first design. A machine that was rebooted into the new release before its network was up hears nobody, and takes that for a stopped cluster. So does one with wrong certificates. |
| **The same, and also until some program of 0.6 has been met, in either direction** | Chosen. A lone server can serve nothing anyway. A call from a gateway or a tool counts, so a sole survivor can still be recovered. |

The options that lost did so by argument. The wait guards only the way back: to the replicas an old program is a dead server, so no answer depends on it.

- **A paused server costs 20 s.** Its kernel takes the call, and the handshake then runs to its limit. A shorter limit would take a busy old server for a dead one. A machine that is off costs 1.8 s, and a closed port nothing.
- **Only one old server is named,** and only that one is called again until it stops. Otherwise a thousand waiting servers would make four million calls a second.
- **An old caller is refused under its own range.** 0.3, 0.4 and 0.5 read no further than a range that they don't speak, and print only the two ranges. Under their own range they read the reason, and log it.
  Gateways of 0.4 and 0.5 that are starting also give it to their clients. A *later* caller gets the true range, since it needs that in order to wait in the same way.
- **Left out:** the refusal of an old server doesn't say which cluster it is in, so another cluster's server at a reused address holds the upgrade up. Asking it would take the old handshake, kept for this alone.

What we got wrong:

- The first version said "no other server answers" from its first instant, and logged nothing while it waited for a paused server. With real processes that was 20 s of a false reason.
- A new gateway reported the last seed's error, so one dead seed could hide that the others were old. A refusal now outranks silence.
- Our script expected a gateway of 0.3 to give the reason to its clients. It only logs it, so the script now looks in the log of every old gateway.
- `long-dead` first required the two servers beside a long-dead one to serve after the upgrade, and they did. The fix of bug 9 then made two restarted servers wait for the third, and the scenario timed out from all three releases.
  It now requires that the status names the wait, and that nothing is lost once the third is back. The guide says to replace a dead server first.
- A test killed a server of a fixture before the map had its new address, and then looked for its wait in the status. It failed in one run of two, and now waits for the map first.

[`run.py`](../checks/upgrade/run.py) has seven ways through the upgrade, on six servers, with six writers and moves throughout:

    checks/upgrade/run.py OLD_PROGRAM target/debug/huddle

From each of 0.3, 0.4 and 0.5, all seven lost nothing, with 5,000 to 27,000 confirmed writes in a run. The rolling one also passed with mutual TLS, from 0.5.
As a check of the check, we put back folders that lacked the last few dozen writes, and it failed at once.
It has not been run on separate machines, or with much data.

## The fixtures

Those of 0.3 and 0.4 were made by a test, so they could be made only on the release's commit, and their logs held only plain strings. The write path of 0.6 is new, and must still replay every old entry.
So [a script](../checks/upgrade/make_fixtures.py) now drives the released programs, and records what each gave for every key.

- Its sample is there three times: in the tables, in the logs on top of keys in the tables, and only in the logs. For `killed` it compares every table's bytes before and after the last writes, so it is known that no checkpoint has them.
- A key with 400 ms to live is then made lasting, and another is incremented after it has expired. Both come out wrong if a replay uses today's clock.
- A staged move could not be had by stopping the source's followers, or by pausing the target first. The script freezes the source a few milliseconds after the order, and tries again until the target shows staged bytes.
- A write-off of so little data ends within a second, so a second cell is kept down to catch one under way.
- Changing the servers' addresses lets the tests run side by side. But the servers first call the old ones, which may be another cluster's by then, so the tests hold those ports.

## Format 10 is the preview's

Users took commit `09068f24`, which stores format 10 and can't roll. Later work changed messages, added entries and froze the result, also as format 10.
Two programs that can't talk would then have passed each other's handshake, and the earlier would have opened a folder that it can't read. So this release is format 11, and the first that rolls. What was frozen as 10 is deleted, with that program's fixtures.

We compared all that the two store, by reading:

| what | the difference | why an old one still holds |
|---|---|---|
| log entries | `SetFormat`, `MadeUp` and `Trust` are appended. | No number changes. An old log has no `SetFormat`, so it counts as format 10, and its changes aren't hashed. |
| a table | It has four new sections. | A missing one is empty, and no entry's effect depends on the doubts. |
| the map | Two formats share the number that held one. | Their difference is in the high bits, which were zero. |
| the store's files, the replica's record and backups | There is none. | |

One thing changes its meaning: the preview notes no doubts about a salvaged Release. So a recovery must have ended before the upgrade, as the guide says.

With the preview's program, all seven ways of `run.py` and three runs of `crash.py` lost nothing. Its fixtures have a new state, `open-flush`, which is a crash amid two flushes, a move and commits.
