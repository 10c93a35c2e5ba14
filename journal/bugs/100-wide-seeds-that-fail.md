# 100. Four of 30,000 seeds of the wide simulation fail

**Open.**

**How it showed.** At `7f2e70c`, in seeds 500000 to 529999 with `--wide`. [An earlier run](../../docs/runs/0.5-simulation.md) had some like them.

| seed | what happens |
|---|---|
| 517996 | An old disk and two former members revive the coordinator, while both servers that know better are down. It is the history of bug 3, but the judge doesn't take it for the open part. The emptied server had an earlier map for a moment before it joined. |
| 521640 | Two old disks go on at once, in a cluster that began on an earlier release. It is the history of bug 9, and again not excused. |
| 500014 | After a stand-in, two of the coordinator's disks are empty, and a cell waits for it with every server up. |
| 515704 | A cell doesn't come back after a stand-in. |

**Cause.** Not traced. Each may be a hole in the rules for rejoining, or a gap in the judge.

**Fix.** None yet.

**Test.** These seeds, in [the list of cases](../../checks/faults/bugs.txt). Any change to the servers' messages shifts them.

**Cost.** None so far.
