# 17. During an upgrade, a transaction is applied in part

**Fixed in part.**

**How it showed.** With one spare on 0.3, `MULTI; DEL h; HSET h` (too much)`; EXEC` destroyed the hash
(`transaction_is_cut_during_an_upgrade`). The audit had met this, and stopped sending it.

**Cause.** 0.3's log has no write that is undone as a whole, so the gateway sent a plain run of commands.

**Fix.** Until the upgrade is complete, the gateway sends no run of a transaction that has several writes of which one could pass
a limit (`Run::may_need_undoing`). `UNAVAILABLE` names the key, and says why. The audit sends the transaction again, to every
gateway that isn't 0.3's own program.

A gateway of 0.3 sends a transaction as it does a pipeline. Once the servers' upgrade from 0.3 is complete, they undo either as a whole if it passes a limit, and answer `FULL`
(`crates/node/src/node/old_routers.rs`).

**What is left.** Until then, such a gateway's transaction is still applied in part. Any replica may run 0.3, or go back to it, and must get the same result from the log: an entry can't ask to be undone.
A leader of 0.3 proposes the run as it comes, so no change to 0.5 covers that. A leader of 0.5 could refuse every run that might pass a limit, but
that would fail most pipelines that write a key twice, through the gateways that the guide says go on working. That is not built.

**Test.** `during_an_upgrade_a_transaction_that_could_be_applied_in_part_is_not_sent`, in `crates/gateway/src/chunk/tests.rs`, and
the audit's `upgrade_with_faults`. For gateways of 0.3, `crates/node/tests/cluster/old_routers.rs`, whose last test is expected to fail.

**Cost.** While servers are upgraded from 0.3, a new gateway refuses common transactions, such as `HSET` with `EXPIRE`: it can't
know the item's size. The guide upgrades gateways last, which avoids that. Upgrades from 0.4 aren't affected.
Through a gateway of 0.3, a pipelined command that passes a limit also fails those next to it on its key.

**Review.** A review read which operations can pass a limit, and reran the case. It found nothing.
A second review built the rule for gateways of 0.3, and tried it on that program. At first servers gave the limit's error for each command, and that gateway said 0 to a `DEL` that hadn't run.
