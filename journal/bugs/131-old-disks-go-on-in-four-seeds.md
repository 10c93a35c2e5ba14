# 131. In four wide seeds, two old disks go on when they should have stopped

**Open.**

**How it showed.** Seeds 4003115, 4070087, 4072089 and 4082155 of the simulation with `--wide`, at `344f50e`. In each, two disks of a cell are old, and the third is a little late.
In the first, a server takes part with 47 entries, of the 50 that it had applied. In the others, one still takes part after it has followed the older group.

**Cause.** Not traced. Until `e825616` the simulation excused such groups during an upgrade, so these may be parts of [bug 9](09-two-old-disks.md) that it couldn't see.

**Fix.** None yet.

**Test.** Those seeds, in [the list of cases](../../checks/faults/bugs.txt). Any change to the servers' messages shifts them.

**Cost.** None so far.
