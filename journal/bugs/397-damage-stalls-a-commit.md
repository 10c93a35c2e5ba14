# 397. Damage to an open table can stall its commits for minutes before the server stops

**Open.** A model that was tracing a failed test found it.

**How it shows.** `damage_to_an_open_table_never_gives_a_wrong_answer` failed once on an overloaded machine, after 271 s. Its limit of 120 s for one commit is the likely reason. In another run, which passed, a profile showed the table's thread in LMDB's `mdb_midl_sort`, 37 s after that process had begun.

**Cause,** inferred from that profile. LMDB's list of free pages is checked only when the table is opened. A count that is damaged later makes it sort a huge list. No fix has been tried.

**Test.** None must fail yet. The test above meets it only by chance, and we haven't shown it on a real server.
