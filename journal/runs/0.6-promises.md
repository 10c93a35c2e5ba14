# The check of the promises, for 0.6

[The check](../../checks/promises/check.py) records what clients send and get back while real processes fail, and judges [each promise](../../checks/promises/LIST.md) by that record.
A model that wrote none of the product made these runs, on 2027-01-08, with release builds. Every run is listed, and none was repeated to make it pass.

## The result: `343a9505`, seed 62332

This is the release's program. All 94 scenarios ran once, eight at a time on 24 cores, at first beside [the audit](0.6-audit.md), and were scheduled up to 2.3 s late.
**Of 125 promises, 119 were kept, 4 were called broken, and 2 had no case. No write was lost, and no answer was wrong,** in 8.5 million reads of keys, 824,000 saved writes and 238,000 transactions and queries on lists.

| promise | what happened | whose fault |
|---|---|---|
| K4 | An import whose gateway was killed while its keys moved wrote 1,348 of 1,440 items, and failed saying so. The next import copied all. | The product's. It fits [bug 155](../bugs/155-restore-writes-a-key-twice.md), which is open. |
| N6 | Placeholders took 3.15% of the capacity, where 2% was promised. On `50271ebf` they took 2.84% with four kills, and 1.81% with none. | The product's: each new leader starts the count again. The manual now says so, and the code is unchanged. The check still asks for 2%, so it still fails. |
| P33 | Twice, two servers restarted together, and served without the dead third. | The check's. It waits longer on a late machine, and the logs show that a spare had taken the seat first. One more run of `death`, on a quieter machine, kept it. |
| G21 | A connection that never logged in seemed to last 18 s, and not 10. | The check's. It looked only after its other steps, which wait longer since bug 204's fix. A thread now notes the close, with the same limit. It saw 10.0 s. |

G25 had no case, since the near zone's servers were short of CPU. X17 had none of cached copies beside panels, though its other checks passed.
That scenario of G21 also looked for passwords in the wrong gateway's slow log, configuration and clients. It now asks the one that was given them.

A run on `ad2d1ab2`, with seed 62322, was stopped after 21 scenarios to make room for this one. Its only breach was the same false alarm of P33.

### The list, and ten new scenarios

The list now follows the rewritten manual. O7, a rolling upgrade, was withdrawn. Rows that said the same were joined, with all their checks, so the earlier runs below count more promises:
B5 (P5, G3), B10 (P8, T1), B11 (G2), P1 (P4, G14, L1), P6 (O3, N9), P9 (P41), P10 (P14), P11 (O1), P16 (U4), P19 (G8, G9, G11, G19, X15), P21 (G10, X6), P23 (P24, C2), P25 (P27), P29 (U5), P31 (G15, N8), P33 (O8), X1 (X2, P18, P20), X5 (X18, G5), X7 (P22, P35, P36), X8 (U1), X12 (K1), X17 (P37, N10), G1 (E1), G20 (S1), S2 (S3), O2 (V9), O15 (O16, G22, G23), O18 (E12, D4), V1 (P42, O9, O11), V2 (O12), V3 (O10), K4 (D5).

Ten scenarios are new, for N4, N6, N7, N11, E8, E12, E13, E14, P14 and D6. None has been shown a planted bug. Three changed after their first trial:

- `other_formats` hadn't allowed for the checksum of a folder's identity.
- `tool_defaults` expected lines like `a,b c,d` to be refused as ambiguous. They are read as a trace on purpose, and the tool says so. It now gives another log.
- `bundle_limits` made only 1,097 copies on a budget of 400, when each order spanned the cells. With one owner for each order, it made exactly 4,000.

The rest of this page has the earlier runs, oldest first.

## `a50734e`, seed 1: the promises of 0.5

The check had been ported to 0.6, and never run whole. Two or three scenarios at a time shared three cores, and were scheduled up to 1.04 s late.
Of 116 promises, **109 were kept, 3 were called broken, and 4 weren't exercised.** No answer was wrong, and no write was lost. Each breach was the check's own mistake.

