# 304. One `ZUNION` freezes a gateway's thread, and a few pass its bound on memory

**Fixed.** A model testing commands at their edges found it.

**How it showed.** A `ZUNION` of nine sets of 500,000 members kept other clients' `PING`s waiting for 5 to 6 s. Four at once took 2.5 GB.

**Cause.** Commands that join several collections ran on the thread that serves connections, with no allowance. Only their sources' stored bytes were counted.

**Fix.** A batch works out at most 256 KiB of such *joins* at once. Any other keeps the items that it has read and becomes a task, and the replies behind it wait (`crates/redis/src/connection/joins.rs`). The task runs on another thread, once there is memory for its count of elements, and ends by its deadline (`crates/gateway/src/tasks/joining.rs`). A reply that would pass the limit is refused before it is made.

The same mistake was in the commands that run beside the gateway, such as `RENAME` and any transaction with it. They stayed on its thread if their items were small, whatever their words asked for. They are now metered there, and go to a runner if they do much.

**What lost.** Sending a large join to a runner, as a write is, reads its items again, and so tears its pipeline's snapshot. Working out all of a batch's joins before its first reply gives them one deadline together, which a long pipeline would miss.

**Tests.** `a_large_join_waits_for_room_and_holds_up_no_small_one`, `much_work_on_small_items_stays_off_the_gateways_thread`, `huddle/tests/cluster/joins.rs`, and the case `edges/union_stalls_gateway`.

**Cost.** A join that takes longer than the deadline now gets `UNAVAILABLE`. One that has begun runs to its end, and keeps its memory until then. The largest take turns.

**In a transaction that writes,** a join [mustn't fail after the commit](389-transaction-loses-its-union.md). So there it is an *owed* join, which runs on another thread too, but which no deadline or limit ends. It comes after the transaction's other tasks, so that no message waits for it.
The tests are `a_large_join_becomes_a_task_also_in_a_transaction_that_writes` and `a_transaction_that_has_committed_sends_its_messages_first_and_loses_no_join_to_its_deadline`.
