# 337. With small items, a restart takes ten times the promised time

**Open.** A model checking a record of requests against the promises found it.

**How it shows.** With 2 million values of 60 bytes, six restarts took 11 to 13 s for each GB. The guide to sizing promises 1 s, which holds for values of 2 KB.

**Cause.** The check of the table at a start costs about 1 µs for each item. In a profile of one such start, of 1.9 s, half went to replaying the deferred entries and 44% to the walk of the tree.
No single step stood out: the filter of keys took 17%, comparing keys 15%, and reading the file 12%. Keeping the promise needs that check to be eight times as fast, or to run on many threads. Neither has been tried.

**Test.** `record/small_items_restart_slowly` in `checks/finds`. It judges only seconds, so CI leaves it out.
