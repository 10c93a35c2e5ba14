# 288. A salvage keeps one of two sound disks, and one fault then loses the cell

**Fixed.** A model testing salvages found it.

**How it showed.** `salvages/salvage_leaves_one_copy`. The chosen disk failed, or had one flipped bit, before it had been copied. The next plan called the cell lost, though two running servers had sound disks of it. All 2,000 keys were gone.

**Cause.** A salvage set every other disk aside, in case it was of another history. No survey sees such a disk. Nor did a plan use one of an earlier generation, such as that of a server which had been given up and booted later.

**Fix.** It has three parts.

- A salvage keeps each holder's sound disk that could catch up from the chosen one in a running group (`follows`, in `crates/replica/src/surveys.rs`).
- A cell without a disk in its generation is salvaged from the latest earlier one that has any (`History::earlier`). Two things rule that out, since the disk's items could then have higher epochs than a whole cell's: it may be of a history that was passed over, or another cell has since served from a salvaged disk.
- A seeded disk is called sound before it has caught up. So two that had never reached the chosen log made a `WHOLE` cell in the next plan, which lacked confirmed writes. We found that while reading for this fix. A survey now shows the seed's floor, and a cell below it is salvaged.

**Test.** `beyond_the_plan::a_salvage_keeps_both_of_two_sound_disks`, `a_cell_whose_salvaged_disk_is_lost_…` and `disks_that_never_reached_the_chosen_one_…`.

**Cost.** None. A second disk that is kept often needs no copy.
