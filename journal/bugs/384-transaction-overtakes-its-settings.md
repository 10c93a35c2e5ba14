# 384. A transaction's commands overtake its `CONFIG SET` or `ACL SETUSER`

**Fixed.** The model that fixed bug 226 noticed it by reading.

**How it showed.** In `MULTI`, `CONFIG SET maxmemory-policy noeviction`, `SET` and `EXEC`, the `SET` ran under the old policy.

**Cause.** Such a change is the coordinator's, and waits for the commit, which may yet be refused.

**Fix.** The transaction is aborted, with a clear error, if a command on keys or a login follows such a change. Making the change first would have left it in force after a conflict or a refusal.

**Test.** `no_command_of_a_transaction_overtakes_a_change_of_the_rules`, in `crates/redis/src/connection/tests.rs`.

**Cost.** A program that sends such a transaction must send the change before its `MULTI`.
