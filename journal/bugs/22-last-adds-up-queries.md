# 22. `HUDDLE.LAST` adds up separate queries

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `last_adds_up_separate_queries`: after an `MGET` that came while another ran, it gave the servers of both.

**Cause.** Such a multi-get was routed alone, but kept the number of the query before it.

**Fix.** It has a number of its own. Commands whose first try was dropped are planned again by the same rule, so that their servers are found by that number.

**Test.** `multi_gets_that_piled_up_are_counted_apart_and_the_parts_of_one_pipeline_together`, in `crates/gateway/src/chunk/tests.rs`.

**Cost.** None.

**Review.** A review read how queries are numbered, reran the case, and found no hole.
