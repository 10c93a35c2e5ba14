# 236. A nearly full list can't be rotated

**Fixed.** A model testing the clients found it.

**How it showed.** `LMOVE ring ring LEFT RIGHT` on 15 elements of 1 MiB passed the limit on a collection's size.

**Cause.** It pushed before it popped, so that a list of one element would keep its expiry.

**Fix.** It pops first, and only marks such a list of one as written (`move_one` in `crates/commands/src/lists.rs`). No cell runs this command, so no log entry changes.

**Test.** `commands_within_the_documented_limits_are_not_refused`, in `huddle/tests/cluster/commands.rs`.

**Cost.** None.
