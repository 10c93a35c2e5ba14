# 441. Two large writes within the manual's limits are refused

**Fixed.** A model testing clients and connectors found them.

**How it showed.** A `MULTI` of 20,000 `PFADD`s and 2,000 `PFCOUNT`s on one key "would write more than 64 MiB". The library's `hset` of 300,000 short fields failed with `ResultsTooLarge`.

**Cause.** Both are too much work for a cell. The transaction went again beside the gateway, where each step was charged the most that it could add, which is 12 KiB for a `PFADD`. The library had no such second way.

**Fix.** A step is charged what it did add, as a command is. The library's `write` runs such steps itself, on records that it has read, and commits the result if their versions still hold (`crates/client/src/heavy.rs`). So does `write_each`, once it has split the lot down to that one change.

**Tests.** `many_small_additions_to_a_sketch_count_only_for_what_they_add`, `a_write_that_is_too_much_work_for_its_cell_is_made_all_the_same` and `write_each_makes_such_a_write_too_in_its_place_among_those_of_its_key`.

**Cost.** The library takes no lock for that, so such a write to a key that others keep changing fails as not applied.
Only a cell may judge by the time of day, so the library still refuses such a write if it also reads or compares an expiry. A `Change::delete` counts as such a comparison. That breaks no promise. Nothing is changed, the sizes that must fit (G19) are those of the gateway's commands, and the library's own promises (R1, R2) name no amount of work.
