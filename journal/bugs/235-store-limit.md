# 235. `SUNIONSTORE` of 5 MB is refused

**Fixed.** A model testing the clients found it.

**How it showed.** A union of seven sets of 50,000 short members passed the limit on work.

**Cause.** A command beside the gateway had a cell's allowance, which makes room for only one large item.

**Fix.** There, a command may now go through all the items that have been read, however short their elements are (`renew_allowance` in `crates/commands/src/keys.rs`). It holds up no server, and its deadline bounds it.

**Test.** `commands_within_the_documented_limits_are_not_refused`, in `huddle/tests/cluster/commands.rs`.

**Cost.** A runner may use more time and memory for one command, in proportion to its items.
