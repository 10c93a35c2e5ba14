# 603. A slot that moves between two runs of `import --one-node` is in neither

**Fixed.** [Bug 481's file](481-one-node-misses-a-resharding.md) had admitted it, and a model that listed the known faults named it.

**How it showed.** A slot moved from a primary that was still to be imported to one that had been. Every run exited with 0, and its keys were missing.

**Cause.** A run knew nothing of the others.

**Fix.** Each run notes in Huddle's hash `huddle:import-by-nodes` how its node saw the slots divided, and which part it copied. A run that meets a note of another division fails, until all parts of one division are copied. The last run deletes the hash, as the shards of a restore do with theirs.
A user who may not list the nodes learns the division from the redirects for one key of each slot. A slot that is half moved fails the run, and a replica is refused.

Failing whenever a node's counts show a move lost, because they can't date it, so any cluster that was ever resharded would be refused. A note in a local file lost, because the runs may be on different machines.

**Test.** `test_a_slot_that_moves_between_two_imports_of_one_node_fails_the_later`, in `.ci/stock/test_false_successes.py`.

**Cost.** Until every primary is imported, and for a week at most, database 0 has one more key. A user whose keys are limited by patterns needs `+cluster|nodes`, as does one whose nodes all announce one address.
