# 524. A rebuild beside overwrites can need more disk than is kept for it

**Open.** It is new in 0.8, and a model that reviewed [cold cells](../cold-cells.md) found it. It loses nothing.

**How it shows.** A slowed server was rebuilt from a table of 307 MiB, of which about 110 MB were overwritten meanwhile. Its file took 443 MiB. Before the change, beside 70 MB, it took 258.
A cell keeps room for one more table of its own size. So on a disk near that limit, a rebuild would fill the disk and stop its server, or leave a file that counts as short of space. We didn't run that.

**Cause.** Packs are sent first. A value that is overwritten or packed again after its pack has gone is sent a second time. The receiver can't clean meanwhile, since it knows which values are live only after the last key.
So the copy grows by what is rewritten during the rebuild: up to all values once, and those that are sent again after their keys. Later commits reuse that space, but the file never shrinks.

**A possible fix.** The giver names the packs that it has deleted since it sent them, and the receiver deletes those that no locator of its own points to. The giver's cleaning would then bound both files.

**Test.** `a_copy_needs_no_more_room_than_its_source_while_that_is_overwritten` in `replica/src/catch_up/transfer/tests.rs` is expected to fail.
