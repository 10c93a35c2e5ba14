# 642. A busy gateway closes clients that only wait for their replies

**Open.** A model testing the system's limits found it. It needs no fault, and 0.7 has it too.

**How it shows.** Each client sends one request, and reads its small reply. Many are closed within 8 s, mostly with no error, so a writer can't tell whether its write was applied. The manual says that such clients are only slowed.

| clients | each sends | closed | with `--buffer-bytes 4GiB` |
|---|---|---|---|
| 4,000 | a pipeline of 200 `GET`s | 957 | 0 |
| 2,000 | an `MSET` of 100 items of 2 KB | 1,100 | 0 |
| 8,000 | a `SET` of 50 KB | 4,187 | 0 |

**Cause, as read in the code.** `Holding::replace` in `gateway/src/budget.rs` fails if the total is over the budget and the connection has grown beyond its share, which is 27 to 134 KB here. Its callers then call `close_for_memory`.
Only a long word waits for room. Parsed commands take far more than their text, and stay in memory while they wait for a reservation.

**The fix left to try.** No fix has been tried, for lack of time. Leave a connection's input unread and unparsed until it has room, as for long words. Where that fails, drop the command and answer `UNAVAILABLE`.

**Test.** `finds/edges/waiting_clients_are_closed.py` is expected to fail. It takes every core that it can get, so it runs only before a release.
