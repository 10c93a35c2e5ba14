# Who should hold copies when there are hundreds of routers?

Mirrors are gone, and [bundles](holding-bundles.md) do their work. Commit `7597c751` still has them.

**The problem.** A router's own copy saves a whole visit, but a write must reach every router that has one, and all of that
falls on one leader. With 400 routers on `tallow`, each reads a best-seller [2.7 times between writes](best-sellers.md), so
copies don't pay, and the best-seller's cell must answer every read. A written set that is loud has the same trouble.

**What was chosen.** Both kinds of holder. Up to 64 routers there are only their own copies.
Above that, a few servers hold copies for all routers, as *mirrors*. `--mirrors on` and `off` override that.

## The design

- **A mirror is a router's cache inside a server** (`copies/src/mirror`). Its leases, revocations and refills are a router's,
  carried in messages between servers. So a leader has no second protocol, and nothing new can make a copy stale.
- **Nothing is assigned or announced.** All routers put the servers in one order, followers first, and use the first few: the *width*.
  Every mirror holds every mirrored item, so one visit serves a loud set and the best-sellers together.
- **It fills by reading through.** It says at once that it lacks a key, the router asks the owner, and the mirror gets a copy meanwhile.
  It declines an item whose copies haven't paid for their writes.
- **A router mirrors** what an owner calls shared, where that saves a visit, and what it finds loud (`placement/src/mirrors`).
  It takes its own copy only once the values from mirrors have been steady enough.
- **The width** follows the mirrors' share of the read work and the load that they report. Each also reports how many mirrors its upkeep would allow.

We rejected on paper a group of mirrors for each set, named by its owner. A scattered set has many owners, which would have to agree.

## On 48 one-core machines

Twelve more machines held the clients: as 12 gateways, or as 396 routers with `--bench="--direct --clients 33"`. Each figure is one run of
`scripts/peak.py`, with `--gateway="--mirrors on"` or `off`. No answer was wrong. The machines are noisy, and the runs were on two sets of them.

    'builtin:tallow,scale=0.5,hours=2 --rate 13000 --warmup 24 --seconds 16'
    'key.trace --value-bytes 256 --rate 80000 --climb --warmup 0 --seconds 32 --step 4'
    'half.trace --rate 32000 --climb --warmup 0 --seconds 32 --step 4'

In `key.trace`, one key is read 1,000 times for each write. In `half.trace`, one set takes half of the queries, and one query in 50 writes.

    import random
    r = random.Random(1)
    open("key.trace", "w").write("".join("a\n" + ("!set a\n" if r.random() < 0.001 else "") for _ in range(200_000)))
    with open("half.trace", "w") as file:
        for _ in range(60_000):
            first = 0 if r.random() < 0.5 else 50 * r.randrange(1, 300)
            query = r.sample(range(first, first + 50), 40)
            print(*query, file=file)
            if r.random() < 0.02: print("!set", query[0], file=file)

**With 396 routers, mirrors carry a hot key and a loud set further.** A climbing run gives the last step before queries failed, and its p99.

| 396 routers | no copies of any kind | own copies alone | with mirrors |
|---|---|---|---|
| `key.trace` | 30,000 at 893 ms; 10,000 at 20 ms | 18,000 at 131 ms | **45,000 at 14 ms**; another run 55,000 at 30 ms |
| `half.trace` | 15,000 at 43 ms, where the run ended; fan-out 4.6 | failed at 7,500 | **22,000 at 43 ms**; fan-out 1.0. An earlier build 18,000 at 15 ms |
| `tallow` at 12,000: p99 of reads; of writes (`4ad977f`) | | 65; 82 | 38; 43 |
| `tallow` at 13,000 | | both runs failed a quarter | one run had a p99 of 34 ms, and **two failed a fifth or more** |
| `bazaar,scale=0.3,hours=2` at 5,000: p99 | | 58 | 82 |
| `flash,scale=0.5,hours=2` at 12,000: p99 | | 17 | 12; and see the last of what is left |

The builds are from `0f999d2` to the one that has this entry. The aim was five times what one cell can serve. The hot key has 4.5 times its rate within
20 ms. The set has about three times, if we take 7,000 a second for one cell: without copies it was being split by then.
At 12,000 of `tallow`, an earlier build (`623bbe2`) failed both with mirrors and without. So we haven't shown that mirrors raise its peak.

**With 12 gateways, their own copies win.** A loud set needs as many mirrors as there are gateways, so mirrors save the leader nothing, and cost a visit.
These are earlier builds.

