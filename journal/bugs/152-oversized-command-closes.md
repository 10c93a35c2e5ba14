# 152. One oversized command makes a client repeat the writes before it

**Fixed.** Found by a tester of the clients.

**How it showed.** With its defaults, redis-py ran the pipeline `INCR n`, `DEL` of 140,000 keys, `GET n`. It raised an error, and `n` was 11.

**Cause.** A command of over 32 MiB or 131,073 arguments was a protocol error, which closes the connection. The client took that for a fault of the network, and sent everything ten more times.

**Fix.** For a client that has logged in, such a command is dropped as it streams by (`resp/oversized.rs`). It gets an ordinary error, which aborts its transaction.
The connection still closes for a stranger, for junk, past the 1 GiB at which Redis closes it too, and for a command such as `WATCH` or `SELECT`, on which later ones would rely.

**Test.** `gateway_floods::an_oversized_command_gets_an_error_and_its_connection_goes_on`, which also checks the memory beside a value of 200 MB, and the module's own.

**Cost.** The error comes only once the whole command has been sent.
