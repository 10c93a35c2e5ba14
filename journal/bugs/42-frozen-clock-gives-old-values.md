# 42. A machine that was paused with its clock gives old values

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A leader and a gateway were stopped for 3 s with their clocks, and the other two servers saved a new value. The first reads after the thaw gave the old one (`frozen_clock` in `checks/promises`).

**Cause.** Servers, mirrors and gateways answered on leases, which they judged by their own clocks. So did scans, counts of keys, and the coordinator's replies.

**Fix.** A server answers only once a peer has vouched for it since the read came. A copy answers only once its cell's leader has renewed the lease since the query began, which it does only after such a check.
[The journal](../frozen-clocks.md) has the argument. A gateway's `--trust-clocks` keeps the old way. A frozen cell that is then written off is [bug 98](98-frozen-written-off-cell-serves.md).

**Test.** `crates/node/tests/cluster/frozen_clocks.rs`. The simulation's `--freezes`, with the planted bugs `ReadWithoutCheck`, `RenewWithoutCheck`, `UseUnconfirmedCopy` and `MirrorUsesUnconfirmedCopy`.

**Cost.** [Speed](../frozen-clocks.md#what-it-costs): a round trip inside the cell for each read, two for each copy, and one thread for a server's reads. A copy isn't used while its cell's leader is out of reach.
At format 5 only leaders answer reads. Format 7 has a new read mode and a new mirror's frame, both only for `--trust-clocks`. Programs of 0.4 and 0.3 trust their clocks until they are upgraded.

**What failed.** At first, large reads that shared a check overflowed their connection, which was closed with its writes. The excess is now refused (`huddle/tests/cluster/floods.rs`). A fixed wait of 50 ms for a confirmation added reads to a full network, and now follows the delay. Comparing two machines' clocks was ruled out on paper, since they may freeze together.

**Review.** It found no old value by way of reads, copies, mirrors or scans. But a thawed leader still acted on its lease in two places, and both now wait for a check:

- It told a seat's new holder that its log had all that was saved. Beside one old disk, that lost writes (`a_successor_does_not_take_a_thawed_leaders_log_for_all_that_was_saved` in `crates/replica/tests/group/successors.rs`).
- It vouched for a cell that had been written off meanwhile, which then served (`a_thawed_leader_vouches_for_no_cell_that_was_written_off_during_the_freeze`).

Each costs a round trip inside the cell. If the leader's other peer is silent and not yet excluded, a server that starts waits for its second hello.
The simulation has no freezes beside bad disks and replacements (`--wide`), since its judges there take leases for true.
A second review read the checks before a welcome and a roll call's answer, for lost checks, a lost lead and an excluded peer, and ran the thawed leader beside a successor in formats 5 and 6. It found nothing.

A set that is all of a small cluster's traffic is now sooner taken for loud, and copied. So the stock test of redis-py's pipelines, like that of ioredis, accepts copies by default, and demands the moves with `--copies 0`.
