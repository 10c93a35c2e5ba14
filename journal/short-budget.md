# Spending a short budget

Since 0.3 an item bids the visits that it will still save, not its visits a second: see
[remaining-gain](remaining-gain.md).

**The problem.** With a budget of 750, `tallow` asks for about twice the moves that it may make.
What matters then is not who has paid most, but who will save most.

**What was chosen.** An item that has earned a move bids the visits a second that the move will
save: its gain for each read, times its rate of reads. Each cell reports a histogram of bids, and
the coordinator grants from the top down, across all cells. Nothing names a set, but all items of a
hot set bid high together, so whole hot sets go first. Ten items that already lie together bid a
tenth each, and wait.

The figures are from commit `a2f532d`, which has the options behind environment variables:

    huddle simulate builtin:tallow --servers 399 --read-limit 200 --evidence-bytes 16384 \
        --copies 2000 --move-budget 750

| the rate in a bid | fan-out |
|---|---|
| as measured (`KNOB_CAUTION=0`) | 29.9 |
| low by 2 standard errors | 20.9 |
| **low by 5** | **17.6** |
| low by 5, with four times the entries (`KNOB_ENTRY=16`) | 18.0 |
| low by 5, spent in bursts (`KNOB_PACE=1`) | 17.6 |

Our first version took off one standard error and got 22.5. Its cutoff stood near one visit a
second, about three times what the marginal set is worth. The highest of 15,000 noisy bids is mostly luck:
permits went to cold items that had just been read twice in a row. Twenty more reads cost twenty
visits, and a permit spent well saves about a thousand, so it pays to be very sure. The cost is
paid by sets that live for seconds under a short budget: they are served later in their lives.

**Wrong guesses.** We expected the small ledger to be the limit, and it isn't. We also expected an
even pace to matter, since a burst leaves a hot newcomer waiting for up to a minute. It makes no
difference to this figure. We kept it because it spares the cluster a minute's moves at once.

## When the budget is plentiful

Then only delay matters: a report, a round and a commit stand between a decision and its permit. So
a cell that wins permits is given up to 256 more in advance, out of an eighth of what is spare.

| `builtin:tallow,scale=0.1 --servers 39 --rate 20000 --move-budget 200000` | fan-out |
|---|---|
| with the advance | 3.25 |
| without (`KNOB_ADVANCE=0`) | 3.59 |

At that rate a set lives for five seconds. At 30 queries a second the same mix gives about 2.1.

**Keeping it cheap.** Every waiting item was looked over for every report. With 1 MB of evidence
and a long tail of sets, one replay took 277 s instead of 5. A cell now keeps only its best bids on
the list. The rest come back at their next read, which is the only time that a bid can rise.

## Orders count toward the pace

Ordered moves and drains don't wait for the even pace, and in 0.3 they didn't count toward it either. On 24 machines, with orders for half of the budget, the policy then
spent the whole pace beside them. The minute's permits were gone after 45 to 55 s, **all moves stopped for 5 to 15 s,** and fan-out rose from 1.5 to 2.9. Now they overdraw the bucket,
and the policy gets what is left. `orders_slow_the_other_moves_so_that_the_budget_lasts_the_minute` checks it.

    scripts/peak.py ... --servers 24 --clients 8 'builtin:tallow,scale=1,hours=3 --whole --value-bytes 512 --rate 18000 \
        --warmup 30 --seconds 60 --bench="--loud 45+20 --surge 70+10 --force-moves 200 --scattered"'
