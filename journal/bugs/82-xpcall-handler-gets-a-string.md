# 82. An `xpcall` handler gets a string where Redis gives a table

**Fixed.**

**How it showed.** Found by comparing with Redis 7.0. In a handler, `e.err` was nil.

**Cause.** Errors were turned into strings for handlers, as for `pcall`.

**Fix.** A handler gets a command's error as a table with `err`, and any other as it was raised.

**Test.** `a_handler_gets_a_commands_error_as_a_table`, in `crates/gateway/src/script/tests.rs`.

**Cost.** None.

**Review.** A review compared handlers of several kinds of error with Redis 7.0. They get the same types.
