# 37. After a rebuild, the budget is passed, or a confirmed one is forgotten

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `rebuild_passes_the_budget`: 199 moves in 2 s, at a budget of 100. `rebuild_forgets_a_confirmed_budget`: 10 became 60,000 again.

**Cause.** The new coordinator didn't know of the permits that cells held. A budget was confirmed before any other server had it.

**Fix.** Reports to a rebuilt coordinator name the cell's grants, and it grants nothing until it has had one from every cell. A lower budget is shown, and any is confirmed, only once it is spread.

**Test.** `permits_that_a_cell_held_while_it_was_down_…` and `no_limit_is_confirmed_while_a_cell_has_not_heard_of_it`, in `crates/node/tests/cluster/rebuilds.rs`.

**Cost.** After a rebuild, moves pause until every cell has reported or is written off, and until the format is 7, which adds `ReportWithGrants`. `BUDGET` takes a few tenths of a second longer, and says
`PENDING` while some cell has two servers down.

**Review.** A review read the fix, and reran both cases. It found nothing.
