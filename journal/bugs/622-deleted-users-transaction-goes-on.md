# 622. A deleted user's transaction goes on, flushes a database and creates the user again

**Fixed.** A model testing the clients found it in `09068f24`.

**How it showed.** A transaction had a `GET`, many `KEYS`, a `FLUSHDB` and an `ACL SETUSER`. It ran on for 18 s after a confirmed `ACL DELUSER`, and `CLIENT KILL` didn't stop it.

**Cause.** A transaction forgot whom it had been judged as once its keys were read. If it had acted without keys, a loss of rights failed only its next command.

**Fix.** Each command that a transaction has yet to run keeps its row and its login, and is judged by its own words whenever the users change. It gets `NOPERM` in its place in the reply, as in Redis.
Failing all the rest on any loss of rights would be less code, but would drop the messages of a committed write for a right that they don't need.
[Bug 624](624-slow-transaction-keeps-its-turn.md) bounds the time for which such a transaction outlasts `CLIENT KILL`.

**Cost.** None until the users change.

**Test.** `the_rest_of_a_transaction_runs_only_if_its_user_still_has_the_right`, in `crates/redis/src/users/tests.rs`.
