# 83. `pcall(cjson.decode)` fails on numbers that Redis takes

**Fixed.**

**How it showed.** Found by comparing with Redis 7.0. `007`, `1.`, `[+1]` and `[-.5]` gave an error that a script could catch, and
then take another path.

**Cause.** The decoder takes only strict JSON.

**Fix.** After a syntax error, such numbers are rewritten as JSON, and the text is decoded again. `nan`, `inf` and hexadecimal
numbers are now limits, so the script stops and changes nothing.

**Test.** `json_may_have_the_loose_numbers_that_redis_takes`, in `crates/gateway/src/script/tests.rs`.

**Cost.** Text that isn't JSON is read twice.

**Review.** A review compared over 40 odd texts and 3,000 floats with Redis 7.0. Wherever Huddle differs, the script stops and
changes nothing.
