# Logs of runs

These are records, with our own aims and the misses. Each figure belongs to its commit, and is not brought up to date.
[BENCHMARKS.md](../../BENCHMARKS.md) and [the limits](../../docs/limits.md) say what holds now. Runs that served one decision are in [the journal](../README.md).

| date | release | log | what it has |
|---|---|---|---|
| 2027-01-10 | on the way to 0.8 (`32f7c159`) | [the testers' leads](0.8-testers-leads.md) | what held under faults, what was only suspected, and what nobody tried |
| 2027-01-10 | on the way to 0.8 (`32f7c159`, `9d133ad6`) | [what the last fixes cost](0.8-cost-of-the-fixes.md) | the main job, single commands, commits across cells and rate limiters, before and after |
| 2027-01-10 | 0.8, 0.7 and 0.1 | [the release's figures](0.8-benchmarks.md) | every run behind BENCHMARKS.md |
| 2027-01-10 | 0.8 | [0.8 at Tallow's size](0.8-scale.md) | 399 servers in virtual time only, and the questions that are left for real machines |
| 2027-01-10 | 0.8 (`94db640b`), and `719c8426` | [the check of the promises](0.8-promises.md) | each promise against what clients saw, two soaks, and the tests that changed |
| 2027-01-10 | on the way to 0.8 (`3628a7a0`), and 0.3 to 0.7 | [upgrades after a crash](0.8-upgrades.md) | busy clusters of earlier releases, killed and opened by 0.8 |
| 2027-01-10 | on the way to 0.8 (`084be4da`, `09068f24`) | [reads after the speed work](0.8-reads-again.md) | reads on 48 servers, and `bazaar`'s loss of two thirds |
| 2027-01-10 | on the way to 0.8 (`191384af`), and 0.7 | [reads after the redesigns](0.8-reads.md) | 399 servers, 0.7 and a durable Redis |
| 2027-01-10 | 0.6 and 0.7 | [earlier benchmarks](0.7-benchmarks.md) | the CPU time of one read, writes, and 399 separate servers, as BENCHMARKS.md had them |
| 2027-01-10 | 0.7, and on the way to 0.8 | [what the fixes cost](0.8-costs.md) | reads on one machine, before and after |
| 2027-01-10 | before 0.8's redesigns (`eefb5672`) | [where the time goes](0.8-where-the-time-goes.md) | each phase on 255 machines beside its limit, and which machines were last |
| 2027-01-10 | on the way to 0.8 (`9267772b`) | [399 servers in virtual time](large-run.txt) | the same collapse on one machine, and its control; [the journal](../large-run.md) compares them |
| 2027-01-10 | 0.7 (`6a3e27af`), and 0.6 | [0.7 on separate machines](0.7-scale.md) | the collapse of 399 servers and 400 gateways, and its cause |
| 2027-01-09 | just before 0.7 (`b17ad952`), and 0.6 | [the release's figures](0.7-release.md) | every run of reads on one machine |
| 2027-01-09 | 0.7, and just before | [the release's checks](0.7-checks.md) | upgrades, new seeds of the simulation, and the audit |
| 2027-01-09 | 0.7 (`f25214ed`), and `e6164481` | [the check of the promises](0.7-promises.md) | 165 promises against what clients saw, and each that was broken or unchecked |
| 2027-01-09 | 0.6, and on the way to 0.7 | [what the fixes cost](0.7-costs.md) | reads and writes, before and after |
| 2027-01-08 | 0.6, and just before | [the fault simulation](0.6-simulation.md) | new seeds in every mode, and the five bugs that they found |
| 2027-01-08 | 0.6, 0.5 and 0.1 | [the release's figures](0.6-release.md) | reads on one machine beside Redis, and the CPU time of one read |
| 2027-01-08 | 0.5, and on the way to 0.6 | [writes](0.6-writes.md) | writes, loads, rebuilds and backups beside 0.5 and Redis; a cell of 15 million items |
| 2027-01-08 | 0.6 | [Tallow's size](0.6-scale.md) | 399 servers and 400 gateways on separate machines, with faults, beside bare sockets and Redis behind twemproxy |
| 2027-01-08 | on the way to 0.6 (`69648383` and earlier) | [beside twemproxy](0.6-rival.md) | `tallow` and `bazaar` on 12 to 399 servers on one machine, with default options, against Redis behind twemproxy |
| 2027-01-08 | on the way to 0.6 (`2dec5e39`) | [a new user](0.6-new-user.md) | the manual followed from installing to recovering and upgrading, with common mistakes |
| 2027-01-08 | 0.3 to 0.5 | [the figures behind the sizing guide](sizing.md) | where each constant was measured, and three worked sizes |
| 2027-01-08 | mostly 0.4 | [the figures behind the limits](limits.md) | each known loss, with its release and a link to its runs |
| 2027-01-08 | 0.6 | [the check of the promises](0.6-promises.md) | the same check as for 0.5, with transactions, recoveries and zones |
| 2027-01-08 | 0.6 | [the audit](0.6-audit.md) | all 177 scenarios, and each that failed |
| 2027-01-08 | on the way to 0.6 | [the changed tests](0.6-changed-tests.md) | a model's review of the fault tests that were deleted, replaced or changed since 0.5 |
| 2027-01-05 | 0.4 (`6001281`), and on the way to 0.5 | [the check of the promises](0.5-promises.md) | each promise against what clients saw while real processes failed |
| 2027-01-05 | on the way to 0.5 (`c2a76fd`) | [the audit](0.5-audit.md) | nearly the whole audit, upgrades from 0.3 and 0.4 beside faults, and the cases of earlier releases |
| 2027-01-05 | 0.4, and on the way to 0.5 | [the fault simulation](0.5-simulation.md) | bad disks beside replacements, upgrades and stand-ins, before and after the fixes |
| 2027-01-05 | 0.4 (`29d4e57`), and 0.3 | [120 machines](0.4-machines-120.md), [curve-120.txt](curve-120.txt) | rising rates on 120 separate machines, against hash placement and Redis behind twemproxy |
| 2027-01-05 | 0.4 (`d998f6b`) | [five minutes](0.4-five-minutes.md) | 90,000 queries a second on 120 separate machines, through a loud set, a surge and lost machines |
| 2027-01-05 | 0.4 (`d998f6b`), 0.3 and 0.1 | [benchmarks](0.4-benchmarks.md) | 12 and 399 servers on one machine, with default options, against hashing and the earlier releases; two real traces; TLS. [0.4.csv](0.4.csv) has every run but those of TLS |
| 2027-01-05 | 0.4 (`d998f6b`) | [large clusters on one machine](0.4-scale.md) | background work with up to 1,000 servers and 400 gateways; a thousand servers while some die; cold caches, a restart and a rebuild |
| 2027-01-05 | 0.4 (`c8583e5`, `44c3d3c`), and 0.3 | [48 machines](0.4-machines-48.md), [peak-48.txt](peak-48.txt) | rising rates on 48 separate machines, against Redis behind twemproxy |
| 2027-01-05 | the same | [peak-48-more.txt](peak-48-more.txt) | `flash` on the earlier commit, and at a fixed rate; a hot key; one set with half of all queries; 12 routers against 396 |
| 2027-01-05 | 0.4 (`44c3d3c`), and 0.3 | [peak-120.txt](peak-120.txt) | 120 separate machines in a closed loop: the default budget against an ample one, 0.3 and twemproxy |
| 2027-01-05 | 0.4 (`0bbf9a8`) | [placement](placement.md) | simulated fan-out against rival policies, budgets and prices; real traces; workloads written to hurt |
| 2027-01-04 | 0.3 (`1a1ed07`, `224c335`) | [benchmarks](0.3-benchmarks.md) | 12 to 399 servers on one machine, against hashing, Redis, 0.1 and 0.2; two real traces |
| 2027-01-04 | 0.2 and 0.3; each run names its commit | [large clusters](0.3-scale.md) | 48 and 400 separate machines, a thousand servers, cells of 9 million items, hints, and rates of moves |

## The data of 0.3

Every run in [0.3's benchmarks](0.3-benchmarks.md), in the order made. Each file is from one machine, so ratios are taken within a file.

| file | commit | what it has |
|---|---|---|
| [first.csv](first.csv) | `1a1ed07` | Huddle and hash placement. The machine lacked Redis, so each round ended where Redis should have started. |
| [second.csv](second.csv) | `1a1ed07` | Huddle again, with new seeds, against the systems that the first had left out |
| [small.csv](small.csv) | `224c335` | 12 and 48 servers. Two runs outran their trace, and were made again on a longer one. The last has no partner, since time ran out. |
| [costs-0.2.jsonl](costs-0.2.jsonl) | `0b89cd0` | 0.2's runs of faults, TLS and watching |

    scripts/report.py journal/runs/{first,second,small}.csv    # the tables
    scripts/report.py --csv results.jsonl                   # such rows, from runs of your own

`passes` is how many times the run went through its trace. `probes` has each rate that the search for the peak tried, as
`thousands a second:p99 of reads in ms`, and then `w` with the p99 of writes, and `e` with any errors.

`machines-48.txt` and `machines-48-hashed.txt` are what `scripts/machines.py merge` printed for [the run on 48 machines](0.3-scale.md#tallows-rates-all-at-once).
Its moves a second there leave out the four servers that were destroyed; the first line has the cluster's own count.
