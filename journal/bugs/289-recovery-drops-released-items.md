# 289. A recovery deletes keys that a whole cell owned and served

**Fixed.** A model testing salvages found it.

**How it showed.** `salvages/recovery_drops_released_items`. A move's source was cut off just after its Release, and then lost. The target had served the 40 keys, even with the source dead. The plan said that it lost nothing, and all 40 were absent.

**Cause.** A reader's proof let the target serve a staged item, but only a writer's proof was logged. So the Release was recorded only on the lost disks, and the mend dropped all that was staged from them.

**Fix.** No staged item is served. A leader that is shown a proof, by a read or a lock, logs that it adopts the item, and answers once that is applied (`crates/cell/src/adopting.rs`). The plan says that a lost cell's items include those which their target hadn't taken yet.

**Test.** `beyond_the_plan::an_item_that_its_target_has_served_outlives_its_source`, and `so_does_one_that_a_lock_has_seen`.

**Cost.** A read that reaches an item between its Release and its Settle goes to the target's leader, and waits for one log entry. Later reads of it don't.

**What no fix can save.** An item that was released, and of which the target heard nothing more. The target has the same log if the source refused the Release because the item had been overwritten or deleted. Keeping the staged value would then bring an old one back.
