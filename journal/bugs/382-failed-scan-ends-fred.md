# 382. One failed scan ends a default `fred` client for good

**Fixed.** A model testing clients and connectors found it.

**How it showed.** Beside a dead cell, a scan lost its connection. That client doesn't connect again by default, so its next `GET` never returned.

**Cause.** It looks like phpredis, and the gateway broke such a connection at once if that had no database, login or watch to lose.

**Fix.** That shortcut is gone. Every such client is [first asked who it is](../failed-scans.md), and `fred` then gets the error.

**Test.** `a_failed_scan_of_what_may_be_phpredis_never_looks_complete`, in `crates/redis/src/connection/tests.rs`.

**Cost.** phpredis raises one request later, and redis-py before 5 raises a `ValueError`.
