# 584. One bad value on a cell's last disk costs the whole cell

**Fixed.** It was found with [bug 583](583-plan-trusts-an-unchecked-disk.md).

**How it showed.** With one bad byte in one value, the plan called the cell `LOST`.

**Cause.** A salvage took a table only if it passed every check, since one that lacked items would call them absent.

**Fix.** The tree has each packed value's key, length and head, under a checksum of its own. So a salvage writes the values of each damaged pack again (`store/src/table/mending.rs`), and deletes the items whose
values fail (`state/src/bad_values.rs`). The plan names their keys. A collection goes whole if any of its pages is bad.

A value of up to 512 bytes shares one checksum with its key and its head. If that fails, we can't tell which key is lost, or how it was counted and indexed. But such a pair is short,
so the salvage tries every change of one byte, and takes the one that passes (`store/src/table/correcting.rs`). Then nothing is lost.

No log entry makes those deletions, so no other disk could follow this one's log. It is therefore used only if the cell has no other. [Bug 635](635-salvage-undoes-other-keys-writes.md) says what becomes of the end of its log.

| option | why it lost |
|---|---|
| Delete the keys by a log entry | The entries before it may read the bad values. |
| Cut the log at the first entry that names such a key | It loses other keys' confirmed writes. |
| Copy all sound pairs into a new table | It needs room for a third table, and as long again. |

**What is left.** Wider damage to the tree still makes a disk unusable, since its keys could no longer be named. So does a large bad value that is no item's, such as a prepared share. The plan says so beforehand.

**Cost.** A damaged table is read three times in each salvage, and not once.

**Tests.** The store's `a_salvage_loses_only_the_packed_values_that_are_damaged_and_names_them` and the two after it, and `finds/salvages/bad_value_costs_its_cell.py`.
