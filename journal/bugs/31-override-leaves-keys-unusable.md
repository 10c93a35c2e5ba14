# 31. After the override, a key that had moved has two owners, or can never be used again

**Fixed in part.**

**How it showed.** `override_leaves_a_key_unusable`: `SET`, `KEYS` and backups failed for good. A key that had moved out read `old`.

**Cause.** Nothing reconciled the old disk with the other cells' items and directories.

**Fix.** The override begins [a recovery](../recovery.md#after-the-override), which rebuilds every directory, and takes slots and items from a second holder. The cell waits for it for up to 8 s.
What is left: if it takes longer, as while another cell or the coordinator is down, or can't begin before the format is 7, the cell meanwhile answers for keys that it had given away. And if
the overridden cell is a key's home, the key returns though it was deleted elsewhere.

**Test.** `keys_that_had_moved_in_or_out_…`, `a_key_that_was_deleted_in_a_sound_cell_…` and `the_override_comes_at_a_random_moment_…`, in `crates/node/tests/cluster/overrides.rs`.
`an_overridden_cell_beside_one_that_is_down_…` shows what is left.

**Cost.** An overridden cell serves up to 8 s later, and no item moves until every cell has taken part. A cell that was overridden under an earlier release does this once, when the format becomes 7. Each later recovery
passes over the keys twice. Format 7 adds four log entries, a record, and the messages `Overridden`, `Reconcile`, `Verify` and `Verified`. The map lists an override as the loss of cell 65535, which earlier gateways show.

**What failed.** The first version kept the old disk's epochs. The random test then lost an item: its home kept a later pointer, of a forgotten move.

**Review.** A review followed the guide through the override on real processes, under writes, reads and moves, with the lost servers dead, paused and cut off in turn. It found bug 97, and nothing else.
