# 337. With small items, a restart takes ten times the promised time

**Open.** A model checking a record of requests against the promises found it.

**How it shows.** With 2 million values of 60 bytes, six restarts took 11 to 13 s for each GB. The guide to sizing promises 1 s, which holds for values of 2 KB.

**Cause.** It isn't traced. The check of the table at a start probably costs time for each item. No fix has been tried.

**Test.** `record/small_items_restart_slowly` in `checks/finds`. It judges only seconds, so CI leaves it out.
