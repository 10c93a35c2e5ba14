# 117. A cell keeps waiting after bad disks beside its former members

**Open.**

**How it showed.** Seeds 2037831, 2057859 and 2069747 of the simulation with `--wide`, at `58d6a1b`. Seats change hands, and a present or former member returns with an old or empty disk.
A server of the first cell is still not ready when the run ends. Each run has an upgrade, or begins on an earlier release.

**Cause.** Not traced. Each may be a hole in the rules for rejoining, or a wait that safety needs.

**Fix.** None yet.

**Test.** Those seeds, in [the list of cases](../../checks/faults/bugs.txt). Any change to the servers' messages shifts them.

**Cost.** None so far.
