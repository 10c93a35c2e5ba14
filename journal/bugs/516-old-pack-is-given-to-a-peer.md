# 516. A rebuild passes on a pack from before a crash

**Fixed.** It was new in 0.8's development, and never released. A model that reviewed [cold cells](../cold-cells.md) reproduced it.

**How it showed.** A crash took back a commit that had written a pack. The next start wrote another pack of that length to the same pages, and the disk lost that write.
The start's check and a rebuild both took the earlier pack for sound. So one bad disk became two, and each would stop only when a client read the value. No wrong value could be served.

**Cause.** A pack's checksum covers its number and its bytes, and a start numbered its packs on from the last that was committed. 0.7's start missed this too, but its rebuild compared each value with its locator.

**Fix.** Each opening of a table skips a random count of numbers, below 2^32. So the earlier pack fails its checksum, both in the check after a start and before it is sent.
A pack that an earlier release wrote, and that was already lost in this way, is still found only when it is read.

**Test.** `a_pack_from_before_a_crash_is_not_given_to_a_peer_in_place_of_a_later_one` in `crates/store/tests/disk/damage.rs`.
