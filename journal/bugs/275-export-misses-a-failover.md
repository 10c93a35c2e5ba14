# 275. `export` misses a failover that loses its keys

**Fixed.** A model trying earlier testers' leads found it.

**How it showed.** A primary died once it had all its keys, and a replica without them took over. The export exited
with 0. A pause of the tool could also fail it, with `EINTR`.

**Cause.** It never checked the layout at its end. And a read with a timeout fails when its process is paused, which
the parser didn't repeat.

**Fix.** It runs under the guard of bug 272, which also fails it for a flush. Interrupted reads are repeated.

**Test.** `test_a_flush_or_a_failover_fails_an_export` and `test_a_pause_fails_no_export`, in
`.ci/stock/test_doubtful_copies.py`.

**Cost.** An export needs `+info`.
