# A zone falls silent

**The problem.** A dead machine refuses nothing, so a router finds it by a read that is late, and hedges that. On 12 servers this cost little.
We asked what it costs on 399, with one router of a crowd against the tests' fake cluster, in virtual time. A round trip takes 1 ms there. **Reads failed for three seconds.**

- A silent server was left alone for a second, and then got reads again. One in the router's own domain got up to 16.
- The budget has 64 hedges, and 133 servers were gone.
- In a crowd, a router may have only one connection to a cell, and opens 16 more at once at most.

| option | verdict |
|---|---|
| Hedge sooner | Any hiccup would add to the fan-out. Not built. |
| Larger budgets | They are what protects an overloaded cluster, and each dead server would still delay a read. Not built. |
| Ping every idle connection | That is 160,000 pings a second at the target, for ever. Not built. |
| **A server that owes a late read is avoided until it replies, or its connection is closed** | Chosen. |
| Ping a domain's other servers once four are silent, and four for each elsewhere. For 3 s, open connections freely. | Its own test set it off with servers that were merely late. Its pings also added to the evidence against that domain. |
| **The same, once the last six that *queries* found silent are of one domain, and only while those stay silent** | Chosen (`crates/router/src/router/domains.rs`). |

| a zone is silent for 10 s | queries over 10 ms: before | now | the slowest, ms: before | now |
|---|---|---|---|---|
| 24 servers, 1,000 queries a second, and it is the router's own domain | 117 | 35 | 35 | 35 |
| 399 servers, gathered sets | 405 | 23 | 2,944: the deadline | 36 |
| and it is the router's own domain | 520 | 29 | 2,944 | 36 |
| 399 servers, bundles | 156 | 25 | 118 | 63 |
| gathered sets, at 200 a second | 95 | 17 | 2,946 | 36 |
| bundles, at 200 a second | 112 | 7 | 371 | 61 |

The first row's gain is that of avoiding a silent server, since queries find all eight at once. We didn't measure the two changes apart in the others.
`cargo test -p huddle-router silences` keeps them. Servers that name no `--domain` get only the first.

## Every leader was in one zone

A new cell's first seat leads, and seats were in the order of the servers' ids. On 48 servers in three zones, one zone had all 16 leaders. Losing it stopped every cell's writes.
Cells that are formed together now begin in each domain in turn. Nothing moves a lead back, so a zone that has been away has no leaders until elections give it some.

## What is left

- A dead holder's sets are read from their owners, so the survivors have more work than the whole cluster had. [The table](faults-at-the-peak.md) shows that.
- When a zone returns, all its holders ask for their copies again at once. We suspect that of the slow reads in those seconds, and haven't shown it.
- That can pass for overload. With 48 servers and 35 gateways on three contended cores, a surviving gateway refused reads for 4 and 6 s after two of three returns. An earlier run, on a quieter machine and before
  [the pacing of crowds](overload.md), refused none. We didn't trace it.
