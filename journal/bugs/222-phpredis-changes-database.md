# 222. After a failed `EXEC`, phpredis 5 overwrites database 0

**Fixed.** A model following other testers' leads found it.

**How it showed.** A client has called `select(1)`, and its lone `EXEC` gets `UNKNOWN` or `FULL`. It waits out its read timeout, and raises. Its next commands go to database 0.

**Cause.** Release 5 takes any reply to `EXEC` for the head of an array, and waits for one element for each command. After a read timeout it reconnects by `redis_sock_server_open`, which repeats the login but not the `SELECT`. The finder made a real Redis do the same, by lowering `maxmemory` just before `EXEC`.

**What we weighed.** We read the client's source, and at first built none of these.

| reply | phpredis 5 | others that send the same bytes |
|---|---|---|
| The error, and then a closed connection | raises at once, and from then on | Predis loses a database that it chose by `select`, as it did when 0.5 tried this. That is the same wrong answer for another client. |
| An array with the error once for each command | raises, stays in step, and keeps its database | An array means that the transaction ran, and the manual promises that the error is the whole reply. |
| An error whose second byte makes a negative count | gives `false`, as for a conflict, so the usual loop repeats an `UNKNOWN` write | The first word no longer says what happened. |

A failed scan can ask the client who it is, through its cursor. `MULTI` and `EXEC` carry nothing that a client sends back, so that doesn't work here.

**Fix.** The array, for as few clients as can be: one that has left database 0, speaks RESP2 in capitals, hasn't named its library, and sends both its `MULTI` and its `EXEC` alone.
Each element is true of its command, so only a program that ignores its commands' errors is misled. That harms less than a stock client that overwrites another database.

**Another option that lost.** phpredis cuts a line after 4,094 bytes, so one padded error could be an array to it alone. But release 6 reads only the first piece, and would then be out of step. That is from its source, and wasn't run.

**Tests.** `phpredis_gets_an_error_for_each_command_of_a_failed_transaction`, in `crates/redis/src/connection/tests.rs`, and `leads/phpredis_changes_database` in `checks/finds`.

**Cost.** Other such clients, such as Predis and `redis-cli`, get the array too.
