# 405. A transaction commits without its `PUBLISH` if its client hangs up

**Fixed.** A model testing the clients found it.

**How it showed.** Each of 100 clients sent `MULTI`, `INCR`, `PUBLISH` and `EXEC`, and closed its socket. 64 committed, and a subscriber that stayed open got one message. `CLIENT KILL` did the same.

**Cause.** A transaction's commit and its other commands are separate batches. Between two batches the gateway wrote to the socket, and ended the connection if that failed. `CLIENT KILL` dropped it at any point.

**Fix.** Once a part of a transaction has taken effect, its remaining batches follow with no wait for the socket, and a kill waits for them. That covers every command with an effect, such as `SCRIPT LOAD` or `CONFIG SET`. A flush still stops when its client leaves.

**Tests.** `a_transaction_that_has_begun_sends_its_messages_though_its_client_is_gone`, and the case `connectors/hangup_commits_without_its_message`.

**Cost.** A killed connection stays open until such a transaction has ended.
