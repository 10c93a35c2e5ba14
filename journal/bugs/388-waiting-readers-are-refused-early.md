# 388. Clients that wait for large replies are refused before half of the deadline

**Fixed.** A model checking the promises found it.

**How it showed.** Sixty clients each repeated one `MGET` of 24 MiB. A few got `UNAVAILABLE` after 0.9 s. Some were told of overload. Others were given only some of their keys' names, as if a cell were down.

**Cause.** Until their sizes are known, such queries together pass the router's memory. Two things then went wrong.

1. A query that was crowded out was asked again only if it had reserved less than it had fetched so far.
2. A query that had waited 100 ms for a cell gave up its memory, and called that cell's keys unreachable.

**Fix.** A lone read that is crowded out is asked again, with twice the room (`crates/redis/src/connection/answering.rs`).
One that gives way counts as crowded out, if its cell has sent anything in the last tenth of a deadline (`crates/router/src/operation/query/mod.rs`).

On five cores of a very busy machine, the case had 3, 4, 1 and 2 early errors before, and 0, 0, 0, 0, 1 and 0 afterwards. In all, 61 to 81% of reads failed before, and 71 to 90% afterwards. In the two pairs of runs that alternated, it was 76 and 81%, against 80 and 71%.

A cell that sent nothing for 0.3 s still passed for a dead one. Now it must have owed a read for a third of a deadline, which is also when wide queries make way (`crates/router/src/outages.rs`).
In one run, none of the case's 629 reads then failed, and the case of [bug 67](67-dead-cell-crowds-out-queries.md) passed.

**Cost.** While memory is short, a dead cell's queries are asked again for its first second.

**Test.** `a_read_that_is_crowded_out_within_its_own_room_is_asked_again` in `crates/redis`, and `a_query_that_gives_way_calls_no_cell_unreachable_that_is_sending_its_reply` in `crates/router/tests/scenarios`.
`nor_one_that_is_silent_for_half_a_second` is beside it. The case is `library/waiting_readers_are_refused_early` in `checks/finds`. A machine that stalls a cell for a second can still fail it.
