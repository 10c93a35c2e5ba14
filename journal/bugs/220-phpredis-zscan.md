# 220. After a failed `ZSCAN`, phpredis is given other keys' values

**Fixed.** A model testing stock clients found it.

**How it showed.** With a cell paused, a `zScan` loop ended early without an error, and later `GET`s got earlier commands' replies.

**Cause.** Bug 184's cure went by a list of three names, and `ZSCAN` was added later.

**Fix.** The command's row says where its cursor is. [The design](../failed-scans.md) has the options that lost, and the run of each client.

**Tests.** `clients/phpredis_zscan`, which fails on 0.6, and `a_failed_scan_of_what_may_be_phpredis_never_looks_complete`.

**Cost.** None.
