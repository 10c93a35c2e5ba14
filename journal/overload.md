# How do gateways and routers stay useful when they are offered too much?

**The problem.** In 0.3 a gateway at 70% of its capacity answered almost nothing after one leader was killed, or after a pause of a
second, and it didn't recover while the load went on. [A full network](full-network.md) did the same. We saw two states. In one, every
request was late, so each was hedged again and again, 35 times a query. In the other the gateway was idle: commands and later replies
had filled its buffers, so the values that each connection needed first were fetched, dropped and fetched again.

## What we built

| part | rule | where |
|---|---|---|
| a limit on bytes in flight | cut when the median query takes 20 ms longer than unloaded; other queries wait, untouched | `crates/router/src/overload/limit.rs` |
| a budget | one hedge, and one look-up at a home, for 20 replies; 64 can be saved up | `crates/router/src/overload/budget.rs` |
| retries | a server that has refused a read may owe only four, and one more for each that it serves | `crates/router/src/server.rs` |
| turns | a connection with a backlog gets one query at a time when many are busy | `crates/gateway/src/connection/parsing.rs` |
| shedding | once senders are 0.6 s ahead, reads that are 0.1 s behind are refused for 5 s | `crates/gateway/src/connection/backlog.rs` |
| memory | reading ahead stops at a quarter of the budget, and piling up replies at a half | `crates/gateway/src/memory.rs` |

The server is unchanged. It already refused reads that had waited 100 ms, and gave its peers' messages their turn. The limit keeps its queue shorter than that.

## Whom to refuse

A backlog must be dropped, or it outlasts the surge: six seconds at five times capacity take 80 s to work off at 70%. But a deep
pipeline or 1,500 waiting clients also make a long queue, and Redis answers those.

| option | what is wrong with it |
|---|---|
| refuse what has waited long, as CoDel does | refuses a deep pipeline, and a closed loop of 1,500, whose queries wait 0.4 s |
| serve the newest first | a connection's replies must come in order, and a closed loop's oldest clients would starve |
| never refuse; only stop reading | the backlog moves into the clients, and is as long |
| **refuse what its own sender has left far behind** | a few endless streams look like one bulk job, so they are only slowed |

Only the last was built. A client that waits for replies never gets ahead, whatever the wait. A spell of shedding ends after 5 s by itself, because
users who share one connection and retry at once would otherwise keep it going. Writes are never shed: a refused write in the middle of a bulk load is worse than a
slow one, and a writer that waits for each reply can't be told from one that doesn't. The figures show what that costs.

## Wrong guesses

- **That a refusal is cheap.** Parsing an `MGET` of 100 keys into a step and naming its keys cost a tenth of answering it. At five times its
  capacity a gateway answered half (`dc547c7`). Multi-gets are now refused straight from the input, which a profile puts at under a third of that.
- **That a late query should stop counting toward the limit,** so that a dead cell holds up nothing else. When all are late, that admits a whole new limit's
  worth four times a second. In the simulation 36 of 200 surges failed, some with 4% answered. Now it stops counting only if a later query has overtaken it, or it can send nothing.
- **That the limit could rest at 4 MiB.** At five times capacity the queue grows four times as fast as news of it returns, and the first moments caused
  elections. It now rests at three times what is used, and doubles in each round trip that meets no queue.
- **That long latencies are always a queue.** With the target held under 100 ms, routers with distant servers stayed at two queries for ever.
  The unloaded latency of a round trip may now rise, but only while the router runs at most two queries, and only to 100 ms or twice the lowest ever seen.
  If every round trip becomes slower than 170 ms for another reason than load, a router still runs only two queries at a time.
- **That 5% of hedges is harmless.** The late requests are the large ones, and 24 routers each also had 50 hedges a second for free. A full network
  answered 68% of its capacity. With 5 a second, and eight times the price while queries wait, it answered 80%.
- **That a sender who stops has no more lag.** Its last 0.6 s were then all served, which at five times capacity took over 5 s. Once a sender has been refused, its backlog ages by the clock.

A queue delay of 50 ms in place of 20 was no better or worse than the noise between runs. In the simulation, 40 ms caused twice as many elections.

## The simulation

One seed in 40 ends with a surge of two or five times what a limited network, or limited servers, can take (`checks/fault-sim/src/surge.rs`). It must answer 80% of
its capacity meanwhile, hold no election, and answer every query two seconds later. All of 900 do. The planted bug `AdmitEverything` is caught.

    cargo run --profile checked -p huddle-fault-sim -- --surges --seeds 900

It has no gateway, no loss of packets, and no moves or writes during the surge.
