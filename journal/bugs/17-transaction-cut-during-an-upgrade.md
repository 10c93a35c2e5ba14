# 17. During an upgrade, a transaction is applied in part

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** What is left happens only under a leader of an earlier release, and can't be fixed. Found by the reviews and tests of 0.4.

**How it showed.** With one spare on 0.3, `MULTI; DEL h; HSET h` (too much)`; EXEC` destroyed the hash
(`transaction_is_cut_during_an_upgrade`). The audit had met this, and stopped sending it.

**Cause.** 0.3's log has no write that is undone as a whole, so the gateway sent a plain run of commands.

**Fix.** Until the upgrade is complete, the gateway sends no run of a transaction that has several writes of which one could pass
a limit (`Run::may_need_undoing`). `UNAVAILABLE` names the key, and says why. The audit sends the transaction again, to every
gateway that isn't 0.3's own program.

A gateway of 0.3 sends a transaction as it does a pipeline, and so does one of 0.4 until it has heard that the upgrade from 0.3 has ended. So a server takes each of their runs of
several writes for a transaction, and answers `FULL` if it passes a limit (`crates/node/src/node/old_routers.rs`).

While the log must be 0.3's, no entry can be undone. The leader then logs a run only if it can't pass a limit (`crates/cell/src/screening.rs`). Mostly the item's size shows that, with all that
unapplied entries may add. If not, the leader tries the run on the item. If entries for that item are in the way, the gateway sends the run again after them.

**What is left, and why it can't be fixed.** Under a leader of 0.3 or 0.4, such a gateway's transaction is still applied in part. That leader logs the run as it comes.
If a second server of the cell is old too, the two commit and answer it, and no code of 0.5 takes part. If both followers run 0.5, each would have to refuse the entry. But a follower
can't tell a history in which the other is slow from one in which the other has died. In the second it must take the entry: the leader never drops it, and votes for no shorter log, so the cell would stop
for one fault. Nor may it apply the entry in another way than the leader, whose answer the client gets.

**Test.** `during_an_upgrade_a_transaction_that_could_be_applied_in_part_is_not_sent`, in `crates/gateway/src/chunk/tests.rs`, and
the audit's `upgrade_with_faults`. For old gateways, `crates/node/tests/cluster/old_routers.rs`. What is left needs the old program: `leader_of_0_3_cuts_a_transaction`, in `checks/faults/0.4/restoring.py`, is expected to fail.
Real gateways of 0.3 and 0.4 were tried with a leader of 0.5 and a follower of 0.3. The hash was kept, and of 600 racing transactions that filled one string, each was applied whole or got `FULL`.

**Cost.** While servers are upgraded from 0.3, a new gateway refuses common transactions, such as `HSET` with `EXPIRE`: it can't
know the item's size. The guide upgrades gateways last, which avoids that. Upgrades from 0.4 aren't affected.
Through a gateway of 0.3 or 0.4, a pipelined command that passes a limit also fails those next to it on its key, with `FULL`.
During an upgrade from 0.3, their runs on an item near its limit wait until no other write to it is under way, and may end as `UNAVAILABLE`.

**Review.** A review read which operations can pass a limit, and reran the case. It found nothing.
A second review built the rule for gateways of 0.3, and tried it on that program. At first servers gave the limit's error for each command, and that gateway said 0 to a `DEL` that hadn't run.
A third read the leader's bounds against moves, expiry, a change of leader and the end of the upgrade, and reran the case. It found nothing, and added the case for what is left.

**Closed.** What was left needed a leader and a gateway with earlier programs. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
