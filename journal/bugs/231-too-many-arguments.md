# 231. A script that passes the limit on a call's arguments keeps its writes

**Fixed.** A model checking its record against the promises found it.

**How it showed.** A script replaced a list by `DEL` and an `RPUSH` of 9,000 unpacked arguments. It failed, and the list was gone. Redis loses the list too, but `docs/scripts.md` lists this limit among those that change nothing.

**Cause.** From 8,000 values on, Lua's `unpack` fails before the call does, with an error that wasn't known as a limit.

**Fix.** It is one now (`crates/script/src/lua/limits.rs`).

**Test.** `a_script_that_passes_one_of_our_limits_changes_nothing_even_if_it_catches_the_error`, in `crates/script/src/lua/tests.rs`.

**Cost.** A script can't catch that error and go on in smaller parts, as it can in Redis.
