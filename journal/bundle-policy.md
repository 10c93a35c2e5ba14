# Which copies make a bundle

**The problem.** With moves alone, a query of `bazaar` touches 23.6 of 399 servers, and 14.5 of those because the budget is spent.
A model showed that read-only copies on single servers would bring that to 6.7. But it let every decision see every read.
In a real cluster an owner sees no read that a holder answers, and a router knows six keys of a bundle.

**The result** is [below](#what-it-reaches). The aims on 399 servers were 8 for `bazaar`, 4.5 for `storefront`, 1.9 for `tallow`,
1.2 for `flash` and 6.5 for unseen invoices. The last is missed by about 5%. With a hundredth of the items read it was 3.9 against 3.5, and with all of them 9.8 against 12.

Every figure here is one run of `huddle simulate` with 400 routers and one permit for six queries, on 48 servers unless it says otherwise.
Each pair was taken on one build, but the builds differ between rows. Runs on invoices vary by 3% for no reason that we found, and `sparse` by far more.

## The rules, and what each gains by itself

| rule | without | with |
|---|---|---|
| A scattered set is told by a sketch of four bytes, not by its anchor, which changes whenever a reading lacks the first key. | `tallow` 1.53, `storefront` 1.41 | 1.39, 1.28 |
| Its items pay evenly, so that it is bought whole. | `storefront` 1.51, `bazaar` 2.77 | 1.28, 2.68 |
| The forecast is learned from counts of copies that reach each number of reads. | `bazaar` 2.81; `tallow` 1.95 over the whole run | 2.68; **2.37**, since young sets look ended |
| A copy need only save its price, not twice that as in the model. | `bazaar` 3.05, `storefront` 1.54 | 2.68, 1.28 |
| An emptier purse bids more, and asks more of a copy. | `bazaar` at a quarter of the budget 10.7, as moves take all | 5.6 |
| One query in 128 passes a busy holder by, and buys a second at once. | `bazaar` 2.38, busiest 6.7 | 2.68, 1.6 |
| Queries sometimes pass by the holder of the rest of a set, so that the two merge. | `flash` 1.17, `tallow` 1.61 | 1.09, 1.50 |
| Up to three probes, not one. | unseen invoices 3.17; `bazaar` 2.65 | 2.99; 2.68 |
| An owner takes an item for shared once eight servers have wanted it. | invoices 4.13 over the whole run; `bazaar` 2.55 | 3.44; **2.68** |
| A query that lacks many keys doesn't count toward that. | `sparse` 1.45 | 1.34 |
| A holder announces a key as shared if the probes that it draws find little. | unseen invoices 3.40, in 2.1 round trips, busiest 4.0 | 2.99, 1.0, 2.8 |
| A busy server gets no more shared items. | busiest 3.0 to 5.1 on invoices, 3.0 on `overlap` | 2.5, 2.3 |
| A purchase counts what it displaces. | invoices on 120 servers: 0.39 copies a query | 0.26, at the same fan-out |
| A full holder drops the worst of 16, not any. | invoices 3.13 | 3.04 |
| A failed copy makes the next wait four times as long, and frees its item to move. | `bazaar` 2.72 | 2.68; absent keys need it to gather |
| Load is averaged over 1,000 visits, not 300. | `bazaar` on 399 servers 6.49, and 11.5 at a copy price of 0.17 | 6.22, 7.2 |
| A second holder needs only a fifth of the query to stay a bundle. | busiest 3.6 on `features`, on 399 servers; `sparse` 1.19 | 2.0; **1.55** |

With 256 KiB of evidence in place of 2 MiB, `bazaar` had 2.74 for 2.68. At a copy price of 0.33 it had 25.9 on 399 servers, with the shorter average.

## What failed

- **Letting the forecast decide on second holders.** Each spill named another anchor, so the forecast learned that such copies are read twice, and bought none. The busiest server had 3.9 times the mean.
- **Making shared items dearer to move,** since a move revokes their copies. We were sure of this. Unseen invoices on 120 servers went from 4.35 to 4.91: where the owners are still matters.
- **Taking an item that moves without an anchor for shared.** It caused [a bug](bugs/203-loud-set-stays-in-its-cell.md).
- **Choosing among holders by the fourth power of their load.** Loads are a second old, so reads swung between them: a modelled p99 of 107 ms. It is now the square, and then the shorter queue of two.
- **Several second holders from one spill** (`flash` on 399 servers 1.36 for 1.34), and **telling owners that a set is loud** (`bazaar` on 120 servers 4.47 for 4.52).
- **For the invoices on 399 servers,** all of these stayed between 6.6 and 6.9: a cover from the rarest key first, flatter rents, higher limits on load, and more turnover.
  On 120 servers, neither crediting only copies that no other visited server had, nor showing owners a sample of covered reads, stood out from the noise.
  The model's 5.8 began with owners from an offline search, which alone gave 11.8 where our moves give 15.6.

## Workloads that played no part in tuning

| workload | moves alone | with bundles | busiest |
|---|---|---|---|
| `tiles`, `dashboards`, `feed`, `features` | 4.41, 5.56, 8.46, 5.72 | 1.45, 1.87, 1.45, 1.27 | up to 1.8 |
| `drawn`, seeds 101 to 104 | 3.38, 2.56, 2.29, 4.05 | 1.12, 1.40, 1.52, 3.16 | up to 2.2 |
| `ego-facebook`, unseen, a tenth read | 1.74 | 1.37 | 2.4 |
| 399 servers: seed 7 of `bazaar`, `storefront`, `tallow`, `flash` | | 6.59, 1.79, 1.82, 1.15 | up to 2.0 |
| 399 servers: `feed`, `features`, unseen `ego-facebook` | | 1.56, 2.11, 3.27 | 1.9, **4.1, 4.8** |

The last two rules of the first table, and the fix of that bug, came after these runs. They answer the last row, so `features` and `ego-facebook` are no longer held out.
Unseen `ego-facebook` then had 3.62, and a busiest server of 3.2. Two fresh seeds of `drawn`, on 120 servers, had 2.17 and 1.27 where hashing has 30 and 27, and at most 2.3.
`random` and `fleeting` cost 0.8% and 1.0% more than hashing, and `skewed` 2%, or 6% over one hour. Those costs leave out the signs, of which `skewed` makes two a query.

## Against a live cluster

`scripts/live_against_simulator.py`, on `bazaar` with 48 servers and the automatic budget, from a cold start:

| queries a second | simulated fan-out; copies | live |
|---|---|---|
| 400, for 54 s | 2.94, and 3.32 from the start; 0.70 | 2.92, and 3.10; 0.98 |
| 8,000, for 27 s | 3.01; 0.6 | 3.31; 1.3, and 5,315 refusals, which are unexplained |

## What is left

- **Lasting sets stay copies, and hardly anything moves.** Owning them would give three queues and one round trip. With modelled cores at 75%, `drift` had a p99 of 18 to 30 ms with bundles,
  and 7 ms with moves, at fan-outs of 1.06 and 1.37. `giant` had 4.9 against 3.4, and `sparse` 1.35 against 1.00. A holder could tell owners of a bundle that has lasted; that wasn't built.
- **Second holders wait for the market's loads,** which take a second or two. Mirrors reacted within a few hundred reads.
- **No rule for moves was deleted.** Hashes, absent keys and clusters without panels still gather by them. We didn't try each rule again beside bundles.

## What it reaches

These are single runs of `huddle simulate` with 400 routers and one permit for six queries, over the second half of the queries.
The busiest server's reads are given as a multiple of the mean. The last column has `scale=0.12`, `--rate 36` and `--move-budget 360`.

    huddle simulate builtin:bazaar --servers 399 --routers 400 --move-budget 3000

| workload | hashing's fan-out | fan-out | moves a query | copies | revocations | round trips | busiest | fan-out on 48 servers |
|---|---|---|---|---|---|---|---|---|
| `bazaar` | 56.2 | 6.21 | 0.000 | 1.11 | 0.87 | 1.6 | 1.8 | 2.57 |
| `storefront` | 48.4 | 1.80 | 0.000 | 0.90 | 0.16 | 1.0 | 1.8 | 1.31 |
| `tallow` | 69.4 | 1.90 | 0.000 | 0.19 | 0.86 | 1.7 | 2.0 | 1.40 |
| `flash` | 63.0 | 1.18 | 0.002 | 0.11 | 0.02 | 1.0 | 1.8 | 1.05 |
| a real shop's unseen invoices | 22.5 | 6.83 | 0.003 | 0.13 | 1.46 | 1.0 | 2.7 | 3.13 |

The invoices are those of `online-retail`, with nine times as many unread items, a write for ten queries, `--unseen-every 5` and `--passes 40` (8 on 48 servers).

- A query takes a second round trip if the bundle lacks one of its keys.
- A bundle has one server where a cell has three, so queues are longer in a busy cluster.
- Very large sets that are read a small part at a time do better with moves alone, which `--no-bundles` shows.
- The gain rests on the price of a copy. At 0.17 of a permit, which `--copy-price` sets, `bazaar` touches about 7 servers, and at a third most of the gain is gone.
