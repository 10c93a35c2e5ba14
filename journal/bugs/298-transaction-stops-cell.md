# 298. One small transaction stops its cell's writes for 35 s or more

**Open.** A model testing commands at their edges found it.

**How it shows.** A `MULTI` of 45 KB ran `SRANDMEMBER key -450000` on 1,000 sets. Other writes to that cell failed for 35 to 50 s. Trimming 250 large sorted sets in one `MULTI` did the same for about 10 s.

**Cause,** as the finder read it in the code. `Work::of` weighs such commands by their item, and not by their count or range. So the log takes them all at once, and every replica applies them long after their deadline.

**What to try.** Charge what was really metered, and drop the parts that still wait when their commit has failed. No fix has been tried.

**Test.** `edges/transaction_stops_cell` in `checks/finds`, which is expected to fail.
