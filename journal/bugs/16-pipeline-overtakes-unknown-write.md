# 16. A pipeline's earlier write lands last, and undoes a confirmed one

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `earlier_write_of_a_pipeline_lands_last`: with one packet 3 s late, `SET k first; GET k; SET k second` gave `UNKNOWN`, nil and `OK`, and the key then held "first".

**Cause.** Later writes to a key were dropped after an `UNKNOWN` only within one phase. The next phase, chunk, script, watched transaction or flush was sent regardless.

**Fix.** Each connection keeps the keys that are *in doubt* (`crates/gateway/src/setbacks.rs`), and refuses, unsent, every command on them that its client had already sent.
Commands on a whole database are refused while any key is in doubt, and a flush or a load of unknown outcome puts all keys in doubt. Before it writes the error, the connection
reads what the sockets still hold, which fixes where in its input the doubt ends. So a connection that never falls idle gets its key back.
On a slow link the doubt stays open for as long as the input mostly stands inside a command, up to a minute.

A command that the network holds back for longer arrives just as an answer to the error would. So the write is also *fenced* (`crates/router/src/doubts.rs`, `crates/cell/src/fences.rs`).
Each write names its router, and the last term in which it may be proposed. A router whose write has ended as unknown asks that cell's leader to propose none of its writes up to that one.
The leader answers once an empty entry is applied. By then the write has been applied, or never will be: that leader remembers the fence, and a later one sends the write back for its term.
Until then, every later command of that connection holds that key back, as if its cell were down. Scans and flushes wait for all such fences. The library has `Client::after_writes` for the same.
A script can be called `UNKNOWN` while its router is still at the write. Its connection's doubts then last until the router has ended it.

A write that was sent before an upgrade to 0.5 was complete can't be fenced, since servers of 0.4 propose whatever reaches them. The gateway then closes that connection, once it has
answered what the client was seen to have sent (`pass_setbacks`). The library tells of such a write by `Client::unfenced_write_at`. Gateways of 0.3 and 0.4 have none of these rules.

The library's `write` had a sibling: a key of which only the first changes were made was listed as `not_applied`, "can be sent again". It is now listed as `in_part`.

**Test.** `huddle/tests/cluster/setbacks.rs`, `huddle/tests/cluster/fences.rs`, those of `crates/gateway/src/connection/horizon.rs` and of `crates/node/tests/cluster/fences.rs`, and `a_key_that_had_some_of_its_changes_saved_is_not_called_unwritten`. The simulation's `--stalls`, with the planted bug `ProposeFencedWrite`.

**Cost.** An `UNKNOWN` comes 20 ms later, or up to 0.5 s later to a client that keeps sending. Commands behind it fail that used to succeed, reads included. `Unsaved` has a new field.
While a doubt stays open, replies come every 250 ms.
Version 7 has two more requests. A write is about 12 bytes longer, and is sent twice if its router hadn't heard of the leader's term. Unknown writes cost an empty log entry.
After an `UNKNOWN`, that connection's reads of the key need a leader that can commit, even if a follower or a copy could have answered. During an upgrade it is closed.

**Review.** A review sent 3 MB in one call over a link of 8 Mbit/s. The doubt ended after 250 ms of reading, and the last `SET` got `OK`. That is mended.
A connection that never pauses had its key back within a second of the error. Reading the paths of scripts, watches, flushes and databases showed no hole.
A second review read the fence against moves, changes of leader, waits at the leader, scripts, flushes and lost connections, and found no way past it. Other connections' fenced writes are only sent again.
It built the rule for upgrades. It also found that 65,536 keys in doubt at a dead cell held back the keys of healthy cells too, on every connection that had seen an `UNKNOWN`.
That now takes a million, at one cell and from one thread of a gateway.
