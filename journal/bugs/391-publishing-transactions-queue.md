# 391. Many transactions that publish on one key get `UNAVAILABLE`

**Open.** The model that fixed bug 320 found it. That fix caused it, and is kept because the old bug gave wrong results.

**How it shows.** On a busy machine, 400 clients repeated `MULTI`, `INCR`, `PUBLISH` and `EXEC` on one key. Of 1,319 transactions, 857 waited out their deadlines and did nothing.

**Cause.** They [take turns](../turns.md), and so no longer share a sync. One that has a script takes turns with all others, on any keys.

A dead cell also holds up such transactions of sound cells once, for up to a deadline, until their gateways have noticed it. By reading, it keeps doing so if a script needs that cell only for a key that it doesn't declare.

**What to try.** Let a gateway put its waiting transactions into one commit under one turn, as it does with scripts. Or have the hub sort messages by their commits' versions. Neither has been tried.

**Test.** `four_hundred_transactions_on_one_key_all_get_their_turns_in_time`, in `crates/node/src/hub_turns.rs`, is expected to fail.
