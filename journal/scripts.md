# Scripts and watches on one key

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `contended_key.py`.*

People who come from Redis bring locks and rate limiters, and those are Lua scripts or `WATCH`. On 0.3 some failed silently, because
the library swallowed "unknown command": a limit of 5 let 50 calls through. Nearly all of them touch one key, which is what Huddle can make atomic.

## Where Lua runs

| option | verdict |
|---|---|
| In the cell, as the entry is applied | No conflicts. But every replica of every release must agree on all of Lua, and one endless loop stops a cell. Not built |
| On a gateway's threads, with a hook that counts instructions | The hook never fires inside `string.find`. A pattern such as `a*a*a*...b` runs for years, and four million `a?` overflow the C stack, which would kill the gateway. Not built; `huddle/tests/cluster/scripts.rs` sends both |
| **In child processes of the gateway** | Chosen. A script is a pure function of the item, so its process can be killed at any point. Stock Lua 5.1.5 is also no longer maintained, and a child holds no password and, unless it runs as root, can open no file |

Each run gets a new Lua state. Redis shares one, and patches Lua to make its globals read-only. We use Lua as it is.
The limit on time counts CPU, so that a busy machine stops no script.

## What the write depends on

| option | verdict |
|---|---|
| The item's version | A version is an index in one cell's log, so it needs the cell's id too, and a move fails it for nothing. An absent key has none. Reads don't carry it |
| The replies that the script got, checked again by the cell | It survives changes that the script didn't look at. But a `PTTL` never gives the same reply twice |
| **The item's bytes** | Chosen. If they are the same, the script would do the same, so it doesn't matter what happened in between. It sends the item twice, which is cheap for locks and counters |

That is false for a script that has used the time. Since 0.5 its swap also says [where its snapshot was taken](bugs/143-script-saved-after-its-time-was-overtaken.md).

A swap that fails brings the present item back, so the next try needs no read. Scripts that wait for one key in one gateway run in turn on one
snapshot and share one swap, so a key isn't limited to one script for each sync.

**Time.** A snapshot carries its server's clock, even for an absent key, so a gateway's clock never matters. We first meant to write the expiry that the
script computed. But the snapshot may come from a follower whose clock is behind, and a lock would then run out early. So a relative expiry is sent as a
duration, and starts at the leader. That was not enough: since 0.5 the snapshot is [the leader's](bugs/13-script-on-a-followers-clock.md), and a script that has
seen the time [writes the expiry that it computed](bugs/18-scripts-keep-a-key-from-expiring.md).

## Who wins a busy key

We expected gateways to win in turn by chance, and plain writes to matter only if they were very many. Both guesses were wrong. One client that sent
`INCR`s in a loop always had one in the log, and so starved every script on that key. Backing off can't help with that. So the leader now holds other writes
to the item back from a swap until its next try, for at most 50 ms after the failure (`crates/cell/src/turns.rs`). That is only an order of writes, and is in no log.

`scripts/contended_key.py --seconds 6` has 32 clients increment one key by a script, on nine servers and 16 cores. These are the ranges of three runs,
without turns (`bd510bc`) and with them (that commit plus `6148658`).

| gateways, plain writers | turns | scripts a second | p99, ms | errors | `INCR`s a second |
|---|---|---|---|---|---|
| 1, 0 | no | 1,855 to 1,986 | 19 to 21 | 0 | |
| | yes | 1,778 to 2,086 | 18 to 23 | 0 | |
| 4, 0 | no | 1,249 to 1,279 | 235 to 309 | 0 | |
| | yes | 1,297 to 1,373 | 27 to 32 | 0 | |
| 4, 1 | no | 6 | 2,970 | 32 | 756 to 767 |
| | yes | 1,353 to 1,434 | 27 to 32 | 0 | 122 to 130 |
| 4, 8 | no | 6 | 2,970 | 32 | 5,315 to 5,499 |
| | yes | 1,260 to 1,274 | 29 to 36 | 0 | 917 to 964 |

The price is that a plain write to such a key waits for the scripts ahead of it, here six times as long. A script that takes over 50 ms loses its turn,
and can still be starved: it then fails with `UNAVAILABLE` at its deadline.

`MGET` is no slower for any of this: 18,485 to 20,456 queries a second before (`429790a`), and 18,519 to 19,976 after. That is
`huddle bench builtin:steady,scale=0.02 --warmup 2 --seconds 10 --value-bytes 100`, against
`huddle up --servers 9 --placement hash --copies 0 --gateway-arg=--threads=2`.

## `WATCH` can't compare bytes

A client reads *after* its `WATCH`. If the key goes from A to B and back, the client may have seen B, and would write something made from B over A.
So `WATCH` goes through the log and gets a version. An absent key has no record, and so could come and go unseen. A watch therefore leaves a placeholder
there for a minute, as an expired item does. The planted bug `WatchMissesAbsentKey` takes that away, and the simulation catches it in 16 of 150 seeds.

The comparison with Redis found one more case: an `HSET` and a `DEL` in one pipeline are one write, which left the placeholder alone. It now removes it.

## Sets

A set is stored as a hash with empty values, so it shares all of the hash's code, at one byte for each member. `SPOP` carries a seed, so that replicas
choose alike. A router of 0.3 can't decode a third type, so its questions keep their old answers, and 0.4 asks new ones.

## The checks

    cargo run --profile checked -p huddle-fault-sim -- --workload scripts     # also with --plant SwapChangedItem
    cargo test -p huddle --test cluster scripts::
    .ci/stock/run target/debug/huddle Applications.test_locks_and_limits AgainstRedis

The simulation takes the gateway's steps with the same `Scratch`, but has neither Lua nor the gateway's batches. Only the test on real processes has those.
At `b6d5d50`, seeds 10,000 to 14,999 passed in each of its four modes.

We also ran Redis's own tests of scripting once. Most failures were the declared differences, but one was a hole: a script that failed for want of
`cmsgpack` kept its earlier writes. It now changes nothing. And `unpack` with a huge range crashes stock Lua, which costs one child process and one error.
