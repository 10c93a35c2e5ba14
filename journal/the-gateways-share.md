# Where does a gateway's time go, under real traffic?

**The problem.** On `tallow` with 48 servers, [we were level with twemproxy](runs/0.6-rival.md), and aimed at twice its rate. The gateway took 356 µs a query, which filled seven of its eight threads.
Twice the rival needed about 190. **That isn't reached: the changes here gain about 5%.** We found no design that would reach it.

Unless it says otherwise, a figure is from five cores of a machine with a load of 50 to 270. Two or three gateways ran at the same time, on one core and one cluster of 48 servers, each with its own `--part` of
`builtin:tallow,scale=0.3,hours=3` and 16 clients. *Old* is `50271ebf`. Shares are from `perf record`.

## The account

| µs a query, old | a bare relay | one gathered set | `tallow`, one thread | `tallow`, four threads |
|---|---|---|---|---|
| writing the reply, with cleared pages and the client's wake-up | | 49 | 85 | 66 |
| receiving | | 21 | 33 | 33 |
| short messages sent, with their wake-ups | | 2 | 74 | 46 |
| the rest of the kernel | | 9 | 10 | 25 |
| the allocator and `memmove` | | 11 | 19 | 28 |
| our own code, and tokio | | 35 | 90 | 106 |
| **all** | **75 to 89** | **127** | **312** | **304** |
| messages without keys | 0 | | 5.4 | 2.3 |

- **A short message costs the gateway 15 to 20 µs,** of which a third is waking the other core. Page faults are under 1% of the time, and asking TCP for its room about 1%.
- **`tallow` isn't the gathered case.** Bundles answer 85% of its keys, so a query also has signs, a probe, a loan and a panel. The gateway's own copies answer 2.5%.
- **Our own code is flat.** Signs and hints were 5% of the whole, and no other file had more than 1.3%. Each key is hashed once already, for 0.2%. A query makes about 100 allocations, but none for each key.
- **The values flush the caches.** Each passes through a core's 1 MB about four times. In the bare relay, 1,000 dependent loads from a table of 256 KB took 17 µs after each reply.

So the roofline is about 80 µs for the copies, and 30 more for the further visits, writes and pings of a busy gateway, with no logic at all. On 32 busy cores the kernel alone takes 215, which is above the aim.

## The gateway isn't the only limit

These are medians of three alternating runs of the old code on 32 quiet cores, with 64 clients. CPU is in µs a query, with the part outside the kernel in brackets. No run had an error or a wrong answer.

| | queries a second | servers | gateway | load generator |
|---|---|---|---|---|
| 8 threads | 19,032 (18,992 to 19,384) | 648 (373) | 368 (153) | 156 |
| 14 threads | 18,199 (17,808 to 18,491) | 703 (415) | 456 (202) | 170 |
| 8, with `--copies 0` | 18,051 (17,986 to 18,198) | 725 (427) | 383 (147) | 160 |
| 8, a profile-guided build | 20,527 (19,675 to 20,545) | 582 (327) | 350 (128) | 161 |

**We had written that the gateway sets the closed-loop rate. That was wrong:** with 14 threads it is 59% busy, and the rate falls. All the processes together use 22 to 24 cores, and twice the rate would need 45.

## Each change by itself

| change | the gateway's profile on `tallow`, before and after |
|---|---|
| A bitmap says which buckets of hints and signs have any entry. It takes 0.2 MB, where the pages' headers take 3. | 2.6% to 1.6% for signs, and about 1.4% to 0.5% for hints |
| Signs of shared items are looked up only for the keys that probes have left. At a fixed rate, fan-out was within 0.01 in three sound runs. | about 0.8% less, with sorting and renumbering them |
| The counters of loud items are prefetched. | 1.1% to 0.6% |
| Asking whether a cell is retired takes no lock until one is. | 0.3% to 0.15% |
| A thread keeps 8 spare buffers, where it kept 4: with 16 clients, three replies in four had got a new one. That may keep 3 MB more. A command no longer gets a new input buffer, and three lists get the right size at once. | the C library: 8.3% to 7.8%, together |

With all of them, five closed-loop pairs gave 309 and 298 µs, 314 and 294, 335 and 312, 279 and 270, and 333 and 313.
We measured them neither on a quiet machine nor on `bazaar`.

## Other ways to read

    scripts/read_costs.py OLD NEW --cases hmgets:100:2048 --seconds 1 --warmups 1 --runs 5

Figures are the servers' + the gateway's µs. Those with a *new* are medians of five alternating runs, whose ranges are 10 to 30% wide, and up to 80% for small values. The others are of two runs.

| read | old | new |
|---|---|---|
| one `GET`; with TLS | 14 + 19; 13 + 19 | |
| `MGET`, 100 x 50 bytes; with TLS | 75 + 37; 127 + 51 | |
| 110 x 2 KB; with TLS | 162 + 122; 247 + 236 | |
| 20 x 64 KB; with TLS | 781 + 632; 1,151 + 1,336 | |
| pipelined `GET`s, 100 x 50 bytes | 111 + 49 | |
| the library, with the benchmark's checks: 100 x 50 bytes; 110 x 2 KB | 196 + 139; 201 + 178 | |
| pipelined `HMGET`s, 100 x 50 bytes | 118 + 161 | 134 + 165 |
| 100 x 2 KB | 245 + 288 | 217 + 234 |
| 20 x 64 KB | 1,042 + 809 | 848 + 834 |

`HMGET` was the worst gap. A server now sizes a reply's frame once, where it had doubled it again and again, and a gateway no longer copies a long one.
Small ones gained nothing. Each command still makes about six allocations, which are a quarter of the gateway's time.

## What failed

| tried | result |
|---|---|
| **`splice`,** in the bare relay | 100 to 113 µs for one run of values, 137 for three and 200 for eight, against 75 to 89 for copying. Its client also paid up to twice as much. We had expected to save a third. |
| **A profile-guided build** | 8% more queries, as above, trained for 15 s on another seed of the same trace. **It is the largest gain that we found, and we didn't keep it.** A profile names functions by hashes that change with the compiler, the version and the features, so a stored one would silently stop working. |
| One unit of code generation; that with full link-time optimisation | 277, 274 and 288 µs; 290, 255 and 292; against 309, 246 and 295. The gateway took two and four times as long to build. |
| The bitmap, with the old loop that had no branch | No gain. Each store's address waited for a load, which seems to keep the loads from overlapping. Prefetching, and then a plain filter, cured it. |
| Prefetching a query's own state when its reply comes | 1.7% of the profile before, and 1.7% after. |
| Reading 64 KB at a time for rustls, which asks for 4 | 233 to 221 µs with values of 2 KB, and 1,373 to 1,372 with 64 KB. Small reads are cheap; AES is 19% of a gateway with TLS, and copying 10%. |

To make a profile-guided build, use an `llvm-profdata` of the version that `rustc -vV` names:

    RUSTFLAGS=-Cprofile-generate=$PWD/profiles cargo build --release -p huddle
    # Run a cluster under your own load, and stop it.
    llvm-profdata merge -o huddle.profdata profiles
    RUSTFLAGS=-Cprofile-use=$PWD/huddle.profdata cargo build --release -p huddle

**Not built.** All of this trace's bundles take 79 MB, so one gateway could copy nearly everything that it reads, and visit nobody. That might win the benchmark, but would do nothing for 400 gateways and 4 TB.
An `MGET` with no reference count for each word could save about 2%, but would need a second path through the checks of users' rights.

**A mistake in measuring.** We first ran several benchmarks side by side without `--part`. They wrote the same keys, each with versions from its own start, and so all but one reported stale answers.
