# 142. After an override, the trusted disk takes over the old pair's record of its exclusion

**Fixed.** Noticed in a review of [bug 97](97-override-leaves-two-running.md).

**How it showed.** Two servers exclude the third, which is then overridden beside a new machine. When one of the two is heard again, both servers of the new history say that the trusted disk is excluded, until it is readmitted.
No answer was seen to be wrong. But that record lets a server rejoin, and claim a life, on the word of one disk of the old history. That was one cause of bug 97's outage.

**Cause.** Of two records the later wins, and an override left the records as they were, unless they had to change.

**Fix.** In format 7 an override renews all three, with a count of readmissions that begins at its term's multiple of 2^20. So they outrank all that the old history has recorded, which also tells its servers to rejoin.
If the missing server was excluded, that is recorded anew: the other of the two may have heard it.

**Test.** `overrides::the_trusted_disk_takes_no_exclusion_…`, in `crates/replica/tests/group`. In `crates/node/tests/cluster`, the two tests `left_behind::so_it_does_if_…` that were expected to fail now pass.

**Cost.** A group that was ever overridden counts as one that has had a readmission. It sends milestones, and a server that misses the end of its drain keeps its disk.
If the missing server was excluded, a restart in the moment after the first election needs the override again.

**What failed.** Renewing only the records of the two that take part. Two overrides with one number then had different counts, and the witnesses of each held the other up (`of_two_overrides_…`).
Renewing them during an upgrade too: a peer then doubts the other's token, as after any readmission, and waits for the missing server. There the override of one cell among several waits for the upgrade's end anyway.
