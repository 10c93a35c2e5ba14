# 48. 13 MB of chosen keys end backups, scans and flushes

**Open.**

**How it showed.** After 53,000 keys with one hash, each of them failed with `UNAVAILABLE`, for good.

**Cause.** A page of `cell/src/listing.rs` can't end between keys of one hash, and must fit in a frame.

**Fix.** None yet. An idea: let a page begin after a key.

**Test.** Expected to fail, in [the list of cases](../../checks/faults/bugs.txt): `colliding_keys_stop_backups_and_flushes`, `colliding_keys_stop_every_backup`, `colliding_keys_end_scans_and_backups`.

**Cost.** None so far.
