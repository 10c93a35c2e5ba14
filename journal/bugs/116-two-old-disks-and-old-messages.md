# 116. Beside two old disks and repeated messages, a server takes part without all that it had applied

**Open.**

**How it showed.** Seed 2034606 of the simulation with `--wide`, at `58d6a1b`. Two disks of a cell are old, the third server is a little late, and an earlier life's messages come again.
A server joins with 52 entries, of the 59 that it had applied. The run also has an upgrade to a later format.

**Cause.** Not traced. It may be a part of [bug 9](09-two-old-disks.md).

**Fix.** None yet.

**Test.** That seed, in [the list of cases](../../checks/faults/bugs.txt). Any change to the servers' messages shifts it.

**Cost.** None so far.
