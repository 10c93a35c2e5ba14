# 223. A failed scan changes a Ruby client's user or database

**Fixed.** A model following other testers' leads found it.

**How it showed.** A scan failed, and the gateway broke the connection. A client that had called `auth` as a reader came back as `default`, and wrote. One that had sent `SELECT 0` came back in database 1.

**Cause.** Database 0 and no watch were taken to mean that a new connection loses nothing.

**Fix.** A connection that has sent any `SELECT` or login is broken only once its client has shown that it reads cursors as phpredis does. Ruby's client writes its commands in lower case, and now gets the plain error. [The design](../failed-scans.md) has the options that lost, and the run of each client.

**Test.** `leads/failed_scan_changes_the_user`, which fails on 0.6.

**Cost.** After a login, phpredis raises one deadline later than before.
