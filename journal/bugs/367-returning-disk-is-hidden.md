# 367. A server that missed a recovery hides its sound disk, and a later plan loses the cell

**Fixed.** A model testing the operator's tools found it.

**How it showed.** A server was down during a recovery in which all cells were whole. Its cell's other two disks were lost later, and it was started with all 1,000 keys. The plan called the cell lost.

**Cause.** Such a server sets its disk aside when it first hears of the new generation, before it has copied anything. No survey looked at those disks, which [bug 288](288-salvage-leaves-one-copy.md)'s fix had left so.

**Fix.** A disk is set aside together with the map of its generation. A server without a sound disk surveys it, and the plan treats it like that of a server which had stayed in that generation. So the same rules say whether it could undo another cell's writes.
We weighed letting the server wait in its old generation until a peer of its cell has a disk. That leaves the same loss if the peer dies before the copy ends. Keeping it as a damaged disk would hide which generation it is of.

**Test.** `torn_entries::a_crash_between_any_two_files_loses_nothing` salvages from such a disk, and crashes at each step of bringing it back. The case is `salvages/returning_disk_is_hidden_from_a_salvage`.

**Cost.** One more synced file for each disk that is set aside. Disks that 0.6 or an earlier generation set aside aren't surveyed: the first have no map, and the operator has since confirmed a plan without the others.