| 12 gateways | own copies | mirrors alone | both |
|---|---|---|---|
| `flash,scale=0.5,hours=2` at 19,800 a second: p99, ms (`623bbe2`) | 104 | 3,617 | |
| `bazaar,scale=0.3,hours=2` at 6,000: p99; a leader's messages to peers a second (`623bbe2`) | 73; 494 | 893; 1,314 | |
| the same at 7,000 (`22347cb`) | 208; 595 | | 221; 1,144 |
| `key.trace` at 90,000: p99 (`0f999d2`) | 38 | | 156 |

The mirrors of `623bbe2` also had the first fault below, so the first two rows overstate their loss.

## In `simulate`

It has the production choosers. Leases cost nothing there, and no server is ever full.

    huddle simulate builtin:tallow,scale=0.5,hours=1 --servers 399 --rate 150 --move-budget 60000 --routers 400 --mirrors off

| 399 servers: fan-out; revocations a query; busiest server over the mean | `--mirrors off` | default |
|---|---|---|
| `tallow`, 400 routers (3.8 in 0.3) | 2.97; 0.79; 2.7 | **2.76**; 0.32; 2.5 |
| 200 routers | **2.04**; 0.63; 2.7 | 2.63; 0.89; 2.5 |
| 100 routers | **1.71**; 0.44; 2.6 | 2.15; 1.36; 2.4 |
| `features,scale=0.3 --rate 90 --move-budget 900`, 400 routers | 8.33; 1.37; 2.5 | **6.49**; 0.39; 2.3 |
| `contended,scale=0.5,hours=1`, 400 routers (1.83; 0.14; 5.2 with `--read-limit off` too) | **2.50**; 0.25; 3.2 | 2.94; 0.26; 2.7 |

## What failed on the way

| what we had | what happened | now |
|---|---|---|
| A full holder admitted an item only if it was read twice as often as the coldest | Past loud sets kept their counts, and a new one missed 26 of its 150 reads. Routers' copies had this too | An item whose reads have stopped is worth nothing |
| One decline sent an item to its owner for 32 reads | One unlucky mirror undid the others' work: fan-out 4.0 in `simulate`, against 3.8 without mirrors | Most mirrors must decline |
| Each router tried its own copy first | 396 trials filled the leader: the hot key failed at 30,000 a second, with mirrors or without | A router first watches whether values change |
| An own copy needed 3 steady reads, not 6 (`81cbbec`), which `simulate` preferred with 100 routers: 1.89 | `half.trace` failed at 6,000 a second | 6, and more for a louder item |
| As many mirrors as the share of reads asked for: all 48, for the hot key | That is three messages for each, at every write. It failed at 30,000 a second | One cell's revocations limit the width: 35,000 |
| A read waited 10 ms for a write's new value | One slow write sent the readers to the leader, which made the next write slow. It carried 35,000 a second | 50 ms: 55,000, with all else the same |
| The width came from a model of costs alone | On these machines a visit costs more than the model says, and `tallow` at 14,000 was overloaded, we think at its few mirrors | Mirrors' own load corrects it |
| Fills had their own messages, and a router its own test of loudness (`fce1442`) | They worked, but routers' copies came to need the same | Deleted |

A read that waits for a write's new value sends nothing: the mirror asked for that value when the write revoked its copy.

## What is left

- **One leader still deals with every mirror.** Reads grow with the width, and so do writes, so its work grows with the square. Revocations
  aren't batched or relayed. We think that this is the limit in both traces above. Past it, most reads go back to the owner, which keeps writes slow, and no climbing run recovered for long.
- **`tallow` still fills one cell** at about 13,000 a second, while the median server is 40% busy. We didn't find why. Only a leader says which items are shared, so a full one may teach routers too slowly.
- **A set that comes and goes within a second is never seen** by a router that gets 30 queries a second. On `flash` and `bazaar` with 396 routers,
  mirrors change nothing. Only the owner could tell in time.
- **Items that are written every few reads gain nothing.** On `contended` that is 6 reads, which no copy can pay for, and trying mirrors adds 0.4 to its fan-out.
- The limit of 64 routers is a guess between 12 and 396. `simulate` prefers own copies up to 200, but it can't see a full leader.
- With `--threads` above one, a mirror still answers on the node's thread.
- In one of two runs of `flash` with 396 routers, 1.2% of queries failed throughout while no server was full. It didn't happen again, and we don't know why.

## How it is checked

`cargo xtask sim` has a mode in which routers use mirrors. It catches a mirror that keeps a revoked copy, and one that keeps copies beyond the capacity:

    cargo run --profile checked -p huddle-fault-sim -- --mirrors --seeds 300 --plant MirrorKeepsRevoked

The independent audit kills, pauses and cuts off mirrors (`failing_mirrors`, `mirror_leases`), counts their visits from a packet capture
(`fanout_with_mirrors`), and notices a mirror whose clock has stopped (`sabotaged_mirror_leases`).
