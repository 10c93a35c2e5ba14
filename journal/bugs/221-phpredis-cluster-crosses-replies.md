# 221. After a failed `EXEC`, phpredis's `RedisCluster` is given other keys' values

**Fixed.** A model following other testers' leads found it.

**How it showed.** One `EXEC` got `UNKNOWN`, `FULL` or `EXECABORT`, and raised. Each later `GET` then gave the reply of the one before.

**Cause.** After any error of `EXEC` that client sends `DISCARD`, and reads only the first byte of the error that this gets. It does so with Redis too, but Redis's `EXEC` hardly ever fails.

**Fix.** In cluster mode, that one `DISCARD` gets `OK`. The transaction has indeed been discarded.

**What failed.** We first followed the finder's outline, and ended the connection after the error, without reading why the client fell behind. The case passed. A model testing the fix showed that Predis then lost a login that it had made by hand, and that most `RedisCluster` objects never worked again. The case can't see the latter, since it passes if every read raises. The client's source gave the real cause.

**Tests.** `leads/phpredis_cluster_crosses_replies` in its three forms, which fail on 0.6. `connectors/failed_exec_changes_the_user` and `connectors/failed_exec_ends_a_cluster_client` fail with the first fix.

**Cost.** Redis would answer that `DISCARD` with an error.
