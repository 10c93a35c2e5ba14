# 210. A gateway's thread spins for ever, and takes all memory

**Fixed,** before any release had it. A run of the simulation found it by growing to 52 GB: `--workload collections --death`, among the 200 seeds from 62003000, at `3369d9ad`.

**Cause.** A large write waits for its turn in its cell's window, and gave its place up whenever it was advanced. While the guard stops a router, because too few cells answer, writes aren't advanced.
So one whose turn came just then kept its place. It was woken again at the same instant, and each time added itself to the guard's list.

**Fix.** The router takes the place away whenever it looks at an operation, whether or not that may send. The test is `large_writes_that_wait_for_their_turn_end_when_the_guard_stops_them`, which never ends without the fix.
