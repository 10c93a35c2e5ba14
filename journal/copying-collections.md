# Copying collections, and gathering what scripts read

**A copy holds its item as the cell stores it, and answers by the owner's code. A script that has lately only read is one query.** What is read beside
a write is gathered by moves.

## The problem

A trial of 0.7 as a catalog and a feature store sent the same overlapping pages to 16 cells as strings and as hashes. Strings reached a fan-out of 1.2, and
hashes stayed at 9. A script's reads stayed at 16. There were four causes.

| cause | where |
|---|---|
| A copy held a string's payload. One key with any other command kept its whole query from bundles, and from buying any. | `planning.rs`, `lending.rs` |
| A script read its records by a query that asked only for presence, and placement hears nothing of those. | `Client::records` |
| It then checked them by a commit in every owner, even if it had written nothing. That dates from before queries were snapshots. A commit revokes the copies of all its keys, so even a gathered read would have destroyed its own bundle. | `attempt/ending.rs` |
| No commit carried a summary, so the reads of a `MULTI` that writes paid no rent. | `operation/commit` |

## What a copy holds

The options that lost did so by argument, and weren't built.

| option | verdict |
|---|---|
| the reply of one command on one key | It is small if one field of many is read. But each distinct `HMGET` needs its own copy, rent and revocation, and the owner must keep the commands to refill them. |
| the stored item, and the owner's `commands::answer` | **Chosen.** Types, errors, limits and random choices need no code of their own, since the router sends the seed. The history that stamps keep already had stored items, so a holder answers for the past too. |
| the same, refilled by the write's own commands | A refill would be as small as the write. But the holder would have to run them as the owner's log did, with its time and its seed. |

No new way of revoking was needed. A leader revokes by the key's hash before any entry that names the key, whatever it holds. Rights are checked at the gateway, and LRU's uses go by hash.

**Small** means no pages and at most 64 KiB. That is a hash or a set of up to 512 short fields, or a list or a sorted set of up to 16 KiB. A write to a paged item changes
a page or two, where its refill would send all. Pages also aren't fetched ahead, so the leader's thread could wait for the disk. If a bought copy never
comes, the buyer already backs off and lets the item move.

A write to one field has the whole item sent again, so a shelf now charges a write 0.15 visits more for each further 2 KB. That is derived, and wasn't tuned. Its space is priced by the byte as before.

**`TTL` of a key that expires isn't lent.** A life is counted from the query's time, which must be no earlier than the owner's leader's. A holder whose clock is behind would show more than
was ever set. A first design let such queries borrow anyway, and fall back key by key. But the holder does have the copy, so its sign would never be withdrawn, and each query would pay for a useless probe.
So a query borrows only if under half of its keys need a leader. Overlapping pages that ask every key's `TTL` still gather only by moves.

## Scripts

Only a run shows whether a script writes, but its items must be read first.

| option | verdict |
|---|---|
| Give copies versions, and commit with those. | It was written first, and taken out. A script that writes must visit every owner anyway, so a bundle saves it little, and hides the rent that would have made its commit local. |
| Trust `EVAL_RO` and `no-writes` alone. | Few clients send them. |
| Always try a query first. | Every lock and limiter would read and run twice. |
| **Go by what the script did lately.** | A table of 4,096 counters, by digest. A script goes as a query after one call that only read, or eight after it has done more. |

As a query, it gets neither versions nor its leaders' time. If it then writes or depends on the time, the run counts for nothing, and it begins again the old way. If it wants undeclared keys, all its keys are read again
with them, so that they are one snapshot. After three such runs it takes the old way too. Scripts on the old way, and commits that read two keys or more, now show their reads to the ledgers, for moves only.

Reading the change again found one bug before any test did. After turning back to the leaders, the driver took the declared keys for guesses, which it may do without.

## Measured

One client read random pages through a gateway, from 24 servers on one machine, and checked every reply. Each item was on three pages, except in the last row. After 3 to 12 s of learning, 300 reads were timed.
The programs before (`2cd56dcd`) and after ran in turn, three times each. **The machine had over twice as many runnable threads as cores, so trust the fan-outs, and times only where they differ severalfold.**
The later program also has stamps on, and a second client disturbed its last run.

