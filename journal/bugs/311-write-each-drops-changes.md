# 311. `write_each` doesn't take any number of changes

**Open.** A model testing the library and stock clients found it.

**How it shows.** Of 400,000 small changes on a sound cluster, all beyond 262,144 came back as not applied. So did twenty of 1 MiB on one key.

**Cause,** as the finder read it in the code. It starts all its groups at once, and so passes its own client's bound on keys in flight. It doesn't split a group that is too long.

**What to try.** Keep a bounded number of groups in flight, and cut one key's run where it passes the limit. No fix has been tried.

**Test.** `library/write_each_drops_changes` in `checks/finds`, which is expected to fail.
