# 634. A read after an expiry misses a write that a command on one key had seen

**Fixed.** A model testing [the fix of bug 561](561-read-after-expiry-misses-a-seen-write.md) found it. `09068f24` has it too.

**How it showed.** On slow disks, a transaction set `sale` with an expiry, and a label. An `INCR` of `sale` alone then found it alive. After that expiry, a reader found a twin of `sale` gone in another cell, and then the old label, in 8 of 8 tries.

**Cause.** A commit on one key counted as relying on no expiry, since that key's readers find it due, and wait for the log. But the readers of the keys that an earlier commit wrote along with it don't.

**Fix.** That exemption ends while an unapplied commit has the key together with others. A limiter on one key still pays nothing.

**Cost.** Each key of a commit on several takes one more entry in a table, until it is applied. Followers that lack both entries remain [bug 566](566-followers-lack-a-seen-write.md).

**Test.** `so_it_has_if_a_command_on_the_expiring_key_alone_has_seen_the_write`, in the node's `commits/seen_writes.rs`.
