# 128. A rebuilt coordinator waits for good if a seat goes to an old host while a peer is emptied

**Fixed.** Found by the fault simulation.

**How it showed.** In seed 59 of the simulation's `--wide --repairs`, at `ad92828`. A seat went to a server that still had its disk of the old coordinator, and a peer was emptied just then.
Both waited for a sound disk, though the third host and the seat's former holder had everything. No answer was wrong.

**Cause.** A rebuild began its terms, eras and readmissions above the old coordinator's, but counted its [lives](../rejoining.md#lives) from zero.
The successor passed the old disk's lives on to its peers, who showed them back. So the former holder looked superseded by a stand-in, and its disk wasn't relied on.

**Fix.** A life is also above its seats' generation, which a rebuild raises by about 2^40. That leaves room for some 60,000 starts in each seat of the old coordinator. Other groups' lives are as before.

**Test.** `crates/node/tests/cluster/old_hosts.rs`. Seed 59 passes at `ad92828` with this change alone.

**Cost.** None.

**Review.** A review read it against a second rebuild, a rebuild during an upgrade, and a cell's own generations, and found no hole.
