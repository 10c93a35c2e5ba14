# Holding bundles

**How do servers hold millions of copies cheaply, and what does one cost?** A leader pushes each copy in one message, with no log entry, and keeps ten bytes for it.
The holder answers an ordinary read from its copies and from its own cell together. [The policy](bundle-policy.md) says which copies to buy,
and [sessions and fences](sessions-and-fences.md) why none is old.

## The problem

A model said that copies take `bazaar` from 23.6 servers to about 6.5, but only if one costs a tenth of a move. At a third, it is 14.3.
The protocol for copies was built for a few dozen gateways and [mirrors](mirrors.md), each with thousands of copies. At the target a leader has 11 million copies out, with 800 holders.

- A write looked its key up in each session's own table, and each tick looked at every session.
- A copy took a request and a grant. A list was one message, of at most 65,536 copies, every two minutes.
- A mirror answered only on the node's thread, and never for its own cell's items.
- It dropped all its copies when they no longer fitted, and whenever its lease lapsed, so at each election.
- Each cell found out for itself that a holder was dead. `FLUSHALL` took 2.6 s on 18 cells.

## What was built

| choice | why, and what lost |
|---|---|
| **A bundle is read by an ordinary read,** with one more field. | A request of its own would need its own check, fences, dates and path on the reading threads. A key without a copy gets what the cell would say anyway, so no copy ever says "absent". |
| **Each copy is dated by its owner's log.** | The design numbered copies as they arrive at the holder, to keep snapshots whole. But routers already judge their own copies by such dates, and need the owner's name in any case. |
| **One ordered set of records,** each an item's hash and a tag of two bytes. | A hash table of 11 million entries stops the leader for longer than a fence takes whenever it grows. A tree never does, and can be swept from a cursor. |
| **A list gives its session a new tag.** The old one is retired when the last page has come. | That replaces a position for each grant. The end of a session costs nothing at once, since retired records are swept later. |
| **Holders don't report evictions.** | A late report could undo a later grant. A forgotten copy costs one needless revocation at most, and a list is asked for once the records have doubled. |
| **One message for each pushed copy.** | A link already writes all of a turn's messages in one system call, and most batches have one item at 133 cells. Only the first push to a server waits, for its entry on the roster. |
| **Permits are set aside at once, and logged twice a second.** | A set may end within a second. A deposed leader's last half second of copies goes unpaid. Moves stay within the budget regardless. |
| **A follower forwards evidence within 5 ms** if the query wants a bundle. | It used to wait for the next Raft message, up to 250 ms. |
| **Revocations to servers are batched for 2 ms at most.** | Gateways' batches wait up to 50 ms. At the target a leader sends 2,000 to 3,400 revocations a second, which would always have reached that. |
| **Two heralds tell every cell of a dead holder.** | If each leader told all others, one death would cost 110,000 messages at 333 cells. With heralds it is about 1,300, beside the 55,000 that save the fence in 83 panels. |
| **A holder that stops closes its session.** | We had rejected a goodbye, since it could come after the holder had joined again. But a closed session is never opened again, so lateness does no harm. |
| **A server keeps its bundles without a lease,** and only stops growing. | Refilling takes minutes. The price is that a lower capacity must wait until every server has heard of it. |
| **Over 64 routers take no copies of their own.** | Mirrors had let such routers watch whether a value is steady. Bundles now serve those reads. At first this held without panels too, where no bundle holds a whole set, so nothing relieved a loud one. `written_set_limited` showed that, with 3 revocations where it needs 100. |

## What a copy costs

    scripts/copy_price.py target/release/huddle

These are the servers' CPU for one item of 2 KB, on 48 servers and 32 quiet cores. Each is a single run, and the difference of two larger figures.

| sets of 90 keys | a copy, µs | a move, µs | share |
|---|---|---|---|
| 36,000 of each a second; every copy is announced to routers | 19 | 114 | 0.17 |
| 27,000 copies or 2,700 moves a second, as one budget allows | 49 | 200 | 0.24 |
| the same, patched to announce one copy in 15, as a ledger does | 34 | 275 | 0.12 |

