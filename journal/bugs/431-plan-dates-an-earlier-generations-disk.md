# 431. A plan promises a false time for a disk of an earlier generation

**Fixed.** The simulation of recoveries found it, in seed 337 of `--wide --recoveries`.

**How it showed.** Two servers were given up at 11 s, and ran on, cut off, until 25 s. The recovered cell then lost its disks, and was salvaged from one of theirs. The plan said that it had every write up to 24.5 s, but it lacked those of the new generation.

**Cause.** A disk's time is that of its last lease, which says nothing of what a later generation confirmed.

**Fix.** A plan gives no time for such a disk.

**Test.** `beyond_the_plan::a_cell_whose_salvaged_disk_is_lost_goes_on_from_one_that_was_given_up` now requires that.

**Cost.** The operator gets no time even where the disk's server was off, and it would have been true.

That test at first passed without the fix, since its disks had never saved a time. It now writes first, and fails without it.
