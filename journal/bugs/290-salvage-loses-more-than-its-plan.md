# 290. A salvage from a damaged disk loses writes that its plan says are kept

**Fixed.** A model testing disks and recoveries found it.

**How it showed.** `disks/salvage_loses_more_than_its_plan`. Two disks were lost, and the third had one flipped bit in its log. Over 110 of about 150 keys were gone, confirmed up to 7 s before the time that the plan printed.

**Cause.** A damaged log is cut at its first gap, but its last saved state is kept. That state has the time at which the disk was complete, and calls the disk sound.

**Fix.** A damaged disk reports no time, nor does one whose table is older than its log. It doesn't count among the two disks by which "nothing is lost". The plan names each damaged disk, even one that can't be read at all, and its hash covers whether a cell goes on from one. The entries behind a gap stay lost: each depends on those before it.

**Test.** `recovery::a_salvage_from_a_damaged_disk_names_the_damage_and_promises_no_time`, in `huddle/tests/cluster`.

**Cost.** A plan shows no time even where the damage cost no entry. A log that has lost its last entries, and not the state that followed them, looks just the same.
