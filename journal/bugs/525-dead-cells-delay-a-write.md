# 525. A write waits up to a second for the holders of several dead cells

**Open.** It is what remains of [bug 420](420-many-silent-holders-delay-a-write.md). Under 0.5 s is promised.

**How it shows.** All three servers of some cells hold a copy of a key, and fall silent together. Its next write waits once, for these times in virtual time. Just after an election, so would any write to its cell.

| dead cells | 1 | 2 | 3 | 5 | 7 |
|---|---|---|---|---|---|
| seconds | 0.38 | 0.45 | 0.53 | 0.68 | 1.03 |

**Cause.** [Peers tell the dead from the busy](../two-servers.md), and here none is left. So the owner insists on one fence in each tick of 25 ms, and after 16 it waits 0.9 s.

**A lead.** A peer that hears the holder says nothing to the owner. If it said so, a cell from which nobody answers could be told from a busy one, and be banned at once.

**Test.** `nor_do_the_holders_of_many_dead_cells`, in `crates/node/tests/cluster/fence_storms.rs`, is expected to fail.
