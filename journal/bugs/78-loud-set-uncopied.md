# 78. Two audit scenarios find a loud set uncopied

**Fixed in part.** Found by the reviews and tests of 0.4.

**How it showed.** `loud_sets` and `loud_sets_limited` sometimes counted only the six hot keys' copies.

**Cause.** The scenarios were wrong. Each of their two sets had 30% of the queries, which is loud by the router's rule only once the mean server is 13% busy.
Their servers were a few per cent busy, and a fixed read limit makes nothing loud. So the copies rested on advice, which a review rightly dropped.

**Fix.** The noise now reads both sets together in 75% of its queries, and readers without copies keep the servers busy. That is loud from 7%.
The demand for copies, the writers and the faults are unchanged. The program is too.

Both passed, with 40 and 19 copies. But that machine was full of other work, and the cells were only just 7% busy. Both passed once more on four reserved cores, with 42 and 46 copies, and cells 8% and 10% busy. That is still close to the 7%.

**Test.** The two scenarios. They stay expected to fail now and then, in [the list of cases](../../checks/faults/bugs.txt): a machine that gives their servers less than one core in all can still fail them. They then say how busy the cells were.

**Cost.** None.

**Review.** A review got the same two thresholds from the rule. Twelve servers on two cores can't pass 17%, so the old sets were loud only with both cores nearly full. It ran `loud_sets` once more: 45 copies, with cells 11% busy.

At `8703e1e8`, both passed once more, on five cores of a very busy machine.
