# 298. One small transaction stops its cell's writes for 35 s or more

**Fixed.** A model testing commands at their edges found it.

**How it showed.** A `MULTI` of 45 KB ran `SRANDMEMBER key -450000` on 1,000 sets. Other writes to that cell failed for 35 to 50 s. Trimming 250 large sorted sets in one `MULTI` did the same for about 10 s.

**Cause.** `Work::of` weighed such commands by their item, and not by their count or range. So the log took them all at once, and every replica applied them long after their deadline.

**Fix.** Each entry now says how much work it may do, which is eight times its weight. A share that would do more stops and does nothing. Its leader weighs it by what was metered, and it waits outside the log, where it is dropped if its commit fails. [The design's entry](../metered-entries.md) has the options.

**Tests.** `nor_does_a_transaction_whose_few_words_ask_for_much_work` and `nor_do_many_trims_at_once_and_each_takes_effect_once`, in `crates/node/tests/cluster/heavy_writes.rs`. `every_row_keeps_to_its_allowance` tries each command that a cell runs, on large items. In the case `edges/transaction_stops_cell`, no other write fails any more, and the longest waited 0.4 s.

**Cost.** Format 9 has two new kinds of log entry. A write that was weighed at under an eighth of its work takes a second entry, or a few. A transaction that needs more than its deadline still gets `UNAVAILABLE`.

**What it leaves.** One command still holds its cell for as long as it runs. The slowest that we found is `SPOP` of 100,000 members of a million, behind which a write waited 2.5 and 3.5 s on a busy machine. Deleted pages aren't metered, which is [bug 385](385-deleting-large-collections.md).
