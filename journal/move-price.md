# What a move costs, and how a cluster finds out

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `move_cost.py`, `pipelines.py`.*

**The problem.** Rent is counted in visits, so the price of a move must be too. 0.2 assumed 4. Measured from
outside it was 33 on one machine, and `bazaar` ran slower than with hashing. Moves have since become
[cheaper](cheap-moves.md), but no constant is right: a visit costs 40 us of CPU on one machine and 230 us
between machines, and an item costs three times as much in a scattered move as in a whole set's.

We had known that small moves were dear, and argued on paper that the budget would bound the harm. An
ample budget bounds nothing.

## What was chosen

Each heartbeat carries the process's CPU time and nine counts of work (`wire/src/usage.rs`). The coordinator
fits CPU time to the counts by least squares, over all servers and the last half minute
(`placement/src/costs`). It takes two system calls ten times a second in each server, and no message.

    price = all servers' CPU for one moved item / (1.5 x a server's CPU for one visit)

It starts at 10, follows the fit over 3 s, and stays between 1 and 64. `--move-price` overrides it.

## Regression against direct timing

Commit `3187987` has both. The direct way reads the thread's CPU clock after every turn, and charges the time
since the last reading to reads or to the rest. The reference is the method of `scripts/move_cost.py`: the same
rate is played scattered, moving and gathered, and the totals are subtracted. Each figure is one run at
`scale=0.25`, on a machine that was busy with other work, so only the ratios mean much.

| CPU in us: a visit, an item (their ratio) | from outside | regression, as chosen | direct timing |
|---|---|---|---|
| `bazaar`, 24 servers | 67, 858 (12.8) | 72, 652 (9.1) | 72, 331 (4.6) |
| `tallow`, 24 servers | 61, 259 (4.2) | 56, 329 (5.9) | 53, 154 (2.9) |
| `bazaar`, 96 servers | 57, 726 (12.7) | 63, 830 (13.2) | 71, 442 (6.2) |
| `storefront`, 12 servers | 53, 760 (14.4) | 59, 378 (6.4) | 73, 285 (3.9) |

The regression's column is the last estimate while moving, with a prior strength of 0.001.

We expected direct timing to be the accurate one. It finds only half of a move's cost. Our guess is that the
rest is paid by *reads*, which are slower for a while after the items around them have changed. It also
needs a system call in each turn, and still needs a regression to part visits from items, and moves from writes.

## What makes the regression usable

- **A prior on ratios, not on speed.** Counts rise and fall together, so a plain fit can give all of a visit's
  cost to something else. We tuned on the first two rows, and 0.0001 looked best. On `storefront` with 12
  servers that let a visit fall to 4 us, which would have set the highest price. 0.001 and 0.01 were both steady on all
  four, and 0.01 began to hide the difference between `tallow` and `bazaar`. It is now 0.003.
- **A leader's entries are counted apart.** A round of moves costs its leader several times what it costs a
  follower. Without that input the cost went to the ledger's items, and moves looked about 40% cheaper.
- **No feedback.** Rare moves have a log entry each, so they are dear, so a price from their average would make
  them rarer. But a cell writes about five such entries a second however many items they carry, so that is not
  what one more item costs. The entries' cost is therefore spread over at least 20 items a second in each cell.
- **No moves for long.** The samples fade, and the fit returns to the prior, which gives a price of about 3.
  That is low on purpose: moves start, and are measured within seconds. The savings account
  ([remaining-gain](remaining-gain.md)) bounds what they can lose meanwhile.
- **Few reads.** Below about 300 visits a second in the whole cluster the price stays as it is.

`placement/tests/scenarios/costs.rs` checks the last three on made-up servers.

## Routers and latency

In the runs above, one visit fewer saved the clients 20 to 33 us, a third to a half of what it saved the
servers. Hence the 1.5. A move costs routers too, for the feed and for redirects: about a third of the servers'
cost, with 16 routers. That is left out, since it depends on their number. So is the latency that a visit adds,
which errs the other way. Time on the disk and the network's capacity are not counted at all.

## How busy is a server?

The [automatic read limit](balance.md) needs a share of CPU. It is the process's CPU time over the cores that it can
use, or that of its one thread of logic if that is more. Time spent *waiting* for a core is left out. With
399 servers on 32 cores every server waits, but moving load to a neighbour on the same cores gains nothing.
So there a cell sheds only if its servers each fill most of a core. On [separate machines](separate-machines.md)
that missed four fifths of the load, so there the machine's CPU counts too.

While every cell is under 30% busy there is no limit at all. At first there was one, scaled up from a few percent of
CPU that went mostly to heartbeats. It was so low that one client's set counted as too hot, and was copied, not gathered.

Replies used to tell routers the items a second that a server served. That gave a leader a third of the reads
on top of the ledger, the writes and the moves. They now tell the share of CPU, and routers weigh its square.

## A low price can gather everything

