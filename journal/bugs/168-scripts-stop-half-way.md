# 168. Scripts that work in Redis stop half-way, or answer with other bytes

**Fixed.** Found by a tester of the clients.

**How it showed.** `redis.sha1hex` of an absent value raised an error, and so did `cjson.encode` of a table whose key is a time in milliseconds. The script's earlier writes were kept, and under `pcall` it saved another value.
A status or an error that isn't UTF-8 came back changed.

**Cause.** Redis hashes all but strings and numbers as the empty string. Its `cjson` keeps an array's length in a C `int`, so a key from 2^31 on makes an object. Our replies' lines were text.

**Fix.** We do the same, and keep the bytes. With such a key beside small ones, Redis's result depends on the table's order, and may lack the large key. Ours is always an object.

**Test.** `an_absent_value_has_a_digest` and the two after it, in `crates/gateway/src/script/tests.rs`.

**Cost.** None.
