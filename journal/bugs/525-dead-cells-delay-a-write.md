# 525. A write waits up to a second for the holders of several dead cells

**Fixed in part.** It was what remained of [bug 420](420-many-silent-holders-delay-a-write.md). Under 0.5 s is promised.

**How it shows.** All three servers of some cells hold a copy of a key, and fall silent together. Its next write waits once, for these times in virtual time. Just after an election, so would any write to its cell.

| dead cells | 1 | 2 | 3 | 5 | 7 |
|---|---|---|---|---|---|
| seconds | 0.38 | 0.45 | 0.53 | 0.68 | 1.03 |

**Cause.** [Peers tell the dead from the busy](../two-servers.md), and here none is left. So the owner insists on one fence in each tick of 25 ms, and after 16 it waits 0.9 s.

**Fix.** A peer now answers an owner's doubt at once. If neither peer has after 0.1 s more, the holder's cell is taken for dead, and its fence waits for no turn.
A leader that hears everybody late would take all cells for dead. So this holds only for up to 60 holders, while its pings are answered promptly, and no holder has confirmed a revocation late in the last 0.2 s. Otherwise a write still waits up to a second.
The first rule was that such holders be at most half of the servers. A leader behind a queue then fenced all 40 of its holders among 96 servers, as `a_leader_behind_a_queue_does_not_take_its_holders_cells_for_dead` shows.

**Test.** `nor_do_the_holders_of_many_dead_cells`, in `crates/node/tests/cluster/fence_storms.rs`.
