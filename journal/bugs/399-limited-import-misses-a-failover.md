# 399. An import with the least rights misses a Sentinel's failover, and exits with 0

**Fixed.** The model that fixed [bug 269](269-follow-stays-on-the-old-primary.md) noted the gap, and another showed that it loses data.

**How it showed.** A Sentinel had promoted a replica, and hadn't yet demoted the old primary. A user with the guide's least rights imported from the old one. The import and `verify` both exited with 0, and Huddle lacked what had been written since the failover.

**Cause.** The checks of bug 269 were skipped when Redis refused `INFO`, `PUBSUB` or `SUBSCRIBE`.

**Fix.** `import`, `verify` and `export` now refuse such a user before they begin, and name the rights that it lacks. A cluster needs none of them, since its layout shows a failover.
The search for swapped databases without `INFO` is no longer needed, and is deleted.

The test then showed a second gap. Redis doesn't replicate its users, and a new primary that refused the login was taken for the old one under another address. That now fails too.

We looked for a way to keep the old rights. Among the commands that they allow, only `HELLO` says anything about replication, and the old primary still calls itself one.

**Test.** `test_a_primary_that_a_sentinel_has_replaced_does_not_count`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** A user that was made by 0.6's guide needs `+info +pubsub|numsub` too, even where there is no Sentinel.
