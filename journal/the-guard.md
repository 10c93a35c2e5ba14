# Who keeps a cell that was given up from serving?

*Since 0.8 this is only the fallback of a router that [isn't enrolled](routers-enrol.md), and it asks half of the cells.*

**The problem.** [A recovery](generations.md) gives up servers that are silent. They may only be cut off, or frozen with their clocks, and then vouch for each other as before.
Whoever believes them reads old values, and is told of writes that vanish.

## The options

| option | result |
|---|---|
| The servers ask other cells | 0.5 did this, in about 1,500 lines: [roll calls and passes](recovery.md#written-off-servers-that-come-back), collectors for large clusters, and [countersigns](frozen-clocks.md#a-whole-cell-that-was-frozen). After a power cut no cell served until *every* cell had a leader, so one dead machine stopped the cluster. Idle traffic grew with the square of the cells (bug 133). |
| Only the operator's word | Nothing to build, but one mistake loses writes. It is what remains where no rule can help. |
| **The router asks** | Chosen. Harm needs a router of the old generation, and every survivor refuses that router. Its queries visit several cells anyway. |

## The rules

They are in `crates/router/src/router/guard`, and apply from three cells on.

1. A result is passed on only once half of the cells, or four if that is fewer, have answered requests that were sent after its operation began. This needs no clock.
   So one given-up cell of three or four, two of five or six, and three of more fool nobody, whatever freezes. Those are 0.5's numbers.
2. A router serves only while half of the cells have answered what it sent in the last 8 s. A mend waits 10 s before any key becomes absent. So fewer than half fool nobody whose clock runs.

Any query's visits count, and *pings*, which are reads without keys, make up the rest. They go out beside the visits, so they add no round trip. A busy router sends few, and an idle one none.
Reads of a router that trusts clocks need only the second rule. Cells that are being added don't count, since they can't answer yet.

Each request names its generation, and a server refuses any other. A router that hears of a descendant begins again under a new id: it drops its copies, and fails what is unfinished.

A server that no coordinator answers, or that leads it, greets four servers of other cells each second. So those that were given up stop as soon as they reach a survivor.

## A router counts by its own map

At first the plan counted by the newest map. A test on real processes cut a gateway off, added a third cell to two, and gave up one. The plan didn't ask for `--others-are-off`,
and the gateway, which had no guard, passed on 3,439 old reads and vanishing writes in 25 s. Two cells of five that had been four gave 18,396.

| option | result |
|---|---|
| Replies say how many cells the server knows, and the guard takes the larger count | Not built. It covers growth, since an added cell stays new until two servers of every cell have its map. But a router can't ping cells that it doesn't know, and nothing makes sure that a removal has spread, so the plan would still need a rule of its own. |
| Servers refuse a router whose map has other cells | Not built. It has the same gap, and every `add-cell` would cost every router a round of refusals. |
| **The plan allows for every map** | Chosen. It is one function, `Map::could_fool_a_router`, costs queries nothing, and assumes nothing about who has heard what. |

Let F be the founding cells that are neither draining nor removed. Every map of the generation counts them, even one that a coordinator out of reach has made since: it may have removed
a draining cell, but an active survivor never gave its slots away. Let D be the cells that could go on by themselves, and every drained cell, whose servers may have missed its removal and still answer pings.
Cells that an earlier recovery gave up are of another history, and are in neither.

**The plan asks if a live cell could go on, and F has fewer than three cells, or D has as many as the guard of F and D together.** No map is worse than that one: a further survivor never lowers
the guard, and a further cell of D raises it by one at most. Below three, some map has no guard, and even a cell that it calls new may be believed. The second rule, on which reads that trust clocks rest,
takes half of the counted cells, which is never fewer than the first takes. So if the plan doesn't ask, those cells can meet neither rule, by any map, once the survivors' last answers are 8 s old.

The cost is that a cluster which was founded with one or two cells, or has drained three, is asked at every loss of a cell, however large it is now. If the word is false, a router with an old map is fooled
by fewer than half of the cells ([bug 29](bugs/29-written-off-while-cut-off.md)).

So the second option was built as well, for growth (`crates/node/src/admission.rs`). A request names the last added cell that its map has started, and a server refuses one that names an earlier cell than its own map.
It begins to only 5 s after it has taken that map. Routers ask for a newer one every second, so there is no round of refusals. That closes the cases that were seen, in which the gateway missed the `add-cell` and the servers didn't.
The plan still asks, since the servers may have missed it too. Of two cells that are added at once, only the later number counts.

## Asking half of the cells

Four frozen cells of nine fool a router that was frozen with them ([bug 98](bugs/98-frozen-written-off-cell-serves.md)). We lifted the first rule's limit of four, and `nor_are_four_of_nine` then passed on nothing.
These figures are from virtual time, for one router and operations on one key, one at a time.

| cells | requests for a write, asking four | asking half | for a read, asking four | asking half | the first write after up to half of the cells fall silent, in ms: asking four | asking half |
|---|---|---|---|---|---|---|
| 9 | 7 | 9 | 7.9 | 9.9 | 5 | 247 |
| 16 | 7 | 15 | 7.9 | 15.9 | 247 | 369 |
| 48 | 7 | 47 | 7.7 | 47.7 | 247 | 371 |

That is one request for each cell, so 133 with 400 servers. A busy router shares them among its operations, which we didn't measure. But each operation would wait for the slowest of half of the cells, and every router would keep calling a third of all servers.
Large clusters already starve at such calls ([bug 75](bugs/75-starved-gateways.md)), so it was undone. Asking half only for writes costs each write the same, and leaves the old reads.

No cheaper rule exists, unless it leaves a gap. Suppose that a router passes a result on after hearing fewer than half of the cells since its operation began. Freeze it and those cells just before, give them up, and thaw them.
They hear what they would have heard, so it passes the result on. A higher limit only moves the gap, to five of eleven and so on. The plan asks for `--others-are-off` in every such case.

## What it costs

- **Half of the cells, given up and booted again, serve a router that reaches no survivor.** 0.5 refused that, by the same wait that made it stop after a power cut: the two look alike.
  A power cut with a dead machine is ordinary. The other takes an operator who passed `--others-are-off` though they weren't, and a partition too.
  We later took this trade back: see [roll calls](roll-calls.md).
- A router must reach half of the cells. Before, it needed only those that had its keys.
- It counts by its own map, so the plan asks for the operator's word more often in a cluster that has grown or shrunk.
- Its speed was measured only together with commits and the new gateway, on a noisy host. On `builtin:tallow,scale=0.2,hours=3,seed=63`, with 18 servers and 32 waiting clients,
  three alternating runs gave 1,552, 5,101 and 5,044 queries a second for 0.5, and 6,637, 5,035 and 6,246 for `5f73b10b`.

## Wrong guesses

- Checking the generation in the handshake left a race, since a server enters a generation while its connections are open.
- Holding queries back until the second rule was met added a round trip to the first, and opened more connections. Only writes wait for it, so that a refused one has surely had no effect.
- Counting every reply. Some replies to a commit come from a leader's memory, and nobody has vouched for them. Only reads and pings count.
- That an old map only weakens the guard, which we listed as a cost. It also made the plan's silence a false promise.
- Asking the same cells until they answer kept choosing the silent ones.
- That roll calls only gave passes. They also were the one way in which servers that were given up together with the coordinator heard of it.

## Tests

`crates/router/tests/scenarios/guard.rs`, and `write_offs.rs`, `old_maps.rs` and `frozen_clocks.rs` in `crates/node/tests/cluster`. They catch the planted bugs `TrustOneCell`, `ServeWithoutHalf` and `AnswerAnyHistory`.
The simulation's `--wide --recoveries --freezes` catches the first and the last within a few hundred seeds.
`after_a_power_cut_one_machine_…` in `huddle/tests/cluster/recovery.rs` uses real processes.
