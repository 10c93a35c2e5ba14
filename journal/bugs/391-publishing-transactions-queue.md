# 391. Many transactions that publish on one key get `UNAVAILABLE`

**Fixed.** The model that fixed bug 320 found it. That fix caused it.

**How it shows.** On a busy machine, 400 clients repeated `MULTI`, `INCR`, `PUBLISH` and `EXEC` on one key. Of 1,319 transactions, 857 waited out their deadlines and did nothing.

**Cause.** They [take turns](../turns.md), and so no longer share a sync. One that has a script takes turns with all others, on any keys.

**Fix.** Those that wait for one key in a gateway [share a turn and a commit](../turns.md#sharing-a-turn), and then send their messages in that commit's order (`crates/gateway/src/turns`).

**Tests.** `four_hundred_transactions_on_one_key_all_get_their_turns_in_time` and the two after it, in `crates/gateway/src/turns/tests.rs`, and the case `record/publishing_transactions_queue`.

**Cost.** Transactions that share a commit also share its `UNKNOWN`. One that needs a cell which has just died still holds up those behind it once, for up to a deadline.

**Scripts that need a dead cell** for an undeclared key failed the transactions that were joined with them, or waited behind them. Such a transaction now gives up its turn after 200 ms, awaits that key, and asks for another turn, as in [bug 424](424-script-fails-for-anothers-dead-key.md).
The tests are `they_hold_nobody_up_and_each_runs_once_when_the_cell_is_back`, and the case `record/publishing_script_needs_a_dead_cell`.
