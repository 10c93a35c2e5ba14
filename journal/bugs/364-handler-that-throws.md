# 364. An `xpcall` handler that throws is taken for a limit

**Fixed.** A model reviewing scripts' limits found it.

**How it showed.** `xpcall(f, error)` stopped its script with "calls are nested too deeply", and dropped its writes. Redis gives `false` and "error in error handling", and goes on.

**Cause.** Lua 5.1 gives a handler its own error until the stack is full, and a full stack is one of Huddle's limits.

**Fix.** The prelude repeats the handler in a loop, up to 200 times, and still looks at each of its errors for a real limit.

**Test.** `a_handler_that_throws_is_no_limit`.
