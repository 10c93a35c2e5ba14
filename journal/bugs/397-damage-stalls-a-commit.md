# 397. Damage to an open table can stall its commits for minutes before the server stops

**Fixed.** A model that was tracing a failed test found it.

**How it showed.** `damage_to_an_open_table_never_gives_a_wrong_answer` failed twice on an overloaded machine, at seeds 32 and 211, with the table's thread in LMDB's `mdb_midl_sort`.
Run one at a time, 8 of the 80 first seeds that rewind many pages took over 5 s, and had 1 to 3.8 GB of memory by then.

**Cause.** When a large value is deleted, LMDB frees as many pages as the header of its first page claims. If a lost write has left an old leaf there, that leaf's bounds read as a count of up to 268 million.
LMDB lists those pages and sorts them. A count that is only a little too high frees the pages of other values, which a read notices much later.

**Fix.** Before a pack or a run is deleted, its header must name just its own pages, and LMDB must find it where the checked tree has it. LMDB also deletes the records of its list of free pages, so that list is checked before each commit.
Those 80 seeds now all end within 5 s, and none crashes.

**What failed.** We first guessed at the list of free pages alone, and the sort was still there. The first form of the new check took a pack that one commit both stores and deletes for damage, which `the_real_disk_answers_like_the_simulated_one` showed.

**Tests.** `a_pack_that_claims_too_many_pages_is_not_freed` and `nor_is_a_list_of_free_pages_that_does`, in `crates/store/tests/disk/live_damage.rs`. Both fail without the fix.

**Cost.** The table's thread makes two more searches and reads one header for each deleted pack. Each commit also reads 8 bytes for each free page.
