# 118. A gateway that knows of an override still answers from the old history's copies

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in a test. Two servers that [an override left behind](97-override-leaves-two-running.md) go on in a cluster of one or two cells.
A router that had the new map took no reply from them. But their leader still confirmed its copies and granted new ones, so it gave old values for as long as it stayed with that leader.

**Cause.** Only replies on the data port were compared with the map. Leases and copies come on the peer port.

**Fix.** A router drops such copies when it gets the map, and takes no lease whose term is of that history (`crates/router/src/background`).
Nor does a mirror, which such a leader may reach a second before it gets the map.

**Test.** `copies::a_leader_that_an_override_has_left_behind_confirms_no_copy`, in `crates/router/tests/scenarios`, and `a_mirror_keeps_no_copies_from_a_history_that_its_map_has_given_up` in `node`.

**Cost.** None.

**Review.** A review read the fix, and had a gateway beside the old pair read during overrides on real processes. It found nothing.
