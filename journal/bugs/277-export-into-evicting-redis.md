# 277. An export to a Redis that evicts ends up without over half of the items

**Fixed.** A model testing the data tools found it.

**How it showed.** 40 MB went into a Redis of 20 MB. It kept about 9,000 of 20,000 items, and 10 of its own 1,000
keys. The exit code was 0.

**Cause.** The export took each `OK` for a key that stays.

**Fix.** As for bug 276, by `used_memory`, `maxmemory` and `evicted_keys` of each node.

**Test.** `test_a_target_that_evicts_is_filled_only_while_it_has_room`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** An export needs `+info`. It wants about twice the room that its next page takes.
