# 35. A server's `--capacity` and `--move-budget` are silently ignored, even at the founding

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** Founders and a spare with `--capacity 1MiB` held 9 to 17 MB, and 500 items moved though five founders had a budget of 10:
`founders_disagree_on_capacity`, `founders_disagree_on_budget`, `a_spare_with_a_smaller_capacity`.

**Cause.** The first map takes the options of one host, and nobody compared theirs with it.

**Fix.** A server compares the options that it was given with the first map that it sees (`crates/server/src/own_limits.rs`). It stops, before it
uses the map, if its capacity is lower and either it is new or no order has set one, or if its budget is lower and nothing shows that it was a member: a map in its folder,
or a seat in a running cell, other than as its latest successor. Otherwise an order may
have replaced the option, so it warns. The coordinator lists a new server only once that has taken a map, so one that refuses gets no seat.

**Test.** `own_limits::a_founder_with_a_lower_limit_refuses_to_take_part` and
`own_limits::an_order_replaces_the_limits_of_members_but_not_those_of_a_new_server`.

**Cost.** A founder that refuses leaves its cell unstarted, though `init` may have founded the cluster. A server of 0.4 whose lower capacity was
ignored stops at its upgrade, until the option is removed. After an order has raised a limit, new servers need the new figure, or none. For the budget, so does an emptied spare, or a cell's latest successor. A new
spare is listed one heartbeat later.

**Review.** A review found that a *new* server with a lower `--move-budget` only warned, and joined. It now stops, as for the capacity. A second review closed the same gap for a founder that
is a spare, and gets its first map once every cell has started, as after a refusal and a restart
(`a_founder_that_is_a_spare_refuses_a_lower_budget_however_late_it_gets_its_map`). Such a founder is listed, so it may be given a seat, which it then doesn't fill.
