# 628. Outside database 0, Jedis 3 takes a failed transaction for done

**Fixed in part.** A model testing the clients found it. `09068f24` has it too.

**How it showed.** With a cell down, the usual loop of `WATCH`, `MULTI` and `exec() != null` counted three transfers, and none was made. The errors were only elements of the list that it got.

**Cause.** The fix of [bug 222](222-phpredis-changes-database.md) gives an array of errors to a client that may be phpredis 5, which otherwise comes back in database 0. It looked only at how `MULTI` and `EXEC` were sent.

**Fix.** phpredis also awaits each `QUEUED`, while Jedis sends a transaction's commands together. So the array now needs every one of them to have come alone. It costs nothing.

**What is left.** With one command, the two send the same bytes in the same parts, and bug 222's file shows that each other reply gives some stock client a wrong answer.
Giving the array only after phpredis's `ECHO` would bring that bug back, in which a client overwrites another database. Such a program must look at the reply's element, or name its library by `CLIENT SETINFO`, as later releases of Jedis do.

**Tests.** `jedis_gets_one_error_for_a_failed_transaction`, in `crates/redis/src/connection/tests.rs`. The one after it is expected to fail.
