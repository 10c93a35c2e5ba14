# 165. In two wide seeds, a pair of old disks that the third has stopped still counts as joined

**Open.** Found by the simulation: seeds 7201074 and 7215189 with `--wide`, at `08aba5d`. It came with the rules for old programs in [bug 9](09-two-old-disks.md).

**How it showed.** During an upgrade two backups start on an earlier program, and the upgraded third stops them by saying that both are being excluded. The judge reports that one of them takes part all the same.

**Cause.** Traced only this far. Such a program can't be made to leave, so both stay joined, though neither counts toward a quorum. In the first seed they join again after the upgrade has ended.
No client got a wrong answer before the runs stopped. We haven't shown that none could, so the judge is unchanged.

**Test.** Those seeds, in `checks/faults/bugs.txt`. No fix has been tried.
