# 222. After a failed `EXEC`, phpredis 5 overwrites database 0

**Open.** A model following other testers' leads found it.

**How it shows.** A client has called `select(1)`, and its lone `EXEC` gets `UNKNOWN` or `FULL`. It waits out its read timeout, and raises. Its next commands go to database 0.

**Cause.** Release 5 takes any reply to `EXEC` for the head of an array, and waits for one element for each command. After a read timeout it reconnects by `redis_sock_server_open`, which repeats the login but not the `SELECT`. The finder made a real Redis do the same, by lowering `maxmemory` just before `EXEC`.

**What we weighed.** We read the client's source, and built none of these.

| reply | phpredis 5 | others that send the same bytes |
|---|---|---|
| The error, and then a closed connection | raises at once, and from then on | Predis loses a database that it chose by `select`, as it did when 0.5 tried this. That is the same wrong answer for another client. |
| An array with the error once for each command | raises, stays in step, and keeps its database | An array means that the transaction ran, and the manual promises that the error is the whole reply. |
| An error whose second byte makes a negative count | gives `false`, as for a conflict, so the usual loop repeats an `UNKNOWN` write | The first word no longer says what happened. |

A failed scan can ask the client who it is, through its cursor. `MULTI` and `EXEC` carry nothing that a client sends back, so that doesn't work here.

**What is left to try.** Find a reply to `MULTI` or `QUEUED` that phpredis treats differently from others, and that harms none.

**Test.** `leads/phpredis_changes_database` in both forms, which are expected to fail.
