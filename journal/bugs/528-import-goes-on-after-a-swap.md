# 528. An import that has failed goes on, and fills the wrong databases

**Fixed.** A model found it when [bug 272](272-import-misses-a-swap.md)'s case ran out of time.

**How it showed.** The guard saw a `SWAPDB` within a quarter of a second, but the import said so only after its whole pass. Meanwhile it wrote the other 760,000 keys, each to the wrong database.

**Fix.** An import asks the guard before each key. `verify` and `export` still end their passes first.

**Test.** Bug 272's case now also fails if the import goes on.

**What had made the case late is not fixed: an import is slower since writes are [stamped](../stamps.md).** The two release programs ran side by side on a crowded machine, each with three servers and one connection.

| | before stamps and that day's other changes | after |
|---|---|---|
| the last nine tenths of 800,000 tiny keys | 50.0 s | 68.5 s |
| the same of 300,000 | 16.7 s | 22.5 s |
| samples of the main threads in that run | 6,186 | 8,637 |

The history of changes has 400 of those samples itself, and `_int_malloc` gained 580. Each remembered change takes five allocations: its key, its value, a shared header for each at its first clone, and its item's queue.
Two would do, which we haven't tried. `GLIBC_TUNABLES=glibc.malloc.mxfast=0` gained nothing (25.1 s against 24.8).
