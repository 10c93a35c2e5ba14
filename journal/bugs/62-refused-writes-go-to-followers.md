# 62. Refused writes are sent to followers again and again

**Open.**

**How it showed.** With large writes and no fault, writes failed, and an emptied server never caught up. The audit's `huge_writes_and_faults` fails too.

**Cause.** A router takes a leader's `Overloaded` for its failure, and tries the followers with the whole payload.

**Fix.** None yet. An idea: wait for that leader, and bound the large writes in flight to it, oldest first.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `large_writes_fail_with_no_fault`, `rebuild_beside_large_writes`.

**Cost.** None so far.
