# 139. A restored server hears a second machine in place of the first, and a write is lost

**Fixed.** Found by a tester of the fix for [bug 131](131-old-disks-go-on-in-four-seeds.md), which caused it.

**How it showed.** On real processes. A is backed up, and C's folder cloned, while C is excluded. C is readmitted, and saves a write with A. The clone runs at another address, and is ignored.
A is restored, and C pauses for 1.2 s. A took the clone's answer for C's, and went on with B, which lacked the write.

**Cause.** A server that started expected no address of a peer that it had excluded. But it read that exclusion from the disk that may be old.

**Fix.** That is undone: the map's address has the first chance for every id. A restarted pair now waits instead, until 4 s after its start if it has ignored anybody, and after a pause (`Duplicates::heard_by`).
The wait only delays, so a wrong reason for it loses nothing.

**Test.** `unheard::a_backup_that_has_excluded_a_peer_ignores_a_second_machine_with_its_id`, in `crates/node/tests/cluster`. Bug 131's test still passes.

**Cost.** A pair that stands still for 2 s during its wait goes on up to 4 s later.

**What is left.** After 3 s of silence the clone is heard, as any second machine is. It is then an old disk in C's seat, and A's is a second: [bug 9](09-two-old-disks.md).
