# 63. Small changes to large items keep a rebuild from ending

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** With 200 `HINCRBY`s a second on hashes of 1 MB, an emptied server wasn't ready after 5.7 GB had been sent for a table of 200 MB.

**Cause.** A transfer sends each changed item whole, and the throttle counted the command's bytes.

**Fix.** The throttle counts a command's work, which includes its items ([bug 56](56-wide-set-stops-a-cell.md)). Once the scan is complete, what must be sent again has to shrink
from the size that it then has, and not from 256 MiB.

**Test.** `a_rebuild_ends_beside_short_commands_that_change_large_values` in `replica`. The case `rebuild_beside_small_changes_to_large_items` passes.

**Cost.** In the last part of a rebuild, changes to large items may get only half of the rate of the copy. Clients that wait are slowed, and others' writes may run out of time.

**What failed.** We didn't keep one view and replay the log, which would slow nobody. While a view is kept, the giver's disk can't reuse space, and 200 such changes a second would take 200 MB a second.

**Review.** A review read the throttle and the transfer's allowance for a load that they miss, and found none. For floods of large writes, see [bug 62](62-refused-writes-go-to-followers.md).
