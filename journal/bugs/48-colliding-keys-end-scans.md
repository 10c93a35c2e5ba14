# 48. 13 MB of chosen keys end backups, scans and flushes

**Fixed in part.** What is left is in gateways of 0.3 and 0.4: see the cost.

**How it showed.** After 53,000 keys with one hash, each of them failed with `UNAVAILABLE`, for good.

**Cause.** A page of `cell/src/listing.rs` couldn't end between keys of one cursor, and must fit in a frame.

**Fix.** A page has at most 2,048 records, of any database, and the next one may begin after a key. `KEYS`, `DBSIZE`, flushes and backups keep that key.
The caller of `SCAN` can't, so [a second hash divides such keys](../scanning.md#crowded-cursors). No write is refused.

Four other passes went over all the keys of a hash at once, or from their start each time. Now a page of hints jumps to the next hash, a recovery's
announcements and the sweep that sends items home go on after a key, and an entry that drops items after an override names at most 2,048.

**Test.** `a_crowded_cursor_is_listed_in_bounded_pages_while_its_slot_and_items_move` in `crates/node/tests/cluster/crowding.rs`, and
`more_keys_under_one_hash_than_a_frame_takes_are_scanned_backed_up_and_flushed` on real processes, which changes gateways at each step.

**Cost.** Version 7 has a new request and reply for a page. Until it is active, and through a gateway of 0.3 or 0.4, such keys still end these commands.
Each step of a `SCAN` through such keys lists all of them, so its time grows with the square of their number.

A gateway before 0.5 takes any cursor above 2^48 for the end. Such cursors are given out only among over 12 MiB of colliding keys, which
that gateway can't scan at all. If it is handed one, it ends the scan early where it should fail. No number would make it fail: it takes all others for a hash.

`HUDDLE.DUMP`'s third element is no longer a plain key. A backup whose gateway is upgraded just when a page has ended among the keys of one cursor fails, and must be begun again.
