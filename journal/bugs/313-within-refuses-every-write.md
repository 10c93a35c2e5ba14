# 313. `within(250 ms)` fails every write

**Open.** A model testing the library and stock clients found it.

**How it shows.** On a sound cluster, where a write takes 1 to 3 ms, each of 50 such writes failed at once.

**Cause,** as the finder read it in the code. A commit keeps a tenth of the client's usual deadline for cancelling, and not a tenth of its own time.

**What to try.** Take the tenth from the commit's own span. No fix has been tried.

**Test.** `library/within_refuses_every_write` in `checks/finds`, which is expected to fail.
