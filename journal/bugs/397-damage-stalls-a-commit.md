# 397. Damage to an open table can stall its commits for minutes before the server stops

**Open.** A model that was tracing a failed test found it.

**How it shows.** `damage_to_an_open_table_never_gives_a_wrong_answer` failed twice on an overloaded machine, at seeds 32 and 211. Its limit of 120 s for one commit is the likely reason. In another run, which passed, a profile showed the table's thread in LMDB's `mdb_midl_sort`, 37 s after that process had begun.

**Cause.** It is unknown. We guessed at a damaged list of free pages, and checked that list before each commit. A profile still showed the sort, and the test hadn't ended after 156 s, so we didn't keep that.
Next, look at a damaged count of a large value's pages, all of which LMDB frees when the value goes.

**Test.** None must fail yet. The test above meets it only by chance, and we haven't shown it on a real server.
