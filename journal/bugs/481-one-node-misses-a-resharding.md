# 481. `import --one-node` misses a resharding, and exits with 0

**Fixed.** A model testing the operator's tools found it. 0.6 has it too.

**How it showed.** Each of two primaries was imported by a run of its own. During the second, three slots moved to the first. Both exited with 0, and 17 of 120,000 keys were missing.

**Cause.** With that option the node was treated as a single Redis, whose slots nobody checks.

**Fix.** The run fails if the node's own slots, or its count of `MIGRATE` calls, differ afterwards. The count needs no right beyond `+info`, and shows keys that leave a slot which was half moved all along. The slots show a move without `MIGRATE`, as in Valkey 9, to a user who may list them.

A slot that moves between two runs was left, and is [bug 603](603-slot-moves-between-two-imports.md).

**Tests.** `test_an_import_of_one_node_fails_if_that_gives_keys_or_slots_away`, in `.ci/stock/test_doubtful_copies.py`. The finder's case is `tools/one_node_misses_a_resharding` in `checks/finds`. CI leaves it out, since it must catch the import midway by polling.

**Cost.** Six more commands for such a run.
