# 67. A dead cell makes queries fail that don't need it

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `dead_cell_crowds_out_other_queries`: a third of the queries on healthy cells were refused, as too large.

**Cause.** A query that waits for a dead cell keeps its other values until its deadline. Beyond the limit on all queries' values, the router ended whichever next got a reply.

**Fix.** It first ends, oldest first, those that have waited for 100 ms, and only for cells that have been silent that long. They give the values that they have, and name the other keys.
A query that can be asked again in parts ends no other, and is itself ended as too large, so that it is asked again.

**Test.** `queries_that_wait_for_it_give_up_their_memory_before_others_are_refused`, in `crates/router/tests/scenarios/outages.rs`.

**Cost.** Only when that memory is full: such a query fails before its deadline.

**Review.** A review found that a query could now fail for a cell that was only slow, at half of that memory, where cutting a pipeline had let both succeed.
That is mended: `none_fails_for_a_slow_cell_while_one_can_be_asked_again_in_parts`.
