# Upgrading one server at a time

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

The rules are at the top of [`wire/src/version`](../crates/wire/src/version.rs), and the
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
