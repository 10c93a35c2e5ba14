# 311. `write_each` doesn't take any number of changes

**Fixed.** A model testing the library and stock clients found it.

**How it shows.** Of 400,000 small changes on a sound cluster, all beyond 262,144 came back as not applied. So did twenty of 1 MiB on one key.

**Cause.** It starts all its groups at once, and so passes its own client's bound on keys in flight. It doesn't split a group that is too long.

**Fix.** About eight groups run in each cell at once, each with its own deadline (`crates/client/src/apart.rs`). A group that finds no room in its client waits for the others, and fails only if it is refused when it is alone.
One key's changes are halved until they fit, and the pieces go in order.

The old code also sent a key's next change after one had ended as unknown, so the two could take effect in the wrong order. The rest are now reported as not applied. We found that by reading.

**Test.** `library::write_each_takes_more_keys_than_may_be_in_flight_and_more_of_one_key_than_a_commit_holds` in `huddle/tests/cluster`, a unit test of the order in `apart.rs`, and `library/write_each_drops_changes` in `checks/finds`.

**Cost.** A large call may take longer than one deadline. Restores and imports use the same code, and [may be slower](312-write-each-fails-sound-keys.md).