| promise | what happened | the change to the check |
|---|---|---|
| B16 | In six scenarios a `SCAN` that failed closed its connection. A gateway now does that to a client that names no library, [for phpredis's sake](../../docs/gateway.md#errors). | The scanner names a library. A closed connection is still a breach. |
| K4 | The string that an import had to skip took 1 MiB and a byte, which now fits. | It takes 16 MiB and a byte. |
| P33 | Two servers restarted together, and served without the dead third. But the scenario waits longer on a late machine, and after 25 s a spare had taken the seat. | For three runs, a restart over 24 s after the death was no case of `pair_waits`. A review found that weaker, so it has its old form again, and can give this false alarm on a very late machine. |
| O19 | The scenario never started, since it wrote its seeds over another option. | It finds the option by its name. |

P7 and G25 had no case on so busy a machine, and P14 has no scenario any more.

Reading the port showed three more things. The judge still took a key that a failed `MSET` didn't name for written, so nothing checked that a write fails as a whole; `fails_whole` now does.
O7's row had been deleted, and is back as withdrawn. And `limits` accepts an error that names no key for a read that passes the limit on a reply, which we left.

## The promises of 0.6

The list lacked 39, which now have the letters X, V, D and U. Their 29 scenarios leave the earlier ones' load as it was.

- **Transactions** need a judge of several keys at once. A search for an order, as the judge of one key makes, would be too slow. Appends of unique tokens reveal the order, so one search for a cycle
  judges 19,000 transactions of a run. Eight scenarios play the faults of the earlier ones under this load. A bank's total and three such rules cover the commands that can't append.
- **Recoveries** strike one cell of four. Its record is judged twice by the earlier judge: as it is until the recovery, and then with all that the plan gave up turned into writes of unknown outcome.
  So a salvaged write may seem to arrive late, and that isn't noticed. Transactions that span the struck cell aren't judged, since the plan promises nothing for them.
- **Aims for rates and tails** under faults aren't in the list. They need a quiet machine, and the benchmarks measure them.

On `a50734e`, 18 of those scenarios broke seven of these promises. All seven were known to be unbuilt.

| promise | what happened |
|---|---|
| X11 | Of transactions that met their keys' expiry, 27% saw only some of them expired ([bug 192](../bugs/192-expiry-in-mid-commit.md)). |
| X14 | Keys of one tag began in two cells. |
| U2 | Two cells had two seats in one zone, 90 s after the third zone had returned. |
| U3 | One broken link cost three sound servers their seats. |
| U4 | A death during a planned replacement stopped the cell. |
| U5 | Each command on a cell that had been dead for 12 s took 2.8 s to fail. |
| U6 | The status exited with 0 while a cell was down. |

Two checks were wrong at first. `restored` compared keys that had expired since the backup, and `acts_once` took a generation's name for a number.
We also expected a dead gateway's locks to cost a visible wait, and required one. The longest was 0.04 s, so the scenario now requires writes that were in flight.

## The new checks can fail

| planted bug, in a debug build | scenario | checks that objected |
|---|---|---|
| `ReadPastLock` | `atomic_locks` | `no_part`, `serial`, `rules` |
| `SwapChangedItem` | `atomic_locks` | the same, `atomic` and `durable` |
| `CutBesideShares` | `atomic_backups` | `no_part`, `serial`, `rules` |
| `WholeFromOneDisk` | `recover_two_dead` | `plan`, `only_the_plan` |
| `CompleteWithoutLease` | `recover_two_dead` | `only_the_plan` |
| `AbortShareOnTimeout` | `atomic_leaders` | `atomic`, `durable`, `serial`, `rules` |
| `DecideCancelledCommit` | `atomic_locks` | `atomic`, `durable` |
| `RepeatUnknownWrite` | `atomic_cuts` | `once`, `serial`, `rules`. `atomic_leaders`, which we tried first, missed it. |
| `MixCopies` | `atomic_copies` | `no_part` |
| `MixOwnersAnswers` | `atomic_locks` | `no_part`, `serial`, `rules` |
| `UseUnconfirmedCopy` | `atomic_frozen` | `serial`. Two earlier forms missed it: a gateway that is cut off serves nothing, and one that hears all is told first. It must miss only its revocations. |

## `7982882f`, seed 1: a wrong answer

Bug 192 had just been fixed. We ran 14 scenarios, among them the eight that play the earlier ones' faults beside transactions.

**X11 was still broken, in queries.** None of 1,686 writing transactions saw only some of its keys expired, but 24 of 879 that only read did. A plain `MGET` did too, and it took no fault.

`zone_link` objected as well, by its own mistake: it had put all three of the coordinator's hosts in one zone, which the guide says not to do. With one in each, it passed here, and still failed on `a50734e`, as did `zone_away`.
Nothing else was broken.

## Parts of the check, as changes came

| commit | seed | scenarios | result |
|---|---|---|---|
| `ead442df` | 2 | 12, of replacements and zones | U2, U4, U5 and U6 are now kept. Only X11 is broken, as before. |
| `197b069b` | 2 | 4 | X11 and X14 are now kept. |
| `72be16a6` | 2 | 4, of disks and power cuts | **`disks` broke B6, and we don't know why.** |

In that run, all three servers of one cell counted 591 items for 30 s at rest, while `KEYS` and `HUDDLE.LOCATE` found 590 there. Every recorded read and scan was right.
It may be a placeholder that the scenario doesn't expect, a count that has drifted, an item with two owners, or a key that `KEYS` missed. The table had just begun to defer its leaves.
The disks were in memory, and are gone. We ran that seed once more to look for it, and it didn't recur. The check now keeps the disks in that case, and notes whether the difference outlasts a placeholder.

## The whole check

Each run had all 63 scenarios, nine or ten at a time, on 32 cores that other tests also used. P14, O7 and D6 have no scenario.

| commit | seed | minutes | kept | broken | no case |
|---|---|---|---|---|---|
| `797aca8f` | 61645 | 9 | 152 | none | G25, since the near zone's servers were short of CPU |
| `b53175d0` | 61655 | 8 | 150 | none | G25; C3; and P33's wait of a pair, since the machine was too late |

The first judged 9.3 million reads of keys, 964,000 saved writes and 397,000 transactions and queries on lists. The second, on a busier machine, judged 7.3 million, 717,000 and 183,000.

**The check missed two bugs** that `797aca8f` had, and that the simulation found meanwhile: 196, a lost write, and 197, a torn query.
No client of ours sets an expiry that has passed, which 196 needs. And 197 needs clocks that differ by milliseconds, and all but one of our scenarios share one time of day.

## `093fa86e`, seed 61742: a wrong answer

Another model ran all 63 scenarios once, after the fixes of bugs 197 to 199. They took 8 minutes, ten at a time.
**149 promises were kept, 4 were called broken, and 3 have no scenario.** There were two breaches, and no write was lost.

| promises | what happened |
|---|---|
| X2, X6 and X12, which share the check `rules` | In `atomic_tangle`, one pipeline of `GET`s saw half of a transfer. This is [bug 202](../bugs/202-doubt-splits-a-pipeline.md), since fixed. The promise that it really breaks is X4, whose row doesn't name that check, and which so counts among the kept. |
| B6 | After `tangled_orders`, a cell at rest counted 468 items, and had 465 keys. This is [bug 201](../bugs/201-one-item-more-than-keys.md) again. |

We started the second cluster again from copies of its disks. The difference stayed while moves were paused, and was gone 2 s after `RESUME`. Every gateway found the same 1,474 keys before and after.
That fits stranded tombstones, though we didn't read the records themselves.

On this build we also repeated a tester's runs that had shown torn queries and unequal times to live. Neither recurred, in 32,750 reads with one clock, and 14,014 with cells 150 ms apart and servers up to 60 ms off.

## `69648383`, seed 62036: a missed message

The list gained 24 promises, with the letters N and E, and the check 21 scenarios. The earlier ones kept their load and their judges.
With `BundleKeepsRevoked` planted, `bundled_crashes` fails, and with `MixBundledCopies`, `atomic_bundled_cuts`. The judges of collections and eviction have only been shown doctored records.
`kinds_reshape` failed its first trial, since our load lacked the 1,200 keys that `new_cell_fills` counts on. We added them.

All 84 scenarios then ran once, in 11 minutes. **168 promises were called kept, 2 were broken, and 10 have no scenario.** No write was lost, and no read of a key was wrong.
Both breaches came in `users_and_messages`, when gateways started before the servers.

| promise | what happened |
|---|---|
| E9 | A new subscriber heard one message, missed the next, heard the following 278, and wasn't closed. Another gateway's subscriber heard all. Those two were sent before its subscription was confirmed. We didn't find the cause. |
| B16 | The gateways closed connections on which 15 commands waited. This is bug 204, which this scenario's first trial had found. |
| E7, which counts among the kept | Two `PUBLISH`es on such connections were delivered afterwards. So we forbade `PUBLISH` to `default`, and sent one to a gateway that had started out of its servers' reach. **It was delivered in six tries of six.** Forbidden `SETNX`, `EVAL`, `FLUSHALL`, `CONFIG SET` and `HUDDLE.ADMIN` never ran. No scenario sends a forbidden `PUBLISH`. |

**`power` didn't finish,** and we didn't repeat it. The check's own `umount` found a disk busy, probably with the check's sampling of its size.
Its record has no breach, but its keys weren't read back at the end, so B2, P2 and P12 rest on a part of it. Three other scenarios play the same faults, and passed.

The run judged 21.5 million reads of keys, 1.8 million saved writes, and 1.1 million transactions and queries. Bundles answered for 1.9 million keys within half a second of a fault.
Redis gave the same replies to 63,783 commands on collections, and 2,221 of those replies were over 16 KiB. Eviction took 6,941 recorded values with an expiry, and none without.

P14, O7, D6, N4, N6, N7, N11, E8, E12 and E13 have no scenario. The list still lacks the newest promise, that a policy of eviction gets `OK` only once every server has heard of it.

**After the fix of [bug 207](../bugs/207-messages-at-a-start.md),** we ran two scenarios once more, on `71b8be40` with the same seed. We didn't repeat the whole check.
The forbidden `PUBLISH` was delivered in none of five tries. `users_and_messages` kept E7 and E9, though the gap was seen only once, so one run says little of it. **B16 is still broken,** by bug 204: 30 waiting commands got no reply.

`power` finished with no breach, and its keys were read back. The check now samples no disk's size while it unmounts one or forks a client. We inferred that cause of the busy disk, and didn't reproduce it.
