# 310. On a quiet gateway, a dead cell delays sound cells' keys by 1.5 s

**Open.** A model testing the library and stock clients found it.

**How it shows.** One connection sent two `GET`s a second for a dead cell, and about 23 for a sound one. The latter took 1.46 s at the median.

**Cause,** as the finder read it in the code. A router that has been idle for 20 ms gives an operation its whole time, on the ground that nobody waits. On a shared connection, all later commands do.

**What to try.** Give an operation for a dead cell only the short trial. No fix has been tried.

**Test.** `library/quiet_gateway_never_fails_fast` in `checks/finds`, which is expected to fail.
