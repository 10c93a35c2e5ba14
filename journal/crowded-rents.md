# Sampling sets when the table of rents is crowded

**The problem.** With 20 times `tallow`'s read groups, [shelves stayed empty](real-proportions.md#why-shelves-stayed-empty-while-moves-used-up-the-budget) while moves used up the budget.
The table of rents forgot each group before its second read, so it learned of none.

**The rule.** A scattered query opens new rents only at some odds, and always pays those that are open. Its router draws one number for all its owners, so a set is let in whole.
The odds fall while rents give way within two usual gaps between reads, and rise otherwise. A crowded table sees only short gaps, so the odds fall until it sees the true ones.
Groups that gather stop paying rent, and make way for the next. A fixed five seconds, which an earlier prototype used, is less than these groups' gaps.

Each figure is one run of this. [A patch](runs/crowded-rents.patch) on `6ccc13cc` has the switches of this page, and `MANY=1` makes the workload.

    huddle simulate builtin:NAME,scale=0.1,hours=1 --servers 60 --routers 120 --rate 30 --move-budget 300 --stands-for-items 200000000

| `tallow` with 20 times the groups, `hours=4` | fan-out | moves a query | shelves, of 230 MB |
|---|---|---|---|
| every query opens rents | 8.88 | 0.129 | 84 |
| rents should last 2 usual gaps | 4.21 | 0.086 | 228 |
| 4, 8 and 16 | 4.59, 4.77, 4.81 | 0.065, 0.070, 0.062 | 228 |
| 4, and a query that is left out still counts toward moves | 3.98 | 0.096 | 227 |

We kept 2 gaps and the counting toward moves. Those runs changed the odds by 0.2% for each rent that gave way, which also throttled a cold start, and failed
`written_best_sellers_neither_ping_pong_nor_spend`. The odds now change `e` times for each tableful, and start at 16. That test's run is then unchanged, and the workload above has **3.96**.

That test passes by its seed. Its best-sellers either gather in the first seconds, for a fan-out of 2.0 and twice the work at their cell, or stay apart for 3.05. Seeds 2 and 3 did the second before this change too.

| fan-out, before and after | `storefront` | `feed` | `bazaar` | `long-tail` |
|---|---|---|---|---|
| the default evidence | 1.34, 1.34 | 1.50, 1.50 | 3.26, 3.26 | 9.41, 9.20 |
| 2 MiB | 4.76, 3.62 | 7.43, 5.59 | 5.69, 5.27 | 15.6, 15.6 |

The first row and the last column are of the earlier form.

## Counting all work under a multiple of the mean, which failed

Under a read limit such as `3x`, a cell's own load counts only items. [A patch](runs/all-work-under-a-multiple.patch) gives it the weights of the automatic limit. That shows where sets gather by moves, so these runs have `--no-bundles`.

| before and after | `tallow` | `contended` | `bazaar` |
|---|---|---|---|
| the busiest server's work, over the mean | 3.5, 2.8 | 13.2, 7.1 | 1.5, 1.5 |
| fan-out | 2.40, 2.43 | 1.80, **2.49** | 7.78, 7.75 |

With bundles, no fan-out of `tallow`, `contended`, `bazaar` or `hot` changed by over 2%.

**We took it out, because the limit then no longer holds for items.** `by_default_no_server_carries_much_over_three_times_the_mean` failed: the busiest server had 3.5 times the mean's items on `skewed`, and 5.8 on `giant`,
though only 1.8 and 3.3 times its work. A cell needs the greater of the two multiples, as a holder has. For that the market must publish both means.
The patch was still in for this page's final figures. [A later page](second-holders-first.md#all-work-under-a-multiple-of-the-mean) finishes it.

## What the rules for shared items cost

Single runs had said that `features`, `chain` and `tiles` [lost 8 to 18%](real-proportions.md#3-shared-items-stay-apart-and-load-is-judged-by-all-work) because shared items stay.
But one seed of `chain` gave 1.94, 1.91, 1.75, 2.03 and 1.73 as the rule was loosened step by step. So we ran seeds 3 to 8, with that section's options.

| the mean of six seeds, without those rules and with them | `features` | `chain` | `tiles` |
|---|---|---|---|
| fan-out | 1.78, 1.87 | 1.80, 1.92 | 1.93, 1.97 |
| copies a query | 0.52, 0.42 | 0.22, 0.23 | 0.61, 0.61 |
| the mean server's visits a second, all work counted | 1.52, 1.48 | 1.38, 1.40 | 1.48, 1.47 |

**The loss is real, but it is 2 to 7%, and no more work, and we kept the rules.** In single runs, staying alone cost `features` and `tiles` 1 to 2%. Letting an item move until it is written wasn't built:
a best-seller is written once in a thousand reads, and would have moved long before.
