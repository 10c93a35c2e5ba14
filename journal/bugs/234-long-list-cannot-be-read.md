# 234. Commands within the documented limits are refused

**Fixed.** A model testing the edges of commands found it.

**How it showed.** Five commands were refused: `LRANGE` of a million digits and of a million ids, `LREM` on the digits, an `HMGET` with 3.6 MB of fields, and an `RPUSH` of 9,250 elements of 1,800 bytes.

**Cause.** The allowances for work and for a reply grew with an item's bytes, but passing over an element also costs 16 bytes, and its reply one more. A query's arguments may take only 3 MiB.
And the limit of 16 MiB counts a collection's tree, which has 40 bytes for each leaf. A leaf holds only one element of 1,800 bytes.

**Fix.** A query's allowances now cover each element once (`crates/commands/src/reading.rs`). A command or transaction that is too much work for its cell, or too wide for a query, goes again beside the gateway (`Request::move_beside`).
Raising a commit's allowance lost: it would hold up the cell's other writes for longer, and would change what old log entries do.

Trying every command on full collections showed one more: `SRANDMEMBER` and its like were refused for most of a large one. They now read it through, outside a log.
A collection may now take 16.75 MiB as it is stored, so that 16 MiB of elements fit with their tree. An entry of format 8 keeps the old limit. A head can count only 16 MiB, and the rest is its padding: a wider count would have needed a new layout of stored items.
The library has no gateway, so its commits keep the limit on work.

**Tests.** `commands_within_the_documented_limits_are_not_refused` and `a_full_list_of_long_elements_is_moved_renamed_backed_up_and_restored`, in `huddle/tests/cluster/commands.rs`, and `crates/commands/tests/full_collections.rs`. The case is `edges/long_list_cannot_be_read`.

**Cost.** Such a command is first refused by its cell, and then its whole items travel to the gateway and back. A transaction that is far too heavy now gets `UNAVAILABLE` at its deadline, where it got the limit at once.
A command on a collection of over 16 MiB reads that padding, and a change rewrites it, which is up to 768 KiB.
