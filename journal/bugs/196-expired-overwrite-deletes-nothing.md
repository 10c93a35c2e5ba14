# 196. An overwrite whose expiry has passed deletes nothing

**Fixed.** Found by the simulation, when a change to reads made its seeds draw anew. No release had it.

**How it showed.** A commit across cells ran `SET key value PXAT 1`, which deletes the key, and was confirmed. Later reads still found the value of the commit before.

**Cause.** Shares that only overwrite hold a key together, so one runs while another's write is still set aside. This one found the key absent and left it absent, and so recorded no change.
The earlier share was then settled, and its value stayed.

**Fix.** A share that holds its keys together with others always records its deletes (`cell/src/state/commits/running.rs`).

**Test.** `an_overwriter_whose_expiry_has_passed_deletes_what_an_earlier_holder_writes`, in `crates/node/tests/cluster/commits/contention.rs`.
