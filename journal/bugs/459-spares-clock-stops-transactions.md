# 459. One wrong clock on a former member stops transactions on expiring keys in every cell

**Fixed.** No release had it. A model testing [bug 426's fix](426-reads-in-turn-miss-a-commit.md#a-faster-cell), which caused it, found it.

**How it showed.** A server was replaced, and ran on as a spare. Once all other clocks were set back an hour, every transaction on a key with less than that to live got `UNAVAILABLE`, for good. A drift of the spare's monotonic clock did the same by degrees.

**Cause.** A server without a seat compares no clocks, but it went on giving its last agreement as [the foremost time](../a-cells-time.md#the-foremost-time). So did one whose two peers were dead.

**Fix.** A server gives that time only if a peer has answered it in the last 3 s.

**Tests.** `a_server_that_compares_no_clocks_keeps_no_transaction_waiting_once_the_others_are_set_back`, in `crates/node/tests/cluster/wrong_clocks.rs`. The case is `record/replaced_servers_clock_stops_transactions`.

**Cost.** None.
