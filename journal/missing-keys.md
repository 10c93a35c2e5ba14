# How do keys that don't exist gather with their set?

**The problem.** A page of 100 keys fell from 14 cells to one. With 20 of them absent it stayed on 13, since only a key's home could say that it was absent. Caches and feature stores miss all the time.

**The choice.** A key that keeps being read while absent gets a placeholder, which its cell owns like any item (`cell/src/reading/absences.rs`). It then pays rent, and moves by the usual protocol, so no rule about
ownership, snapshots or recovery is new. In virtual time, that page on 14 cells reaches two servers or fewer (`node/tests/cluster/missing_keys.rs`).

| option | why not |
|---|---|
| The home grants a copy of "absent" to a bundle. | It needs no log entry and no move, so it would be the cheapest. But a holder would then say that a key is absent, and handing a slot over would have to revoke keys that have no record. |
| The ledger charges rent to absent keys, and makes the placeholder when it plans their move. | The ledger keeps only hashes, so it would need a table of names, and a plan would have to wait for a log entry. |
| Routers ask for the placeholder, as `WATCH` does. | Each of 400 routers sees a set about three times, so none of them could tell a page from a stray miss. |
| The placeholders that expiries leave, which last a minute, are renewed by reads. | With a fifth of the target's 100 million live keys missing, that is about 700,000 renewals a second. At ten minutes it is 67,000. |

Those four were only worked out. None was built.

**What it costs.** A replica that sees misses keeps 512 KB of counters. A key that is missed fewer than eight times at each replica in 150 s costs nothing more, and doesn't gather.
One leader makes at most about 5,000 placeholders a second, and in ten minutes at most 2% of its capacity. A new leader starts that count again.

**A trap.** A placeholder's expiry also tells the target of a move how late its key can have expired ([bug 199](bugs/199-move-takes-an-expiry-back.md)). One that simply lasted longer would have claimed an expiry in the future, so it has a flag of its own.
