# Which items a router copies

**The problem.** A best-seller is read with every set, so no move helps it, and it costs a visit
each time. A copy saves that visit, but there are few copies, and a write must revoke each one.

**What was chosen.** The owner advises, and the router decides.

- The ledger calls an item *shared* when its best cell would save it less than half of what it
  pays. The owner sees every router's reads, so it knows this first. Each write counts against it.
- A router asks for a copy at the next read. If the copy is revoked before it has answered five reads ([at first two](best-sellers.md)),
  the router doubles the reads that it waits next time, up to 256. If it paid, it halves them.
- When the copies are all in use, a newcomer must be twice as hot as the one that it replaces.

| `--servers 399 --read-limit 200 --evidence-bytes 16384`, 8 routers | no copies | `--copies 2000` |
|---|---|---|
| `popular` | 2.43 | 1.03 |
| `tallow` | 2.90 | 1.51 |

Of the half visit that is left in `tallow`, 0.3 is stray items, which nothing can help.

**Rejected on paper,** and [taken up in 0.4](loud-copies.md) for loud sets. A router could judge alone, from the rent that it sees. But it would copy the
items of every new set, and a copy hides its reads from the ledger, so the set would never gather.

**A mistake that did just that.** For one commit (`cad2368`) an item at its own anchor counted as
paying rent that nobody claimed. After a few hundred reads, gathered items were advised, and took
the copies from the best-sellers: `tallow` went from 1.49 to 1.87. The mean server's reads fell from
78 to 75, which gave it away.

**And a slower one.** An item that was advised while it waited for a permit was copied again after
its move, for ever. On some seeds such items crowded out the rarer best-sellers, and `popular` rose
to 1.13 (`8956a2e`). Advice now holds only while the cell that gave it owns the item, and none is
given while an item's queries agree on an anchor.

**Few cells gave no advice.** On three cells, an audit saw a restarted gateway stay at 1.7 to 1.85
servers a query, beside 1.5 to 1.65 for one that had kept its copies. Another cell seemed to claim a
best-seller's visits, and then the sets at its owner voted that rent away, so it was neither moved nor
copied. Rent that is voted away now counts as unclaimed. This makes a trace like that audit's:

    import random
    r = random.Random(1)
    for query in range(200_000):
        first = r.randrange(40) * 30 + query // 1500
        print(*r.sample([(first + n) % 1200 for n in range(32)], 24), *r.sample(range(1200, 1206), 3))
        if r.random() < 0.01: print("!set", r.randrange(1200, 1206))

| `huddle simulate TRACE --copies 2000` | 6 servers | 9 | 12 |
|---|---|---|---|
| `7db1288` | 1.49 | 1.56 | 1.68 |
| with the change | 1.06 | 1.09 | 1.03 |

Of fifteen other runs, with one seed each, thirteen changed by under 1%. Two got worse, at `scale=0.3`
on 120 servers with no copies: `overlap` from 2.95 to 3.02, and `flip-flop` from 10.2 to 10.6.

**Still weak.** Only a leader has a ledger, so two reads in three bring no advice. A router counts
every hit as a whole visit, even for an item that shares its visit with others.
