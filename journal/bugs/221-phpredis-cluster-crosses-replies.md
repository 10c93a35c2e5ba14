# 221. After a failed `EXEC`, phpredis's `RedisCluster` is given other keys' values

**Fixed.** A model following other testers' leads found it.

**How it showed.** One `EXEC` got `UNKNOWN`, `FULL` or `EXECABORT`, and raised. Each later `GET` then gave the reply of the one before.

**Cause.** That client is one reply behind after any error of `EXEC`. It is with Redis too, but Redis hardly ever gives one.

**Fix.** In cluster mode, the connection ends after the error of a lone `EXEC` that may be phpredis's, if it is in database 0. [The design](../failed-scans.md) has the options that lost, and the run of each client.

**Test.** `leads/phpredis_cluster_crosses_replies` in its three forms, which fail on 0.6.

**Cost.** Another client that sends the same bytes gets its error, and must then reconnect. If it isn't a cluster client and had logged in by hand, it loses that login.
