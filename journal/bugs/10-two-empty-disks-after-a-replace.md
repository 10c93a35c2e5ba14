# 10. Two empty disks go unnoticed after a `REPLACE`

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `two_empty_disks_after_a_replace`.

**Cause.** The former holder's disk stood in for any empty disk of its successor, however long ago that one had taken over.

**Fix.** The successor's first claim [marks the seat as taken up](../rejoining.md#floors), on two other disks. The former holder's disk then stands in for no later one.

**Test.** `successors::two_empty_disks_are_noticed_beside_the_former_holders` in `crates/replica/tests/group`.

**Cost.** A successor that loses its disk during its copy is an ordinary empty disk, so beside another the group waits. During an upgrade so is one that has merely restarted.

**Review.** A review read the rule, and found no way around it. Its random runs met the wait during an upgrade, with every server up.
