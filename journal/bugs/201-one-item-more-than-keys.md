# 201: A cell at rest counts one item more than it has keys

**Fixed.**

## What was seen

On `72be16a6`, `checks/promises/check.py --only disks --seed 2` once ended with all three servers of cell 1 counting 591 items for 30 s, while `KEYS` and `HUDDLE.LOCATE` found 590 there.
Every recorded read, scan and `DBSIZE` was right. [It didn't recur](../runs/0.6-promises.md).

## The likely cause: a tombstone that a pause stranded

A key that is deleted away from home leaves a tombstone. The status counts that as an item (`replace_known`), and `KEYS` rightly leaves it out.
A tombstone ends by moving home, and none does so while moves are paused (`Homing::items_waiting`). The check pauses moves before it compares.

We made the same symptom on six real servers: `SET` a key, move it away from home, `PAUSE`, and `DEL` it. Three servers then count one item, while `KEYS` and `DBSIZE` find none. After `RESUME` all count none.

The run had just cut off each cell in turn, while it moved and deleted keys. For example, three keys moved to cell 1 and were flushed 12 s before the pause.
After failed moves, homing backs off for up to 25 s. The check overwrites its `d:` keys before it pauses, but not the `f:` and `p:` keys, which it deletes too.

## Other causes

- **A placeholder** is unlikely. Only `d:` keys expire so soon, and all were overwritten.
- **A fault of the table** is unlikely, but not excluded. A count that drifted would have to be the same on three replicas, though two of them had been rebuilt during the run. The 58 judged scans missed no key.

## The fix

It [recurred on `093fa86e`](../runs/0.6-promises.md), with three items. On that run's disks, the difference went once moves were resumed, which only tombstones explain.

We first meant to change the check. But a user expects the status to count what `DBSIZE` does, so it now leaves out tombstones and placeholders, and the check stays as it was.
The test is `the_status_does_not_count_deleted_items_whose_records_cannot_go_home`.
