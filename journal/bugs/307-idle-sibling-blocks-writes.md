# 307. One cancelled write blocks the other siblings' larger writes

**Open.** A model testing the library and stock clients found it.

**How it shows.** A sibling dropped a write of 9 MiB, and its thread went idle. Every other sibling's write of 20 KB to that cell then failed.

**Cause,** as the finder read it in the code. Siblings share a window for each cell. Only the sender's own task gives its part back, and no part expires.

**What to try.** Give each part its deadline, and let any sibling drop those that are overdue. No fix has been tried.

**Test.** `library/idle_sibling_blocks_writes` in `checks/finds`, which is expected to fail.
