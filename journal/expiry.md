# Expiry: only the log says that an item has gone

## The problem

Carts, sessions and caches need expiry: Django fails at its first write without it. But until now
nothing in Huddle depended on the time of day, and an item is served by three replicas, by routers'
copies, and after a move by another cell. Their clocks differ, and any may be set back. If each
judged for itself, a key could be absent at one and then present at the next.

## The options

| option | why not |
|---|---|
| Each replica compares the expiry with its own clock, as Redis's replicas do. | Keys come back. It is the planted bug `ExpireOnOwnClock`, and 18 of the first 60 seeds caught it. |
| The log carries a clock that never goes back, and an item is absent once that has passed it. | Never built. The clock must travel with each move, followers must hold back items that a pending tick would expire, and copies need revoking by time. Worse, one leader whose clock says 2100 sets it for good: every later expiry in that cell, and in each cell that it moves items to, has passed already. |
| Bound the clocks' error, and wait it out, as Spanner does. | Never built. It adds an assumption that the promises don't make, and breaks them silently when it fails. |
| **An item expires only by a delete in the log.** | Chosen. |

A delete already reaches followers, revokes copies and makes a move leave the item behind. So the
move protocol didn't change: it carries the expiry inside bytes that it doesn't read. A wrong clock
makes an item go early or late, and once it is right again nothing is left of the error.

The price is that no replica can answer for an item that is *due*: past its expiry, and not yet deleted.

- **A read** of one goes to the leader, which proposes the delete and holds the read for one commit.
  One entry serves all the due keys of a request.
- **The sweep** makes that rare. An index sorted by expiry lets the leader wake at the next one, and
  delete up to 128 items in an entry: at most every 25 ms, or back to back when there are more. Beside many writes it takes [several entries at once](bugs/138-sweep-falls-behind.md).
- **A copy** would be served until the sweep reached its item, which is late when a million expire
  at once. So none is granted in an item's last second, and one that is held is revoked by then.
- **A write** carries the leader's time in its entry, and first deletes its item if that is due.

## What we had missed: expiry undid the gathering

An expired item away from home became a tombstone, which went home within a moment. The cache then
missed, wrote the key at its home, and paid rent until it moved again: two moves for each item in
each lifetime. A million gathered items with Django's default of five minutes would need 400,000
moves a minute.

Now such an item leaves a *placeholder* of 9 bytes for a minute. It reads as absent, and the next
write finds the key where it was. Twenty keys on three cells, read ten times a second for two
minutes, and written for 10 s at each miss:

| after expiry | moves | servers for each query |
|---|---|---|
| a tombstone goes home | 349 | 1.26 |
| **a placeholder stays** | 13 | 1.05 |

    cargo test -p huddle-node --test cluster a_cache_that_is_refilled -- --nocapture

For the first row, make `keeps_place` false in `crates/cell/src/state/write.rs`. A key that is deleted
by `DEL` still goes home at once, so a cache that invalidates by deleting pays as in that row.

## What a plain read pays

Every item has one more byte, which is zero for a string without an expiry. We guessed that testing
it would cost nothing. But choosing among types, projections and expiries for each key kept the
compiler from passing values in registers. Instructions for 1,000 queries of 100 keys, in the router,
the codec and the cell:

| | millions | |
|---|---|---|
| before (`90dee56^`) | 288.4 | |
| one way for every key (`90dee56`) | 304.8 | +5.7% |
| **plain strings take a shorter way** | 293.0 | +1.6% |

The command is at the top of `crates/node/tests/cluster/cost.rs`; copy that file into the older
commits. The last row is the second with only that change. This is a count and not a timing, and it
leaves out sockets, the real table and the Redis protocol, which didn't change.

## Hashes and counters

A hash is one item, so it moves whole, and each write stores it again. Its owner evaluates each
command when the entry is applied (`crates/item`), so `INCR` never retries, and only the
fields asked for leave the server. The other way, a compare-and-set loop in the gateway, would send
whole hashes twice for each write and fail under contention. It was never built.

A small request can now cause much work: 4,096 `GETDEL`s may return 4 GiB. So an entry stops after
4 MiB of it, and answers "send it again" for the rest, which is safe because they did nothing.

Redis adds floats as x86's `long double`, so 0.1 + 0.2 prints as 0.3, which doubles don't. Replicas
must also agree to the last digit on any machine. So the sum is done in software (`rustc_apfloat`).

## What one key can cost

All three replicas apply an entry at once, so one that outlasts a lease (600 ms) stops the cell's reads. The limits count bytes: 3 MiB of
arguments, 1 MiB of item and 8 MiB of results for one key, and an entry or a reply takes no further key after 4 MiB. That bounds time only if
every operation takes time in proportion to the bytes that it is charged. Floats didn't, [twice](bugs.md#floats-that-lie-half-way-still-stopped-a-cell).

| option | verdict |
|---|---|
| Charge every float as a slow one | A pipeline of 200 `INCRBYFLOAT`s would fail. It changes how existing entries are applied, so it needs a new kind of entry, and doesn't help during an upgrade |
| Stop an entry by the clock | Replicas would differ |
| **Read floats with one division of whole numbers** (`num-bigint`) | Chosen. The time depends only on the length and the exponent. Every result is as before, which two tests check against the old parsers, so no format changes |

We had blamed only the software float's parser. Rust's own, which we called first to check the grammar, has a slow path for the same numbers,
and ran even after the allowance was gone. Neither is called now.

`cargo run --release -p huddle-item --example worst_cases` times the costliest request of each kind that we could make.
In three runs at `bd510bc`, the floats that had stopped a cell for seconds took 25 to 27 ms (long) and 93 to 94 ms (short). The worst was no float: reading
all of the widest hash until the allowance is gone took 143 to 150 ms. A client can still keep a cell busy with such requests, as it can with large values.

## The check

The simulation has a second workload, and the audit has more clients. Both record each key's
commands, and search for an order that a separate model of Redis explains (`checks/history/src/commands`).
In that model an item may vanish once any clock could have passed its expiry, must once all have, and
never returns. Simulated clocks are set wrong by up to 30 ms, 0.5 s, 3 s or a day, at random moments.

    cargo run --profile checked -p huddle-fault-sim -- --workload commands --seeds 2000

The exhaustive model also lets a key expire at any step of a move or a handover.

The first version of that workload let 28 pages of a scan be awaited at once, and the search gave up
on 2 of 300 seeds. It now allows two, as it already bounded the writers of each key.
