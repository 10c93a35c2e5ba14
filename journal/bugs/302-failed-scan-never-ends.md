# 302. Outside database 0, a scan that needs a dead cell loops for ever

**Fixed.** A model testing the library and stock clients found it.

**How it showed.** Ruby's `scan_each` and `redis-cli --scan` had no error and no end after 30 s, and sent up to 108,000 commands meanwhile.

**Cause.** For phpredis's sake, every failed scan of an unnamed client got an empty page with the same cursor, without a bound.

**Fix.** Such a page is given once, and how its cursor comes back decides between the error and a broken connection. [The design](../failed-scans.md) has the options that lost, and the run of each client.

**Test.** `library/failed_scan_never_ends`, which fails on 0.6.

**Cost.** redis-py before 5 raises a `ValueError` that quotes `UNAVAILABLE`, and not its usual error.
