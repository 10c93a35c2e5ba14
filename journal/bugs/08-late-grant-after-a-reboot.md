# 08. After a reboot, a late grant gives a lease as long as the former uptime

**Fixed.**

**How it showed.** In virtual time, a follower that was cut off went on reading for an hour.

**Cause.** A grant echoes the follower's clock, which a reboot resets. A leader can learn a new process's token before it has fenced
the old one, and so answer the old one's request under the new token.

**Fix.** Each incarnation adds a random 63-bit offset to the time in its requests, and takes a grant only if the time, less that offset,
lies between its clock's zero and now (`replica/src/leases/follower.rs`). Leaders of 0.3 and 0.4 only echo it, so this holds beside them too.

**Test.** `reboots::a_grant_that_was_asked_for_before_a_reboot_gives_no_lease_after_it`, in `crates/replica/tests/group`.

**Cost.** About three more bytes in each pong and ping. No type changes.
