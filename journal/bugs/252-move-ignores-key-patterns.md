# 252. `HUDDLE.MOVE` and `HUDDLE.BUNDLE` skip the rules on keys

**Fixed.** A model testing eviction, users and publishing found it.

**How it showed.** A user with only `~cart:*` moved another key, and the count told whether it existed.

**Cause.** Their rows said that they name no keys.

**Fix.** The rows name them.

**Tests.** `caches/move_ignores_key_patterns`, which fails on 0.6. `every_command_that_names_keys_keeps_to_the_users_patterns` tries every row. The Rust test was seen to fail with the fix taken out.

**Cost.** None.
