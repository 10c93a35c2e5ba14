# 328. A drain never ends if no one cell has room for a tag's names

**Open.** A model testing the operator's tools found it.

**How it shows.** Four cells were 60% full, and one with 40,000 keys of one tag was drained. None of those ever moved, and the status named no wait.

**Cause,** as the finder read it in the code. A slot goes whole, to a cell that can reserve room for all its names. Every cell declines, and the order compares only sums.

**What to try.** Have the target send other slots away first, or split a crowded slot. No fix has been tried.

**Test.** `backups/drain_of_a_tag_never_ends` in `checks/finds`, which is expected to fail.
