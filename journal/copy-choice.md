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

## Reviewing advice

Wrong advice hid a set for good twice more ([bugs](bugs.md#a-set-that-was-read-just-after-a-start-or-a-bulk-load-never-gathered)), and each time
we mended only the trigger. The root is that the ledger never sees a copied item again, so it can't change its mind.

- **Let all advice expire.** Rejected on paper: the ledger needs up to 16 reads to change its mind. A best-seller would miss that often at
  every router, and a query has several.
- **Let the router overrule the advice** if the item is always read with the same keys. Rejected on paper: so are a few settings that are read with each user's one key.
- **Chosen: the router picks what to review, and the ledger decides** (`crates/placement/src/review.rs`). If the queries that a copy answers mostly have
  one first key in MinHash order, the router drops the copy and ignores advice for 24 reads. A best-seller's queries differ, so it is hardly ever reviewed.

The change in fan-out, with one seed (two for the real traces, in the last two rows):

| first review; each later one | `popular` | `tallow` | `feed` | `overlap` | `ego-facebook` | `online-retail` |
|---|---|---|---|---|---|---|
| never | 0.65 | 1.21 | 3.29 | 0.67 | 1.76 | 4.28 |
| at a lead of 64 reads; twice that; 32 reads long; no rule for queries without an anchor | 0.0% | +0.2% | +2.5% | +12.7% | +3.7% | +1.7% |
| at 256; four times that; no such rule | 0.0% | +0.1% | +0.2% | +1.2% | -1.2% | +2.8% |
| **the same, with the rule** | 0.0% | 0.0% | +0.2% | +0.2% | -0.7% | +0.4% |

    huddle simulate builtin:NAME,scale=0.1 --servers 48 --rate 30
    huddle simulate ego-facebook.trace --servers 39 --copies 200 --passes 50    # 15 passes of online-retail

We had hoped to delete both earlier mends. The first, that a query without an anchor is no sign of sharing, isn't needed for a cure: without it, and with the
first row's reviews, the stock check passed 24 times of 24. It stays because it is three lines and saves 2% on `online-retail`. The second stays because a review relies on it:
it is how a ledger stops advising an item that lies at its anchor.

## Still weak

A copy that was taken because its set was loud isn't reviewed, and stays for as long as it is read. Nor are a mirror's copies.
Only a leader has a ledger, so two reads in three bring no advice. A router counts
every hit as a whole visit, even for an item that shares its visit with others.
