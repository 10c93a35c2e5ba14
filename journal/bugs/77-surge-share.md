# 77. A simulated surge is answered at 62 to 80% of capacity

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** About one surge in 700 missed the check's 80%, or recovered late. Any change to the messages shifts the seeds, so it could fail `cargo test`.

**Cause.** The servers or the network were always full, but queries cost more in the surge than before it. Counting each router's requests, copies and limit showed why.

1. *Routers took each other's share.* One whose queries need many round trips saw a lower mean, and so less of the queue. The other fell to two queries, took
   the queue for distance, raised its target, and then did the same in return. The queue grew with each turn.
2. *A queue cost the copies.* A lease was renewed 120 ms ahead, which a renewal outlasted.
3. *Copies replaced each other.* A hit counted only once it was confirmed, so under a queue every copy seemed colder than the items beside it. Its waiting readers then asked the owner.
4. *A review* took a router's copies in the middle of the surge.
5. *Afterwards,* a spell of shedding was still on, so a stumble cost queries. And a query without hints could explore for ten slow round trips.

**Fix.** All in the router.

1. A query is judged by its slowest request. The limit stays at 256 KB or more unless requests take over 100 ms, and distance is learnt six times more slowly (`overload/limit.rs`).
2. A lease is renewed earlier by twice what the last renewal took (`copies/leases.rs`).
3. A hit counts when its query begins (`operation/query/copied.rs`).
4. No review begins while moves are paused, or queries have waited 0.1 s for their turn.
5. The library's spell ends after 0.5 s without a refusal. No step of sampling begins after 120 ms.

Before, 4 of 2,194 surges were answered at under 80%, and 17 at under 85%. Afterwards, the worst of 711 new ones was 86%, and none of 3,800 further seeds missed the 80% or recovered late.
The worst that we found while tuning still get only 84%, so a rarer failure can't be ruled out.

    cargo run --profile checked -p huddle-fault-sim -- --surges --first 700000 --seeds 3000

One of those, 703143 at `fe5363a`, failed as "a surge caused an election". That was [bug 108](108-late-reply-draws-heartbeats-away.md).

**Test.** `crates/router/tests/scenarios/surging.rs`, and `no_copy_is_given_up_for_a_review_while_moves_are_paused`. The check of surges is unchanged.

**Cost.** Many routers with small queries keep a longer queue at full servers, and a router needs seconds to learn that its servers have become distant.
Where round trips take over 15 ms, a query without hints may ask more servers. None of this was measured on real processes.

**What failed.** Judging by the slowest request, alone; adding to the limit in every round; counting a query by its requests; and letting the unloaded latency decay.
A fair share of 384 KB made queues that cost leases. Nothing yet shares servers by what a query costs: routers get about as many queries at once.

**Review.** A review found no way to an old value or a wrong count: a copy still needs its lease and its confirmation. It found that the fix could hold a router to its fair share for good.
With queries of mixed sizes and servers 50 ms away, half were refused: a large query passed the limit by more than the mean size, which counted as load, so the distance was never learnt.
Now the newest query is left out of that count (`a_router_with_queries_of_mixed_sizes_learns_that_its_servers_are_distant`). In virtual time, a busy router refused queries for 18 s after its servers had moved to 150 ms.