With 100 independent Zipf keys a query out of 20,000, on 18 idle servers, the price fell to 1 and 16,700 items
moved (`scripts/pipelines.py unrelated --servers 18 --seconds 20`). That looked like waste, but all the items ended
in one cell, the fan-out fell from 6 to 1.00, and the moves had paid for themselves within 30 s. At a fixed
price of 10 the same gathering was only half done by then, and still at a loss. Only capacity and the read limit
keep a small data set from collapsing into one cell.

## What the ledger itself costs

On `random` with 12 servers nothing can be gained. In a profile of servers and clients together, the ledger
took 3% of the CPU, and carrying the evidence to it up to 2% more. Followers now encode evidence into one buffer, and the
ledger prefetches its table. Each gain is within the noise of our profiles. Sampling queries while nothing moves was
rejected on paper: a new set would take as many times longer to be noticed.

## What it gave, live

These are from before the release: `git show 1a1ed07:docs/placement.md` ends with the runs, their commits and their commands.
[0.3's benchmarks](runs/0.3-benchmarks.md) have the release's.

| on one quiet machine | aim | reached | |
|---|---|---|---|
| `bazaar`, 399 servers, over hashing | 1.8x | 1.56; 1.90; 1.99 | met in two runs of three |
| the same, over hashed Redis | 1.3x | 1.00; 1.27; 1.27 | **missed** |
| every workload at 12 and 48 servers, over hashing | 0.95x | `random` at 48: 0.87; the 15 others: 0.96 or more | **missed**; 8 workloads of 29, one run each |
| the busiest of 12 pinned servers, over the mean CPU | 1.3 | `tallow` 1.30, `bazaar` 1.27, `flash` 1.08 | just met; one run each |

- On `bazaar` at 399 servers the cluster measured 68 to 76 us for a visit and 810 to 960 for an item, so a price of 7.7 to 8.4.
  In the first run the host kept the machine's cores waiting ten times as long as in the others. It is counted all the same.
- The p99 of writes there was 50, 318 and 259 ms, against 30 to 39 when hashed. We didn't find out why. The price leaves out
  time on the disk, and all 399 servers share one.
- `random` moved next to nothing, so its loss is not a wrong price. It is the cost of gathering evidence, or noise: at 12 servers
  the same comparison gave 1.07. One run of 4 s can't tell them apart.
- `bazaar` at 48 servers cut its fan-out from 15.9 to 10.5 with 0.35 moves a query, at a price of 4.8, and gained nothing.
  It was measured from 5 s after a cold start, while it may still have been paying for later gains.

## The metrics and the settings in 0.6

**Is placement paying?** The status and the dashboard show
the visits saved each second against hashing, less the items moved times their measured price. Reads
answered from [a gateway's copies](../docs/operating.md#choosing-who-answers-a-read) are on neither side of that sum. A gateway's metrics have the same:

| `huddle_cluster_...` | what it is |
|---|---|
| `net_visits_saved_per_second` | that figure, over about 10 s; it may be negative while new sets gather |
| `visits_total`, `visits_if_hashed_total`, `visits_spent_on_moves_total` | its parts, since the coordinator last changed its leader |
| `move_price_visits` | the price in force; `move_price` in the status |
| `visit_cpu_seconds`, `move_cpu_seconds` | the measurements behind it |
| `scarcity_price_visits` | what a move must save to get a permit; far above the price, a larger budget would pay |
| `observed_share` | the share of queries that placement learns from; below 1 while heavy traffic saves too little to pay for that |

- **The move budget** starts as `auto`: 7,500 items a minute for each server in a cell, and at least 60,000. It rises
  when a cell is added, and falls when a drained one is removed, as any lower budget does (see below). A cluster
  that was founded by 0.3 keeps its number until you set `auto`. When the budget or the capacity holds the gain back,
  `huddle status` and the dashboard say so, with the command that raises it (`held_back` in the JSON).
- **The price of a move** is measured, from every server's CPU time over the last half minute. It starts
  at 10 visits and stays between 1 and 64. It counts neither latency nor the disk's time. So fix a lower one if
  fan-out matters more to you than CPU, and a higher one if disks or the network limit the cluster.
- **A cell's share.** Whatever the capacity, a cell gathers up to 1.75 times the keys that hashing would give it. In a
  tiny data set it may go further, by 200 keys or by one query's.
- **The read limit** makes a busy cell *shed* sets, by moving them to quieter cells. It starts as `auto`, which
  sheds once a cell's servers are over 45% busy and over 1.25 times the mean. From half of that limit and 1.12 times the mean, it already
  gives away sets that can move whole. `1.5x` instead holds each server to that
  multiple of the mean, on average, however idle it is. The status shows how busy each cell is. A server counts as
  busy by the cores that it may use, or by its whole machine's CPU if that is busier, since much of what the network
  costs is spent outside the process. One that listens on loopback counts only its own CPU.
  Within a cell, routers prefer the replica whose CPU is least busy.
