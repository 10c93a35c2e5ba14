# 551. A flush never ends while its keys' copies are being read

**Fixed.** A model found it while it tested copies. Version 0.7 has it too.

**How it showed.** With a few milliseconds of uneven delay to the holders, a flush had no reply in 20 s. It ended within 0.1 s once the readers stopped.
The finder used gateways' own copies, which have since been deleted. Holders of bundles ask again in the same way.

**Cause.** The sweep revoked an item, and deleted it only at a moment when nobody held it. A quick holder got a new copy while the slowest had yet to answer. Eviction had a set of its own against this loop, and a flush had none.
An expiry had a rule by the item's date, which didn't cover another key with the same hash.

**Fix.** All three deletes take one way (`cell/src/copies/deletes.rs`). The item is claimed from the first try to the last, as in [bug 550](550-copy-outlives-its-items-move.md), and its holders are told that there is no copy.
A delete that isn't tried again for a second counts as abandoned.

Letting the holders' requests wait, as for a write, lost: eviction may come back to an item only much later, and would find it copied again. A check for doomed items alone would have been a third special case.

**Cost.** None that we know of.

**Test.** `a_flush_ends_though_holders_of_uneven_speed_keep_asking_for_its_item`, in the node's `changing_items.rs`. It fails with the planted `RefillVictims`, which restores the old behaviour.
