# 423. One `RENAME` aborts a transaction that only gives large keys an expiry

**Partly fixed.** A model testing clients and connectors found it.

**How it shows.** A transaction gave 70 strings of 1 MB a time to live, and renamed a key of one byte. It was aborted for a limit, and changed nothing. With a `SET` in the place of the `RENAME`, it ran.

**Cause,** as the finder read it in the code. The `RENAME` makes all of the transaction run beside the gateway, on whole items, under a script's limit of 64 MiB.

**Fix.** A transaction without scripts that passes that limit goes again. Only the keys of `RENAME` and its like then come to the gateway. The steps on all other keys are passed to their cells, in the same commit (`crates/script/src/passing.rs`).
Splitting every such transaction at once would save that first try. It lost because it changes the path of all that work today.

**Tests.** `a_rename_leaves_the_other_keys_of_its_transaction_in_their_cells`, and the case `transactions/rename_aborts_a_small_transaction`.

**Cost.** Such a transaction first reads up to 64 MiB in vain.

**What is left.** The items that do come to the gateway still have that bound. So a transaction that renames five strings of 15 MB is aborted, and changes nothing, though it is within 0.6's limits (G19) and Redis runs it (G1).
If it shows or compares the expiry of one of those items, the passed steps would see a later time of day, so all its items count.
There is no small fix. The new name may belong to another cell, so the value must travel in the commit, and every buffer on that way is sized for 64 MiB. Cells would have to hand items to each other inside a commit.
`a_transaction_may_rename_over_64_mebibytes` is expected to fail.
