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
| **Over 64 routers take no copies of their own.** | Mirrors had let such routers watch whether a value is steady. Bundles now serve those reads. |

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
