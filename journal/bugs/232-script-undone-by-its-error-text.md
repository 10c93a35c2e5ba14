# 232. A script's own error is taken for a limit

**Fixed.** A model testing the edges of commands found it.

**How it showed.** A script that raised or caught an error with the words "stack overflow" or "not enough memory" was undone. So was one that caught `cjson.decode('0xygen')`.

**Cause.** Limits were recognised by searching every error's text. And any word that began with `0x` counted as a hexadecimal number, which Redis's `cjson` takes and Huddle's doesn't.

**Fix.** Huddle's own functions raise limits as typed values. The interpreter has only strings for its errors, so `error` and `assert` now record what they throw, and such a string is never a limit (`crates/script/src/lua/limits.rs`).

**Options that lost.** A wrapper of `error` in Lua would lose the line of `return error(...)`, since a tail call drops its caller's frame. A message handler can see who threw, but a coroutine can't have one in Lua 5.1. So the two are C functions, which takes some `unsafe`.

**Test.** `a_scripts_own_error_is_never_taken_for_a_limit`, in `crates/script/src/lua/tests.rs`.

**Cost.** Each run makes a few more closures. It wasn't measured.
