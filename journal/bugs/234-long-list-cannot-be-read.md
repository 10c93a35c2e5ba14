# 234. Commands within the documented limits are refused

**Partly fixed.** A model testing the edges of commands found it.

**How it showed.** Five commands were refused: `LRANGE` of a million digits and of a million ids, `LREM` on the digits, an `HMGET` with 3.6 MB of fields, and an `RPUSH` of 9,250 elements of 1,800 bytes.

**Cause.** The allowances for work and for a reply grew with an item's bytes, but passing over an element also costs 16 bytes, and its reply one more. A query's arguments may take only 3 MiB.
And the limit of 16 MiB counts a collection's tree, which has 40 bytes for each leaf. A leaf holds only one element of 1,800 bytes.

**Fix.** A query's allowances now cover each element once (`crates/commands/src/reading.rs`). A command or transaction that is too much work for its cell, or too wide for a query, goes again beside the gateway (`Request::move_beside`).
Raising a commit's allowance lost: it would hold up the cell's other writes for longer, and would change what old log entries do.

**What is left.** That `RPUSH` is still refused, since a collection of long elements is full up to 3% before its elements take 16 MiB. The manual now gives the true figure.
A cure needs a larger stored size in moves, backups and restores, and a mark in each log entry, so that old ones are still refused. It wasn't built. The library has no gateway, so its commits keep the limit on work.

**Test.** `commands_within_the_documented_limits_are_not_refused`, in `huddle/tests/cluster/commands.rs`. The case `long_list_cannot_be_read` still fails, for the `RPUSH`.

**Cost.** Such a command is first refused by its cell, and then its whole items travel to the gateway and back. A transaction that is far too heavy now gets `UNAVAILABLE` at its deadline, where it got the limit at once.
