# 238. Lua refuses a long string with `[[` inside

**Fixed.** A model testing 0.6 found it.

**How it showed.** `return [[a [[ b]]` didn't compile. Redis 7.0.15 and 8.8 take it.

**Cause.** The Lua that `mlua` bundles is built with `LUA_COMPAT_LSTR`, which refuses this on purpose. No option of the crate turns that off.

**Fix.** If a script doesn't compile, it is tried again with such brackets widened to `[=[` and `]=]` (`crates/script/src/lua/brackets.rs`). A copy of Lua's source with one line changed would have been simpler, but would be ours to keep up.

**Test.** `a_long_string_or_comment_may_have_brackets_inside`, in `crates/script/src/lua/tests.rs`.

**Cost.** Such a script is compiled twice.
