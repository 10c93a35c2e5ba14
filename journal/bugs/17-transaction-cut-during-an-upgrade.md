# 17. During an upgrade, a transaction is applied in part

**Fixed.**

**How it showed.** With one spare on 0.3, `MULTI; DEL h; HSET h` (too much)`; EXEC` destroyed the hash
(`transaction_is_cut_during_an_upgrade`). The audit had met this, and stopped sending it.

**Cause.** 0.3's log has no write that is undone as a whole, so the gateway sent a plain run of commands.

**Fix.** Until the upgrade is complete, the gateway sends no run of a transaction that has several writes of which one could pass
a limit (`Run::may_need_undoing`). `UNAVAILABLE` names the key, and says why. The audit sends the transaction again, to every
gateway that isn't 0.3's own program. That one can't be mended from outside: its transactions look like pipelines to a cell.

**Test.** `during_an_upgrade_a_transaction_that_could_be_applied_in_part_is_not_sent`, in `crates/gateway/src/chunk/tests.rs`, and
the audit's `upgrade_with_faults`.

**Cost.** While servers are upgraded from 0.3, a new gateway refuses common transactions, such as `HSET` with `EXPIRE`: it can't
know the item's size. The guide upgrades gateways last, which avoids that. Upgrades from 0.4 aren't affected.

**Review.** A review read which operations can pass a limit, and reran the case. It found nothing.
