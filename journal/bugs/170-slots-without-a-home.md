# 170. A leader that is cut off from the other cells leaves slots without a home

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** Found by a tester of the core.

**How it showed.** During a drain, a leader lost its links to the other cells, and still reached its followers and the gateways. Keys in the slots that it had just released were `UNAVAILABLE` for as long as the cut lasted. No answer was wrong.

**Cause.** Only the leader sent a handover's decision, and only straight to the other cell. It first repeated it after 1.9 s.

**Fix.** It repeats that after 0.4 s. Each repeat also goes by way of both followers, to the other two servers of the target, and the answers come back the same way (`send_by_followers` in `crates/cell/src/context.rs`).
A target that asks for the decision again does the same. Moves already had to bear messages that come late or twice.

**Still open.** During an upgrade, a follower may not know the new message, so none is sent. The parts of a directory that is [too large for one frame](49-crowded-slot-stops-a-drain.md) don't take the detour.

**Test.** `crates/node/tests/cluster/handovers.rs`. Its last test is expected to fail.

**Cost.** Version 7 has one more message. A repeat sends up to three copies of a directory.

**Closed.** The parts of a large directory now take the detour too (`crowding::the_parts_of_a_directory_pass_a_leader_that_reaches_only_its_own_cell`). The rest needed a follower with an earlier program. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