| a page | fan-out before | after | median ms before | after |
|---|---|---|---|---|
| 100 `GET`s, as a control | 1.0, 1.0, 1.1 | 1.0 in each | 0.6, 0.9, 1.9 | 0.8, 0.9, 1.0 |
| 100 `HMGET`s of two fields | 6.3, 7.8, 5.3 | 1.0 in each | 1.7, 1.8, 4.0 | 1.0, 1.3, 1.4 |
| 20 `HGETALL`s of 4 fields | 1.9, 3.2, 2.8 | 1.0 in each | 0.9, 0.5, 1.1 | 0.9, 0.9, 1.3 |
| 100 `HGETALL`s of 91 fields | 4.2, 2.4, 6.6 | 1.0 in each | 9.8, 8.4, 15.2 | 8.6, 7.5, 7.4 |
| a script of 100 `HGET`s | 8.0 in each | 1.0 in each | 37, 31, 42 | 3.3, 4.3, 8.5 |
| a `MULTI` of 50 `HGET`s and an `INCR`, on separate pages | 8.0 in each | 1.0 in each | 28, 20, 26 | 16, 20, 15 |

Small pages of small hashes got no faster. In the one pair of runs whose CPU was measured cleanly, all processes together took 4.8 ms before and 1.8 ms after for the `HMGET`s, where the control took 1.5. The script took 54 and 3.9 ms.

**Writers pay for revocations, as those of strings do.** Beside the reader of the second row, an `HINCRBY` of any hash took a median of 8.8, 4.8 and 11.6 ms before, and 10.1, 10.1 and 11.8 after. On three hot hashes it took 8.8, 4.3 and 8.8,
and then 11.0, 9.1 and 8.4. How much of that is the stamps' wasn't measured. The reader's fan-out stayed between 1.1 and 1.5 meanwhile, where it had been 4.3 to 6.6.

The same calls went to 24 servers and to a Redis under `MONITOR`, once each, and `simulate` was given the capture. Each page had 50 hashes.

| calls | live fan-out | predicted | predicted before |
|---|---|---|---|
| a `MULTI` of `HGET`s, on 100 random pages of 2,000 hashes | 1.22 | 1.10 | 4.23 |
| the same by a script | 1.05 | 1.07 | it found no queries |
| a script that also writes, on separate pages | 1.03 | 1.00 | it found no queries |

For a minute, scripts and transactions summed 40 balances in hashes, and scripts 40 sorted sets that a list named. Meanwhile there were transfers, renames, moves, ordered bundles and four pauses of a server.
All 3,157 sums were right, and so were 242 reads of a value just written. Only 360 of the sums took one visit, since the writes kept revoking their copies.

## Tests

The fault simulation's `commands` and `collections` workloads run with bundles, and must show that each kind was lent. With `--reads-items` its transactions are read as a script reads them.
It catches a copy that counts down a life, and a holder that runs a command on a later version than it names. No simulated script has two keys, so the tests of `attempt` catch the other two planted bugs:
keeping items from an earlier query, and showing the gateway's time.

## A review

Another model compared 49 forms of read with Redis, by pipelines, transactions and scripts, on 16 keys of all types. Between the reads, keys changed type, grew pages, expired, and were renamed, copied and flushed.
All 22,352 replies agreed, and 488 of the last 800 queries took one visit. It then had a script that bundles were answering write, fail, read the time or a `PTTL`, choose at random, and use undeclared keys.
That script also ran under `WATCH`, behind writes in a pipeline, and as a user who lacked rights. It found nothing, nor did any copy outlive one of 306 evictions. [The review of stamps](stamps.md#a-review-with-stamps-on) added faults.

## What is left

- A commit still revokes the copies of keys that it only reads. So a transaction that reads a page beside a write disturbs that page's bundle for other readers. Sparing them needs care with items that the entry finds expired.
- Such transactions on overlapping pages gather only as far as moves can.
- The buyer doesn't know an item's size, so it pays for a few copies of large collections that never come.
