# 302. Outside database 0, a scan that needs a dead cell loops for ever

**Fixed.** A model testing the library and stock clients found it.

**How it showed.** Ruby's `scan_each` and `redis-cli --scan` had no error and no end after 30 s, and sent up to 108,000 commands meanwhile.

**Cause.** For phpredis's sake, every failed scan of an unnamed client got an empty page with the same cursor, without a bound.

**Fix.** Such a page is given once, and how its cursor comes back decides between the error and a broken connection. [The design](../failed-scans.md) has the options that lost, and the run of each client.

**What failed.** The cursor first ended in `:UNAVAILABLE`. A model testing the fix showed that node-redis 4 reads that as `NaN`, which ends a `while (cursor)` loop in silence. It now ends in `.0`, and `connectors/marked_cursor_ends_a_scan` keeps it so.

**Test.** `library/failed_scan_never_ends`, which fails on 0.6.

**Cost.** redis-py before 5 raises a `ValueError`, and not its usual error.
