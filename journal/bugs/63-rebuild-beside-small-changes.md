# 63. Small changes to large items keep a rebuild from ending

**Fixed,** twice. Found by the reviews and tests of 0.4.

**How it showed.** With 200 `HINCRBY`s a second on hashes of 1 MB, an emptied server wasn't ready after 5.7 GB had been sent for a table of 200 MB.

**Cause.** A transfer sends each changed item whole, and the throttle counted the command's bytes.

**Fix.** The throttle counts a command's work, which includes its items ([bug 56](56-wide-set-stops-a-cell.md)). Once the scan is complete, what must be sent again has to shrink
from the size that it then has, and not from 256 MiB.

**Test.** `a_rebuild_ends_beside_short_commands_that_change_large_values` in `replica`. The case `rebuild_beside_small_changes_to_large_items` passes.

**Cost.** In the last part of a rebuild, changes to large items may get only half of the rate of the copy. Clients that wait are slowed, and others' writes may run out of time.

**What failed.** We didn't keep one view and replay the log, which would slow nobody. While a view is kept, the giver's disk can't reuse space, and 200 such changes a second would take 200 MB a second.

**Review.** A review read the throttle and the transfer's allowance for a load that they miss, and found none. For floods of large writes, see [bug 62](62-refused-writes-go-to-followers.md).

**It has returned.** The case passed in two whole runs of CI, and failed in one, on `d8df09ee`: 1,674 MB were sent in 70 s. It then failed 4 times in 6 beside the end of that run, which has the floods of large writes.
Minutes later the same program passed 8 times in 8, and a copy of the case that keeps the servers' logs 21 times in 21. We don't know whether 0.5 fails under that load too.

Three of those 21 runs had an election, so we guessed that the source had lost the lead, after which nothing throttles writes. A trial had such a source ask the leader to slow large commands.
But without it, three forced elections in mid-copy did no harm, so the trial wasn't kept.

That copy, which waits 24 s, then failed 3 times in 8 beside `62-huge_writes_and_faults`, and 0 in 6 a minute later. The logs of the failures show no election, and the link was full throughout.

**The second cause.** Printing the source showed it at once: both runs of eight that stuck copied from the *follower*, whose wish for a throttle nobody heard. There was no election.
The leader's lease had lapsed for a moment as the emptied server asked, so its answer said that it didn't lead. The first guess was right about the throttle, and wrong about the election.
We should have printed that fact before reading logs for signs of it.

**The second fix.** A follower tells the leader with each pong what its rebuilds need, so writes are slowed whichever replica is the source. Preferring the leader more firmly would not cover a change of leader in mid-copy.
In 24 more runs, six copied from the follower, and all 24 ended after 241 to 272 MB. The test is `such_a_rebuild_ends_too_if_it_began_while_nobody_led`, which fails without the fix.
