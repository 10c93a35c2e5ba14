# 583. A plan calls a disk sound before its values are checked

**Fixed.** A model that recorded histories showed it on real processes. It came with [the late check of large tables](../cold-cells.md).

**How it showed.** A cell's last disk had 800 MB, with one bad byte. The plan promised all 20,000 keys. Once it was applied the server met the damage, and the next plan said `LOST`.

**Cause.** A table over 256 MiB opens before its packs are read, and a survey didn't say so.

**Fix.** A survey says whether the check has ended, and makes it run at full speed. No plan is shown or applied while a disk that it would go on from is unchecked. `huddle recover` waits for that,
and for a server that starts again because it has found damage. A disk that no replica has open is checked whole before it is surveyed.

We considered waiting only for a salvaged disk. But a cell that is whole by two disks isn't whole if one is damaged.

**Cost.** After a start, the first plan waits until the tables have been read once. A value can still go bad after its check. That takes a second recovery, and [costs its key](584-bad-value-costs-its-cell.md).

**Tests.** The store's `a_large_table_counts_as_checked_only_once_all_its_values_are`, and the node's `no_plan_goes_on_from_a_disk_whose_values_are_still_being_checked`.
`finds/salvages/bad_value_costs_its_cell.py --large` covers the command's wait.
