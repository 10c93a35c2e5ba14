# What limits the main job on one machine, and is 0.8 slower than 0.7?

**The problem.** After 0.8's redesigns, `tallow` on 48 servers was [6 to 9% slower than in 0.7](runs/0.8-reads-again.md), and `bazaar` seemed slower too.
The aims were twice Redis's rate with `tallow` on 48 servers, five times on 399, and 1.2 times with `bazaar`.

**The result. All three aims are missed by far.** Four local changes saved about 5% of the CPU, and bring `tallow` about level with 0.7. A build with a profile answers about a tenth more.
At full load, `tallow`'s p99 is still half as long again as 0.7's, or more. We didn't run Redis beside these, and left idle servers as they were.

Figures are from one virtual machine with 32 AMD EPYC cores, with 64 clients and a gateway of eight threads. **They are of one or two short turns each, and equal builds differ by 5%.**
No query failed, and no answer was wrong. CPU is in µs a query.

    PYTHONPATH=scripts journal/runs/main-job/probe.py 'old OLD' 'new NEW' --counters --trace builtin:tallow,scale=0.3,hours=5,seed=91002

## No thread is full

These are of `719c8426`, before the changes, each beside 0.7. The seeds were 91001 to 91003.

| | queries a second | p99, ms | gateway + nodes + logs | busiest thread of the gateway; of a server | cores in use | threads woken in servers | revocations | messages between servers |
|---|---|---|---|---|---|---|---|---|
| `tallow`, 48, 0.7 | 19,600 | 7.4 | 370 + 576 + 80 | 84%; 37% | 20.6 | 4.8 | 0.18 | 2.0 |
| 0.8 | 18,500 | 13 | 349 + 711 + 83 | 74%; 36% | 21.3 | 4.8 | 0.31 | 2.7 |
| with 14 threads | 18,000 | 17 | 416 + 727 + 83 | 55%; 38% | 21.7 | 4.6 | 0.31 | 2.7 |
| and 128 clients | 18,300 | 39 | 420 + 732 + 83 | 57%; 38% | 22.2 | 4.3 | 0.33 | 3.1 |
| `bazaar`, 48, 0.7 | 10,900 | 22 | 670 + 1,322 + 144 | 76%; 37% | 19.9 | 12.7 | 0.47 | 8.0 |
| 0.8 | 11,500 | 27 | 488 + 1,062 + 147 | 64%; 48% | 17.0 | 10.0 | 0.36 | 6.0 |
| with 14 threads | **3,800** | **122** | 769 + 2,674 + 175 | 12%; 21% | 5.5 | 27.6 | 0.63 | 18.6 |
| and 128 clients | 13,000 | 48 | 504 + 962 + 135 | 53%; 38% | 20.7 | 8.3 | 0.39 | 6.3 |
| `tallow`, 399, 0.7 | 12,300 | 23 | 457 + 1,097 + 201 | 53%; 11% | 18.8 | 12.6 | 0.18 | 4.0 |
| 0.8 | 13,100 | 20 | 439 + 1,304 + 186 | 49%; 16% | 16.2 | 13.4 | 0.50 | 5.3 |

There were no fences. 0.8 repeated 7% of `tallow`'s queries, and 23% of `bazaar`'s.

- **The busiest server limits nothing.** It may have 17 times the mean, but it uses under half of a core.
- **Neither do waits, with `tallow`.** More threads and twice the clients raise no rate. Threads then queue for a core for 1.1 ms a query, though a fifth of the machine is idle.
  So this machine gives about 22 cores to threads that wake so often, and the rate is that over the CPU for a query. Twice Redis's rate needs about 400 µs.
