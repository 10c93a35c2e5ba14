# 16. A pipeline's earlier write lands last, and undoes a confirmed one

**Fixed.**

**How it showed.** `earlier_write_of_a_pipeline_lands_last`: with one packet 3 s late, `SET k first; GET k; SET k second` gave `UNKNOWN`, nil and `OK`, and the key then held "first".

**Cause.** Later writes to a key were dropped after an `UNKNOWN` only within one phase. The next phase, chunk, script, watched transaction or flush was sent regardless.

**Fix.** Each connection keeps the keys that are *in doubt* (`crates/gateway/src/setbacks.rs`), and refuses, unsent, every command on them that its client had already sent.
Commands on a whole database are refused while any key is in doubt, and a flush or a load of unknown outcome puts all keys in doubt. Before it writes the error, the connection
reads what the sockets still hold, which fixes where in its input the doubt ends. So a connection that never falls idle gets its key back.
A command that reaches the gateway later than that can't be told from an answer to the error, and is run.

The library's `write` had a sibling: a key of which only the first changes were made was listed as `not_applied`, "can be sent again". It is now listed as `in_part`.

**Test.** `huddle/tests/cluster/setbacks.rs`, and `a_key_that_had_some_of_its_changes_saved_is_not_called_unwritten`.

**Cost.** An `UNKNOWN` comes 20 ms later, or up to 0.5 s later to a client that keeps sending. Commands behind it fail that used to succeed, reads included. `Unsaved` has a new field.
