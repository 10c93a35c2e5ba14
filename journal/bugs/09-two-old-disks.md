# 9. Two old disks overrule a sound one, and reads alternate for good

**Fixed in part.**

**How it showed.** `two_old_disks_split_a_cell_for_good`, and the check's `two_old_disks`. Both pass now.

**Cause.** Both backups said that the third was excluded, so the two went on. When it returned, they took over its later record, and nothing compared the two histories.

**Fix.** Two survivors that have both restarted wait 6 s for the third. If they have gone on, [they stop when it returns](../rejoining.md#eras), and it takes nothing from them.
Until then they serve old values: [none can know](../rejoining.md#what-no-running-server-can-know).
Still open: if they give its seat away first, its disk is deleted. Nor are they noticed if the whole group has started over ten times since the backups. With backups from before the upgrade they may not wait. While an upgrade is under way, they stop only if they haven't restarted again.

**Test.** In `crates/replica/tests/group`: `forks::`. There `two_old_disks_serve_no_old_value_while_the_third_is_away` is expected to fail.

**Cost.** If both survivors of a death restart together, their cell is down for 6 s more. After a fork the cell waits until the operator has chosen a history.
One backup that was taken during an upgrade, beside a dead server, may be taken for a fork when it is restored afterwards.

**Review.** With backups that 0.4 had made, a review got the old fault back on real processes: reads alternated with all three up. And four power cuts of the real group hid a fork. Both are mended
(`upgrades::two_backups_from_before_the_upgrade_stop…`, `forks::two_old_disks_stop_even_if…`).
The wide simulation excused the third's replacement even if the two had heard it first. It no longer does, and none of 4,800 seeds uses that excuse.
No test shows the deletion of the third's disk.
