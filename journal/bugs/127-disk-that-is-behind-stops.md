# 127. During an upgrade, a disk that is only behind stops as a fork

**Closed in 0.6** (see the end). **Open in 0.5.** Beside old programs the stop is needed. Among servers that all run 0.5 it isn't, and no cure has been built. Found by a reviewer.

**How it showed.** In a review, and in the wide simulation. Nothing is lost, and the other two go on. But the group has no server to spare until this one is emptied.
If one of the other two is excluded, the group waits too, since a stopped disk consents to no readmission (seed 4073218 with `--wide`).

- *A seat comes back.* A cell restarts during an upgrade. C dies and is replaced. Its successor dies too, and C gets the seat again, with its disk.
- *A backup.* C is excluded, A and B restart, and A is backed up. C is readmitted, and A is restored before the upgrade ends.
- *Two seats move quickly.* A cell or the coordinator restarts during an upgrade. Two seats then move, and A, which keeps its seat and its disk, has had no message from the first successor when it hears of the second.
  A tester of the operator's tools saw that on real processes, when a coordinator of 0.4 or 0.3 moved two of its own seats for a `drain`, and A was paused for 1 s, cut off from that successor, or restarted.

**Cause.** The fixes of bugs [3](03-backup-and-two-former-members.md) and [9](09-two-old-disks.md). Each disk took entries in an [untold era](../rejoining.md#during-an-upgrade), and has then missed two changes of seats, or a readmission.
Only a peer that took part in that era could say that it was no fork.

**Why it waits.** Each case has a twin, in which the stopped disk has the only copy of a confirmed write, `w`.

| | only behind | forked |
|---|---|---|
| a seat comes back | A, B and C restart, and save `w`. C dies and is replaced. | C dies and is replaced. A and B start on backups, and save `w` with C. They then get their own folders back. |
| a backup | A and B restart, and save `w`. A is backed up, C is readmitted, and A is restored. | C is readmitted. A and B start on backups from before that, and save `w`. B then gets its own folder back. |
| two seats move | A, B and C restart, and save `w`. C's seat moves, and then B's. | C's seat moves, and then B's. A starts on a backup, and saves `w` with B, which is empty, and C. A and B hear of the first change, and A then of the second. |

The disk in question is the same in both columns. Let its peers have run 0.4 or 0.3 at that restart, so that they saved no era. Let `w`'s key have been written again on the left, and their logs trimmed.
Then their disks can be the same in both columns too. To catch up is to erase `w`, which on the right is the key's latest value. So the server waits.

It says so in its log and in `huddle status`, with the way out: move the folder aside, and start it empty. [The guide](../../docs/recovery.md) says how an operator tells the two apart.
The status used to name no such wait during an upgrade. It now asks each server whose greeting shows that it runs 0.5.

**What is left.** A peer that ran 0.5 at that restart has saved the era's name, but no message below format 7 carries it. The stopped disk could ask, or compare again once the upgrade has ended.
Either needs a stop that can be taken back, and a mistake there erases the only copy of a write.

**Test.** `doubted_disks`, in `crates/replica/tests/group`. Four tests are expected to fail, one of them for the whole group's wait. Three play the twins, and one the way out.
`fixtures::the_status_says_why_a_server_waits_during_an_upgrade`, in `huddle/tests/cluster`.
Seeds 9042256 and 9054793 with `--wide` [end in the like wait of a kept disk](../runs/0.5-simulation.md#the-last-runs).
`write_offs_in_upgrades::replacing_a_healthy_server_…`, in `crates/node/tests/cluster`, shows that `replace` gives no sound server's seat to [such a disk](09-two-old-disks.md).

**Cost.** The wait. During an upgrade, a status makes one more connection to each host of the coordinator, and to each server that isn't ready.

**What failed.** Forgetting the era of a disk that gets a seat back, and not stopping for an unchecked join below format 7. Each ends one stop, and lets its twin go on too.
So it was with ending the era once the replica has a lease among the new seats, which we built for the third case.

**Closed.** It needed a replica that runs below format 7, where eras went untold. A disk that 0.5 has already stopped stays stopped. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
