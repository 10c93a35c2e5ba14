# 16. A pipeline's earlier write lands last, and undoes a confirmed one

**Fixed in part.**

**How it showed.** `earlier_write_of_a_pipeline_lands_last`: with one packet 3 s late, `SET k first; GET k; SET k second` gave `UNKNOWN`, nil and `OK`, and the key then held "first".

**Cause.** Later writes to a key were dropped after an `UNKNOWN` only within one phase. The next phase, chunk, script, watched transaction or flush was sent regardless.

**Fix.** Each connection keeps the keys that are *in doubt* (`crates/gateway/src/setbacks.rs`), and refuses, unsent, every command on them that its client had already sent.
Commands on a whole database are refused while any key is in doubt, and a flush or a load of unknown outcome puts all keys in doubt. Before it writes the error, the connection
reads what the sockets still hold, which fixes where in its input the doubt ends. So a connection that never falls idle gets its key back.
On a slow link the doubt stays open for as long as the input mostly stands inside a command, up to a minute.

What is left: a command that the network holds back whole, for a deadline and 20 ms (250 ms in a long pipeline), arrives just as an answer to the error would, and is run.
So is what arrives after that minute. Only closing the connection, or refusing the key on it for good, would cover those.

The library's `write` had a sibling: a key of which only the first changes were made was listed as `not_applied`, "can be sent again". It is now listed as `in_part`.

**Test.** `huddle/tests/cluster/setbacks.rs`, those of `crates/gateway/src/connection/horizon.rs` (the last shows what is left, and is expected to fail), and `a_key_that_had_some_of_its_changes_saved_is_not_called_unwritten`.

**Cost.** An `UNKNOWN` comes 20 ms later, or up to 0.5 s later to a client that keeps sending. Commands behind it fail that used to succeed, reads included. `Unsaved` has a new field.
While a doubt stays open, replies come every 250 ms.

**Review.** A review sent 3 MB in one call over a link of 8 Mbit/s. The doubt ended after 250 ms of reading, and the last `SET` got `OK`. That is mended.
A connection that never pauses had its key back within a second of the error. Reading the paths of scripts, watches, flushes and databases showed no hole.
