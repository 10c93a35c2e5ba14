# Scripts and watches on one key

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

A swap that fails brings the present item back, so the next try needs no read. Scripts that wait for one key in one gateway run in turn on one
snapshot and share one swap, so a key isn't limited to one script for each sync.

**Time.** A snapshot carries its server's clock, even for an absent key, so a gateway's clock never matters. We first meant to write the expiry that the
script computed. But the snapshot may come from a follower whose clock is behind, and a lock would then run out early. So a relative expiry is sent as a
duration, and starts at the leader.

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
