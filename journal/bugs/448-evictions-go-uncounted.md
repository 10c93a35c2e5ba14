# 448. An import leaves out keys that Redis has evicted, and says that it skipped none

**Fixed.** A model testing the operator's tools found it. It is what [bug 408](408-import-makes-a-full-redis-evict.md) had left.

**How it showed.** Redis evicted over a thousand keys while `--follow` had lost its connections. Or a Redis Cluster evicted during an import whose user had just the manual's rights. Both exited with 0.

**Cause.** Each session of `--follow` began its own count. And without `+info`, the count was taken for zero.

**Fix.** The count is kept for each process of Redis, across sessions. A Redis Cluster must answer `INFO`, as any other Redis must.

**Test.** `tools/evictions_go_uncounted` in `checks/finds`, in two forms.

**Cost.** The user of a Redis Cluster needs `+info`.
