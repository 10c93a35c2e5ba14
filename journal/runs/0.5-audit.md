# The audit, upgrades and earlier cases, on the way to 0.5

2027-01-05, a release build of `c2a76fd`, seed 40927. All ran on 8 cores of a machine that builds and other tests also used, at a load average of up to 785.
**No run of 0.5 had a wrong answer or lost a write.** Every run that failed is listed here.

## The audit

    sudo checks/independent-audit/run.py huddle --previous huddle-0.3 --seed 40927 --seconds 30

That is a fifth of the default time for faults. Four to eight scenarios ran at once. `thousand`, `huge_writes*` and `loud_sets*` were left out.
`upgrade` and `upgrade_when_loud` began from 0.4, and `upgrade_with_faults` from both. **171 of 177 scenarios passed.** These didn't:

| scenario | what happened | why | afterwards |
|---|---|---|---|
| `lost_while_draining` | After a drain, the loss of one cell took the coordinator with it. | [Bug 124](../bugs/124-two-hosts-in-one-cell.md) | It passes with a debug build that prefers a cell without a host. |
| `unaware_holders` | Its `REPLACE` was refused, so nothing was tested. So it was on 0.4. | Its cut also silenced the cell's heartbeats. | The cut is now one-way until the order is answered. 0.4 and 0.5 pass, and 0.3 gives old values. |
| `upgrade_half_done` | It couldn't replace a running server. Then it had no spare, and then a drain waited. | [An upgrade](../rejoining.md#during-an-upgrade) defers all three. The drain's wait wasn't documented, and no log says why it waits. | It follows the guide now, and asks that the drain ends after the upgrade. It passes. |
| `move_orders` | A key went to a cell that no order had named. | That was its home, and its tag on disk showed an eviction. | It excuses only that. The new `move_orders_alone` has no evictions, and excuses nothing. Both pass. |
| `upgrade_waits` | 69 requests failed in a rolling restart. | The load average was 330 to 600 then. | Alone on the 8 cores, none failed. |
| `shed_sets` | No set was shed. | Its starved clients made the cell only 5% busy. | Alone, the cell was 30% busy, and shed 16. |

The four scenarios of upgrade_formats.py had first been given 0.4 by mistake. They ask that 0.4's commands be refused, and so failed.

## Upgrades beside faults

Nine scenarios ran from 0.3, and again from 0.4, with the clients and the judge of [the check of the promises](0.5-promises.md). They aren't in the repository.
They judged 5.6 million reads of keys and 308,616 saved writes, and read every key back. None found a breach, and every cluster reached format 7.

- Servers change program both ways, some with an emptied disk, with a kill, a pause, a cut or an emptied disk after each. Then all go back, and all go on.
- The same in a cluster of one cell; with power cuts on ext4; and with `REPLACE`, `DRAIN` and `ADD-CELL`.
- A write is on two disks. One is emptied or restored, and may change program, while the other is cut off.
- Just as the format is raised, a server goes back; or all restart, and one has an empty disk, or one from before the upgrade; or a cell has a cut, a pause and an empty disk.

## The cases of earlier releases

| cases, as first written | passed | |
|---|---|---|
| `release-0.2.py` | 11 of 11 | |
| `commands.py` | 13 of 13 | |
| `replicas.py` | 9 of 10 | `empty_disk_beside_a_restart` waits, which is the cost of [bug 2](../bugs/02-backup-and-emptied-former-member.md). |
| `overload.py` | 8 of 10 | Goodput in two surges was 57% and 66% of capacity, where they ask for 80%: [bug 125](../bugs/125-goodput-falls-in-a-surge.md). |

## For the release

2027-01-06, on 32 cores that builds and other tests also used.

**The whole audit** ran on `f0c5a6c` with seed 46819 and the default 150 s, but for `thousand`, at a load average of 100 to 400. **168 of 182 scenarios passed,** with 3,447 faults, 5.3 million reads and 1.8 million writes. None had a wrong answer or lost a write.

| scenarios | what happened |
|---|---|
| `starved` | A server panicked: [bug 181](../bugs/181-start-panics-without-threads.md). |
| `huge_writes`, `huge_writes_and_faults` | An election, and two servers that didn't catch up in time (bug 62). |
| `full_script_turns`, `many_script_turns` | Elections, and plain writes that failed behind the scripts of 96 and 60 gateways. |
| `loud_crowd`, `many_mirrored`, `more_holders`, `together_in_a_crowd` | Beside 70 routers or more, not every server was ready in time. The three logs that we read show many elections. |
| `loud_sets_limited`, `mirror_leases` | The load was too weak for copies or mirrors (bug 78). |
| `two_down`, `written_set_busy`, `written_set_limited` | Errors came late, or writes starved. Not traced. |

On `a0a76f6`, with seed 91733, 30 s of faults and a load average of 60 to 270, `huge_writes` and the two of scripts' turns failed again. The other 181 passed.
`thousand` passed on `898e048`, with seed 52361 on a quiet machine: 14 faults, 214,172 reads and 115,545 writes.

**Upgrades.** Real clusters of 0.3 and of 0.4 were upgraded to `a0a76f6` three times each, under load, kills, pauses and cuts. All 536,304 replies were right, and nothing was lost. So it was in two upgrades from each to `fc782b6`.

**The cases of earlier releases,** on `a0a76f6`: 11 of 11, 13 of 13, and 9 of 10, as above. On `898e048`, nine cases of `overload.py` passed, and `server_surge` was void on the busy machine.
