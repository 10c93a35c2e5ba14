# 20. A coroutine hides a passed limit, so half a script is saved

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `coroutine.resume` caught the limit on memory unseen, and a `DEL` was kept without its `SET`
(`limit_caught_by_a_coroutine`, `a_coroutine_hides_a_passed_limit`).

**Cause.** Lua's base library opens `coroutine`, though the documents said that there was none. Three other ways hid a limit: a
`__tostring` whose error was dropped while a reply was made; a `pcall` so deep that looking at its error overflowed the stack; and
`load`, whose absence wasn't noted as Huddle's.

**Fix.** `coroutine` is removed, and it and `load` count as lacking. Making a reply runs no metamethod. An overflow of Lua's stack
counts as a limit of Huddle's own.

**Test.** `no_construct_hides_a_passed_limit` and `making_a_reply_runs_none_of_the_scripts_code`, in
`crates/gateway/src/script/tests.rs`.

**Cost.** Scripts that used coroutines now fail. One that overflows its stack changes nothing, where Redis keeps its earlier
writes.

**Review.** A review compared 25 more ways to pass a limit after a write with Redis 7.0. One kept half a script: a library that
was looked for with `rawget` wasn't noted as lacking. It is now (`a_library_that_was_looked_for_with_rawget_is_lacking_too`). A
script that catches what it lacks, and succeeds, keeps its writes, and is counted.
