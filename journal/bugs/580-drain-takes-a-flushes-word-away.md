# 580. A flush stays half done if its deciding cell is drained

**Fixed.** A model that followed leads on real processes found it. It is also what [bug 545](545-flush-gives-up-and-tears.md) had left.

**How it showed.** A `FLUSHALL` came in the last seconds of cell 0's drain, and another cell restarted between its hold and its mark. That cell kept its part of all 100 confirmed `MSET`s, for good.

**Cause.** A cell that holds asks the deciding cell, and gives up once that is removed. A drain waited for the verdicts of commits to reach their cells, but not for marks.
The same mistake had two more forms, which we found by reading. The deciding cell forgot a mark after 1,024 later flushes. And a caller took its removal for a mark, and sent the other marks.

**Fix.** The first mark names the other cells that hold. The deciding cell stores those, and tells each until all have logged the mark (`cell/src/upkeep/flushing/telling.rs`).
Until then it isn't empty, so it can't be sealed. A sealed cell marks nothing that it would decide, and callers prefer a cell that isn't draining. If the deciding cell is removed, a caller only waits for the outcome.

| option | why it lost |
|---|---|
| Remove a cell only once all others report no hold that awaits it | A report may be older than the seal, or a deposed leader's. Every drain would need every cell, and marks would still be forgotten. |
| Don't seal until 8 s after the last mark | A cell can be away for longer. |
| Tell every cell of the deciding cell's own map | That map may lack a cell that holds. |

Those were only argued.

**Cost.** A flush takes one more entry in the deciding cell, and two messages for each other cell, 0.1 s after the mark. No caller waits for those. A drain waits for a cell that is down and has missed a mark.

**Tests.** `a_deciding_cell_may_be_drained_while_a_cell_that_holds_is_down`, which was expected to fail, and the test before it, in the node's `flushes/whole_writes.rs`. They catch `LeaveWithUntoldMark`.
News now reaches a returning cell unasked. So one scripted test and one ambush of the simulation hold it up in both directions, or they would miss `WriteUnderOldHold`.
