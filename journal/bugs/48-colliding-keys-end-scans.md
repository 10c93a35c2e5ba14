# 48. 13 MB of chosen keys end backups, scans and flushes

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** What is left is in gateways of 0.3 and 0.4. Found by the reviews and tests of 0.4.

**How it showed.** After 53,000 keys with one hash, each of them failed with `UNAVAILABLE`, for good.

**Cause.** A page of `cell/src/listing.rs` couldn't end between keys of one cursor, and must fit in a frame.

**Fix.** A page has at most 2,048 records, of any database, and the next one may begin after a key. `KEYS`, `DBSIZE`, flushes and backups keep that key.
The caller of `SCAN` can't, so [a second hash divides such keys](../scanning.md#crowded-cursors). No write is refused.

Four other passes went over all the keys of a hash at once, or from their start each time. Now a page of hints jumps to the next hash, a recovery's
announcements and the sweep that sends items home go on after a key, and an entry that drops items after an override names at most 2,048.

**Test.** `a_crowded_cursor_is_listed_in_bounded_pages_while_its_slot_and_items_move` in `crates/node/tests/cluster/crowding.rs`, and
`more_keys_under_one_hash_than_a_frame_takes_are_scanned_backed_up_and_flushed` on real processes, which changes gateways at each step.
For the other passes, `a_page_of_hints_names_a_crowded_hash_once` and `a_recovery_announces_and_drops_a_crowd_a_part_at_a_time`. The sweep's bound has no test: it shows only in CPU time.

**Cost.** Version 7 has a new request and reply for a page. Until it is active, and through a gateway of 0.3 or 0.4, such keys still end these commands.
Each step of a `SCAN` through such keys lists all of them, so if it takes many steps, its time grows with the square of their number.

A step of `SCAN` returns a whole crowd if that takes at most 128 MiB, and the gateway has the room. If not, its cursor is negative.
A client that reads cursors as unsigned numbers, as go-redis and redis-rs do, can't go on from that one.

**What is left.** An old gateway gets an error for a crowd that fits in no frame. `a_router_that_asks_as_before_0_5_lists_a_crowd_that_fits_in_no_frame` is expected to fail.

For backups and `FLUSHALL`, no server can mend that. A backup's request names only a cursor. It takes a page only if that ends beyond the cursor, and keeps only keys from that cursor on. So one frame is all that it
can get of a cursor, or else it asks again, in the same words whichever key it has reached: a server can't tell a backup that needs the second part from one that has just begun. Any page would make one of them miss keys.
`FLUSHALL` sends the very same request, so it must get the same error.

An old `SCAN` or `FLUSHDB` doesn't check a page's keys, so the pages of the following cursors could carry the rest of a crowd. That isn't built. The next request may go to another home, to a leader of an earlier release,
or come after the crowd has shrunk, and each would then leave keys out without an error. Upgrading the gateway ends the error.

`HUDDLE.DUMP`'s third element is no longer a plain key. A backup whose gateway is upgraded just when a page has ended among the keys of one cursor fails, and must be begun again.

**Review.** It found a wrong answer that the fix had caused. Real gateways of 0.3 and 0.4 took a cursor from within a crowd, which is above 2^48, for the end of the scan.
Such a cursor is now given out only if memory is short, and with a minus sign (`gateway/src/scan_cursor.rs`): both answer `ERR invalid cursor`, and `redis-cli --scan` still ends.
The test on real processes checks every cursor for that. Only a program that hands an old gateway or library such a cursor as an unsigned number still sees an early end.
A second review found that a gateway of 0.4, given a newer one's mark, left out of a backup the keys that sort below the mark, such as the empty key.
Now only keys of nothing but zeros do, and the first page of their cursor has them (`a_gateway_of_0_4_that_is_given_a_mark_leaves_no_key_out`, which applies 0.4's comparison). It may still repeat keys.

**Closed.** What was left was in gateways of 0.3 and 0.4. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
