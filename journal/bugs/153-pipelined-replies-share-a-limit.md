# 153. Pipelined commands on one hash share the limit on replies

**Fixed.** Found by a tester of the commands. It was left over from [bug 73](73-pipelined-commands-fail-together.md), and [bug 135](135-a-delete-shares-a-refusal.md) didn't change it.

**How it showed.** Of four pipelined transactions that each read 2.7 MB of one hash, the last got `ERR` for its read. So did 17 of 100 `HMGET`s of 100 KB behind a `SET`, where the guide says `UNAVAILABLE`.

**Cause.** When transactions were joined into one write, each read was taken for at most one item. But `HMGET` can repeat a field, and a list of short fields counts over twice its size.
And a query's reads of one key share an allowance, while a chunk that has written can't be tried again.

**Fix.** A read counts as one item for each field that it names, and a list as three. A read that passes the allowance beside other commands' reads gets `UNAVAILABLE`.

**Test.** `commands::pipelined_commands_on_one_hash_get_no_error_for_each_others_replies`.

**Cost.** Pipelined transactions on one key that read a list or three fields, and `SPOP`s with a count, each wait for a sync of their own, where four shared one.
A read that is too large even alone gets `UNAVAILABLE` too, if it is pipelined with a write and another read.