- **0.8's loss is in the nodes' threads:** 135 µs. About 20 were look-ups of stamps, and 20 the allocator. Best-sellers are now copied to servers, and not to the gateway, so a write revokes nearly twice as many copies.
- **One turn of `bazaar` collapsed,** with the rate and the p99 of [a group that has turned hot](hot-keys.md#why-only-a-full-server-now-turns-a-group-hot).

## What each change gains

| change | by itself |
|---|---|
| 1. Postcard's short writes are gathered. | about 2% of the CPU, in an earlier trial on 0.7 |
| 2. The router unpacks a copy's stamp only if that copy is newer than the query. | not timed apart |
| 3. A shelf's look-ups have a loop of their own. | 1.2% to 0.8% of the machine's samples |
| 1 to 3, on `tallow` | 419 + 880 to 400 + 822 µs; 15,500 and 15,100 to 16,700 and 15,100 a second |
| 4. A copy keeps its stamp. | The look-up that it removes was 1.4% of the samples, or about 22 µs. It wasn't timed apart. |
| 5. A group turns hot only once its server has been full for a second, and never a few keys at a time. | 10,700 and 12,100 to 10,700 and 12,300 a second on `bazaar`. Keys turned hot 15 times, where they had 32. |
| 6. `cargo xtask train` builds with a fresh profile. | See the next table. |

**The collapse didn't recur in 80 s of the old rule, so change 5 is not shown to cure it.** It closes the two ways that we found in the code. One pause of a server lowers its cutoff, which counted as full.
And a group whose items are each in about half of the reads passed for "a few keys" again and again. The price is that a holder which really is full spreads its group a second later.

| | `tallow`: queries a second | gateway + nodes | p99, ms | `bazaar`: queries a second | gateway + nodes | p99, ms | cores taken by the host |
|---|---|---|---|---|---|---|---|
| 0.7 | 14,700; 15,300 | 451 + 711 | 10 | 10,000 | 588 + 1,136 | 27 | 2.2; 2.2 |
| changes 1 to 5 | 14,500; 15,700 | 412 + 801 | 16 | 11,300 | 494 + 1,121 | 28 | 1.8; 0.5 |
| and a profile | 16,900; 17,400 | 374 + 680 | 14 | 13,000 | 455 + 916 | 24 | 0.8; 0.1 |

The seeds were 93001 and 93002. The host was busy, and least so for the last row, which flatters it. Beside a quiet run of `bazaar` without a profile, at 11,900, it gains 9%.

The profile is made during the build, so none can go stale. It is trained on other seeds of these very workloads, and **we didn't time other commands with it.**
`cargo xtask dist --trained` packages it. It isn't the default, because it needs an `llvm-profdata` that Rust's usual toolchain lacks, and two builds.

## What failed, or was left out

| tried, on `tallow` unless it says otherwise | result |
|---|---|
| mimalloc, preloaded | Nodes took 762 µs against 765. It had gained nothing in several earlier trials either. |
| Huge pages for the heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 704 against 765, and 3% more queries; 723 with mimalloc's. **It gains, but we left it off.** Once the page cache has filled memory, a fault may wait for compaction, and we had no time to measure that. |
| A time slice of 300 µs for the servers | They queued for 250 µs against 342, and the rate stayed. |
| 16 reads of a revoked best-seller go on to its owner, and not one ([the patch](runs/main-job/knobs.patch)) | 15,900 and 15,000 a second; 11,500 on `bazaar`. Both are within the noise. |
| A busy server turns no key hot, on `bazaar` | 11,900 against 11,300, on a quieter host |
| The history keeps each key's last stamp in its table | No gain. The cost was the wait for the table's memory, and not the walk along the chain. |

We didn't build bundles that are addressed by position, nor ask for stray keys in the first round. Vectored writes and `splice` [had failed before](the-gateways-share.md#what-failed).

## Each remaining cost, beside its roofline

This is `tallow` on 48 servers. The whole is measured. The rows are **estimated** from the largest symbols of one profile, in which 1% of the machine was 16 µs, less what changes 1 to 4 saved.
The floors are estimates too, from [bare relays](the-gateways-share.md#the-account), [a bare message](cost-of-a-message.md) and [a write's floors](a-writes-wake-ups.md#what-is-left-beside-its-floor).

| part of a query | µs | floor | why that is the floor | what would get there |
|---|---|---|---|---|
| the kernel's three copies of 215 KB | 100 | 40 | the server's one copy | `splice`, for a reply that is one run |
| copying values into a reply | 65 | 0 | They could lie framed, side by side. | bundles that are addressed by position |
| look-ups for each key, in servers | 50 | 5 | one look-up for a bundle | the same |
| the allocator | 70 | 10 | a few buffers | the same; buffers that are kept |
| waking threads and switching, in the kernel | 170 | 60 | one visit, one witness, and a tenth of a write | fewer visits for stray keys, and fewer copies of best-sellers |
| the logs' threads | 83 | 30 | a tenth of a write's syncs | a log of our own |
| the rest: TCP, tokio, the router, RESP and the nodes' turns, in which no function has 1% | 540 | 130 | parsing and hashing 105 keys, and a dozen bare messages | a profile, which takes about 130 off; then fewer messages |
| **all** | **about 1,080** | **275** | Redis and twemproxy take 800. | |

Half is cold code with no peak, which only fewer messages would shrink. `bazaar` takes 1,700 µs for five or six requests and a fifth of a write. With Redis's 590 as the mark, no tuning can reach its aim.
