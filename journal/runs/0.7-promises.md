# The check of the promises, for 0.7

The check records what clients send and get back while real processes fail, and judges each of 165 promises by that record. Those are the promises of the requirements and of 0.6's manual, and the former count without the manual's exceptions.
Models that wrote none of the product made the checks, and ran all but the last, on 2027-01-09, with release builds. **The machine was crowded,** with load averages of 60 to 590 on 32 cores, so a miss of a time limit may be its doing.

## The method

Each job has its own cluster and network namespace. The jobs are:

- the scenarios of [the earlier check](../../checks/promises/check.py), upgrades, the tests of stock clients, and the cases of known bugs;
- random commands, transactions, scripts, flushes and backups on a few keys, under faults. A search must fit each history to one order, and is shown planted stale reads;
- other recorded loads, and drills for single promises and for open bugs.

The last two kinds were written for this check, and aren't in the repository.
"Kept" means only that no case broke the promise. Many promises share their cases, and some have parts that no case covers.

## The earlier result: `e6164481`

Two passes were added up, the second on `a24ea293`. **140 promises were kept, 23 were broken, and 2 were unchecked.** Most breaches were known bugs.
The new ones were old values in a case of bug 3 that had been called fixed, scripts that failed in a drain, `FULL` for a limit in `EXEC`, and writes that the library's limit on memory didn't count.
That model overruled three verdicts: two that it put down to the crowded machine, and one history that fitted only with 70 ms of slack on expiries or without its backup, which it didn't explain.

## The first candidate: `f25214ed`, seed 7040

**149 promises were kept, 14 were broken, and 2 were unchecked. Every loss and wrong answer is [a known issue](../../README.md#known-issues),** in 16 million cases of reads and 1.8 million of saved writes. No verdict was overruled.

The run had 22 minutes, nine jobs at a time, and reached 225 of 648 jobs. It finished 84 of the earlier check's 94 scenarios, 10 of 28 upgrades, and only 35 of 435 cases of known bugs.
Seven of those we started by hand, because they had failed in the earlier run. So the two runs' counts aren't quite comparable, and several known issues had no case.

| broken promise | cases | what happened | bug |
|---|---|---|---|
| A query returns every item, or names the missing | 21,106,730 | phpredis took a failed transaction in a pipeline for an empty one. | 184 |
| A restart costs no right answer | 1,263,238 | After `init` beside three emptied coordinators, a saved key was absent. | 92 |
| A cut-off costs no right answer | 534,363 | A cell that a recovery had given up confirmed a write, which was lost. | 29 |
| An old disk catches up before it answers | 220,406 | Three old disks gave an old value. | 3 |
| Saved data is never lost | 1,488,384 | Two fast clocks deleted a key early. A salvage brought a deleted key back. | 258, 334 |
| The cluster keeps working when machines fail | 1,523,809 | A sound cell stayed down beside a dead one. A cell waited after both survivors restarted. | 369, 191 |
| Other queries go on beside a dead cell | 71 | That sound cell again. Writes to sound cells failed beside four dead ones. | 369, 335 |
| A failed holder of copies delays a write under 0.5 s | 50,755 | A write took 0.96 s beside 21 silent holders, and one took 1.19 s beside a single paused gateway. | 420; none for the second |
| Cluster clients turn to another gateway | 10 | Some stayed with a dead or cut-off one. | 303 |
| A restart takes 1 s for each GB | 7 | 0.23 GB of small items took over 2 s. | 337 |
| A transaction's message is sent after its commit | 1,143,345 | A subscriber missed one, and stayed open. | 410 |
| A rolling restart fails no request | 66,733 | Four writes failed beside a slow link. | 437 |
| A draining cell serves throughout | 13 | 52 writes to one tag got `FULL`. | 208 |
| `simulate` is within 10% of a live fan-out | 85 | It predicted 1.00, and the cluster had 1.22. | none |

| unchecked promise | cases | why |
|---|---|---|
| The required size and rates | 2,690, scaled down | 48 servers ran without an error. At a load of over 450, 399 servers answered only about 20 queries a second, with errors. |
| The README's rates on 32 cores | 0 | It needs an idle machine. |

### The two breaches with no bug

Both came at loads of 330 to 460. We repeated each to look for a cause, and found none, so both still count.

- **The paused gateway.** It was one write of eight, and no election was logged then. The scenario passed once more on each commit. Ten more pauses on this one cost at most 0.33 s, and 17 on `e6164481` at most 0.27 s.
- **The fan-out.** One more run on each commit gave 1.00. For `bazaar`, of which the 10% aren't claimed, `simulate` predicted 1.94 and the cluster had 1.53.

### What the counts leave out

- Two of 831 histories fit one order only with more slack on expiries than the judge allows, which it notes and doesn't count. In each, a script set an expiry and found the key alive, and its writes showed only after that time, by about 10 and 40 ms. That fits time standing still in a script.
- The search gave up on a third. A second search, without its backups, found an order. Those had all ended before its keys were first used, and rightly lacked them.
- With one cell's clocks 2.5 s ahead and no other fault, 194 of 35,341 requests got `UNAVAILABLE`, and with 0.3 s and single faults, 4 of 42,385. `e6164481` had 175 and 3. The manual allows that where clocks disagree, and no answer was wrong.
- The case of bug 272 gave no verdict, since its import took over 50 s. It gave none in the earlier run either.

## The first candidate again, with a new checker

Another model added a checker that replays each history on Redis, and ran 660 jobs on `f25214ed`, with 8.9 million cases of reads and 1.1 million of writes. **139 promises were kept, 24 were broken, and 2 were unchecked.**
It found no new loss. Its new finds are bugs 479, 482 and 483, which 0.6 has too. Two cases failed at a load of over 250, and passed when they were repeated.

A flush of 1.2 million keys ended as `UNKNOWN` after about 20 s with no fault, three times in three on the crowded disk, and never in memory. We haven't traced that.

## After the last fixes: `f87c34ad`

The release has four more fixes, those of bugs 484, 488 and 490 and the second part of bug 480's. The run had ten minutes, at a load of 130 to 200, and began 261 jobs, of which eight gave no verdict.
**144 promises were kept, 19 were broken, and 2 were unchecked. Every loss and wrong answer is a known issue.** The cases of bug 479's two finds now pass.

| breach | bug |
|---|---|
| Lost or old values, in drills of known bugs | 3, 29, 92, 258, 334 |
| A failed transaction looked empty, and a subscriber missed a message | 184, 410 |
| Outages, delays and refusals | 191, 208, 303, 335, 337, 369, 420, 437, 482 |
| A backup had one of two keys that expire together | 483 |
| `simulate` was 11% low and 20% high | 475 |
| One transaction failed beside at most one fault | none; untraced. The run before had five |
| Two restarted servers served without the third | none. In the run before, the logs showed that a spare had taken its seat by then, so that was right. We didn't read this run's |
