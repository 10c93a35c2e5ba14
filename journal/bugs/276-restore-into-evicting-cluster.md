# 276. A restore into a cluster that evicts ends up without over half of the items

**Fixed.** A model testing the data tools found it.

**How it showed.** 40 MB went into a cluster of 20 MB under `volatile-lru`. It "wrote 20000 items", and left 8,800,
and none of the earlier keys.

**Cause.** The tools took each confirmed write for a key that stays.

**Fix.** Each batch first reserves its bytes from the room that the cluster has before it evicts (`HUDDLE.CLUSTER
ROOM`), and the tool stops if there is none. It also fails if any cell has evicted since its start. `import` and
`--follow` write in the same way.

**Test.** `test_a_target_that_evicts_is_filled_only_while_it_has_room`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** A cache that is full can't be restored into until it has room or stops evicting.