The last is nearest to real traffic, and **we still charge a tenth, so the budget somewhat understates the work of copies.** On a busy machine, runs of the first kind ranged from 0.11 to 0.31.
We don't know how much of the last row's gain is noise. In a profile, the leader's logic cost more than the holder's: it finds each item in its table up to four times.
[Eight later runs](the-servers-share.md#what-a-copy-costs) gave 0.06 to 0.13.

## What bundles gain

These are on 32 cores, with 64 clients and one gateway. `--bundle-memory 0` turns bundles off. Rates are of single runs, and no answer was wrong.

| | with bundles | without |
|---|---|---|
| `bazaar,scale=0.2`, 48 servers, 8,000 a second, three runs | fan-out 2.65; a p99 of 4.5 to 5.2 ms, and 5.3 to 5.9 for writes | |
| `bazaar,scale=0.12`, 48 servers, on a host that took away 40 to 50% of the CPU | 11,400 a second; fan-out 3.2 | 3,500; 5.5 |
| `tallow,scale=0.12`, 48 servers, on one that took a tenth | 17,400; 1.4 | 11,900; 1.6 |
| `bazaar,scale=0.12`, 21 servers, which have no panels | 19,200; 4.4 | 18,200; 4.5 |

**Against Redis behind twemproxy, `bazaar` on 48 servers had 0.58 of the rate:** 13,646 against 23,704, at a fan-out of 3.55. That was at `caf4407c`, before [witnesses](witnesses.md).
A query took 26 packets, of which we put about two down to keeping bundles.

**Surges are not shown to be safe.** On the contended host, 5 s at 60,000 a second left both builds nearly stopped for the next 7 s. With bundles it answered 49 a second during the surge, and without them 2,200.
No holder was fenced, so that isn't the cause. Writes are a fifth as many as queries, and aren't shed; they took up to 9 s with bundles and 1.7 s without. We suspect that, and haven't shown it.

Two alternating pairs on 24 servers and ten busy cores differed far less. Offered 10,000 a second, they answered 890 and 730 with bundles, and 1,040 and 910 without. All four had recovered by the next run.
**Bundles didn't pay on those 24 servers.** They halved the fan-out, but a query took the same 1.2 ms of CPU, and the rate was 2,700 and 2,800 against 4,600 and 3,300.

### A wrong guess

One run at 8,000 a second refused 5,315 queries. A router asks for its own copies only when it reads from owners, so we guessed that a loud set had been stuck on one holder.
But six later runs had no refusal. Three of them also asked for such copies at holders, and were slightly worse: a fan-out of 2.73 to 2.80, and 5% more CPU. That was left out.

## What the simulation found

- **A copy could drop out of the count of capacity.** Its old owner revoked it for a move, the new owner pushed it, and the wait for the old owner's new value then timed out. That took it off the shelf, but not out of memory. It showed in 3 seeds of 350.
- **Permits went back and forth for ever.** A ledger bid to fill its purse while that was still half full, but the leader spent only when it was low. It showed in 8 seeds of 80 with panels.
- **A router that takes a holder's word is rarely caught:** in 1 seed of 300, and in none of 160 with three kinds of ambush. We think that heralds and the holder's own reply now bring the fence too soon. A script catches it instead.

## How it is checked

    cargo run --profile checked -p huddle-fault-sim -- --bundles --freezes --ambushes --seeds 16 --plant BUG

With `--bundles` an operator keeps ordering copies, since ledgers buy few in ten seconds.

| rule | planted bug | caught |
|---|---|---|
| a push is recorded | `ForgetPush` | 16 seeds of 16 |
| an overtaken push is ignored | `TakeLatePush` | 13 |
| so is one for an earlier session | `TakePushOfEndedSession` | 2 |
| a list counts only with its last page | `TakePageForList` | 2 |
| copies give way to owned items | `BundleBeyondCapacity` | 2 of 10, with `--bundles` alone |
| copies are dated | `MixBundledCopies` | 17 of 60, with `--bundles --workload transactions` |
| a router confirms the session; a reply has the expiry; a closed session isn't used | `UseUnconfirmedBundle`, `LendWithoutExpiry`, `UseCopyAfterClosing` | by scripts in the node's tests |

The independent audit kills, pauses, freezes and cuts off holders (`failing_holders`, `frozen_holders`, `loud_bundles`), fills them (`full_bundles`),
and counts their visits from a packet capture (`fanout_with_bundles`, `bundle_fanout`).

## What a dead holder costs

On 54 local servers, one follower held 200 keys of all 18 cells. These are single runs on four busy cores.

| the holder | `FLUSHALL` | 60 `SET`s in a row |
|---|---|---|
| there is none | 124 ms | |
| it was stopped cleanly | 107 ms | |
| it was killed | 350 ms | one took 237 ms, one 37 ms, and the rest at most 12 ms |
