# 269. After a Sentinel's failover, `--follow` and `verify` miss all new writes

**Fixed.** A model testing the data tools found it.

**How it showed.** Both exited with 0 in the seconds before Sentinel demoted the old primary. Huddle had 1,000 of
1,500 keys.

**Cause.** They went by the server's own word for its role.

**Fix.** Before any tool reports success, it asks each replica that has stopped following, and the primary that the
Sentinels announce on their channel. It fails if one has a history of its own, or neither answers nor refuses the
connection. A user without the rights for that was let through until [bug 399](399-limited-import-misses-a-failover.md).

**Test.** `test_a_primary_that_a_sentinel_has_replaced_does_not_count`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** Up to 3 s at the end, where Sentinels watch. A replica that is detached on purpose, or whose machine
vanishes, fails one run.
