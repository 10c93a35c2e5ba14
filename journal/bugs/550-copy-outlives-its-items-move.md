# 550. With no fault, a bundle gives an overwritten value for good after its item has moved

**Fixed.** A model found it while it tested copies, with keys of one hash. Another then showed it with ordinary keys. Version 0.7 has it too.

**How it showed.** A key with a copy moved, and was then overwritten. Reads of its bundle still gave the old value 10 s and two confirmed writes later. It needed one of two triggers.

- Keys with one hash left in separate moves, by `HUDDLE.MOVE` or a drain.
- A nearly full cell wanted to give a guest back, and also to gather it elsewhere. It offered the key to both cells, and the first move left it in place.

**Cause.** A Release revokes its items' copies, and then waits in the round. Only a *set* of hashes kept the leader from granting them again meanwhile. The end of one move cleared a hash that another still needed.
The holder's refill was granted, and the item left with no further revocation. Its new owner knew of no copy. That set was one of seven containers that each said, for one queue, that an item was changing.

The double offer came from the ledger, which plans evictions and gathering from one view. A comment promised that callers skip what is on offer, and nothing checked it.

**Fix.** The grantor keeps one count (`copies/src/grantor/changing.rs`). Only a `Claim` on that count can revoke, and the claim goes wherever its change goes: through the backlog, the gate and the round.
It is dropped when the change is in the log, or is abandoned. From there the log's own record of pending entries takes over, and then the locks of a prepared share. `begin` leaves out a key that is on offer already.

Three assertions guard this: no counted item is granted, no key is in two moves, and nothing is counted while no change waits. The last is only in debug builds.

| option | why it lost |
|---|---|
| Make the set a multiset | It ends this bug, and leaves seven containers. An eighth was missing, which was [bug 551](551-flush-never-ends-beside-copies.md). |
| One count, with calls to add and to remove | A write can be refused in over a dozen places, and each would have to remember the count. |
| One move at a time for each *hash* | Keys that collide would leave one by one, and an operator's order would time out. |
| Keep the claim until the entry is applied | Followers need the record of pending entries anyway, and a new leader has no claims for what it inherits. |

**Cost.** Each write adds its keys to a table and removes them, under a lock that nobody contends for. We didn't measure that.

**Tests.** `changing_items.rs` in the node's tests moves eight keys of one hash beside a holder that always asks again. It catches the planted `GrantBesideRound`, which opens the same gap. The simulation's `ambushes.rs` runs keys with one hash, gives every plan of a ledger twice, and catches `OfferTwice`.
Both finders' cases pass on real processes.
