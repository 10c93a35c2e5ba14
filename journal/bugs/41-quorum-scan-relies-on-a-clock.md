# 41. Even with `--reads quorum`, a scan misses a saved key

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A leader was frozen with its clock, and its successor saved a key. It thawed, and gave a quorum router a whole scan without that key. `KEYS`, `DBSIZE`, flushes and backups use the same pages.

**Cause.** A leader lists under its lease, and the router asked no witness. `DBSIZE` above 20,000 keys took the leaders' running counts on the same grounds.

**Fix.** Under quorum reads a page counts only once another replica has given the same quorum stamp. `DBSIZE` now always scans
([bug 93](93-dbsize-while-items-move.md)). The statistics in `INFO`, which may be old anyway, still rest on leases.

**Test.** `crates/node/tests/cluster/frozen_clocks.rs`.

**Cost.** Only under quorum reads: one more round trip for each page. No format changes.

**Review.** A review ran `KEYS`, `DBSIZE` and `FLUSHDB` through a quorum gateway on servers of 0.3 and of 0.4, with a leader and a follower frozen. All were right.
