# 91. A bit that flips just after a value's check reaches the client

**Open.**

**How it showed.** One bit of a 1 MB value is flipped in a running server's table, while six clients read it. In some tries one gets the damaged value.

**Cause.** The checksum is taken over the mapped file, and the value is copied from there afterwards.

**Fix.** None yet. Copy first, and check the copy.

**Test.** `damage_after_the_checksum_reaches_a_client` in [`admitted.py`](../../checks/faults/0.4/admitted.py), which fails on `6001281`.

**Cost.** None so far.
