# 50. With chosen keys, one `MGET` takes a server's memory without a bound

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `colliding_keys_are_read_without_a_bound`: 400 values of 1 MiB took a server from 41 to 475 MiB.

**Cause.** A batch counted each key at the size that the location cache had for its hash. If that was another key's, it then copied the real value, uncounted.

**Fix.** Such keys are read last, in the batch's order and at their real sizes, and the batch is cut at its limit. The router asks again for the rest, as after any full reply.

**Test.** `a_batch_of_keys_with_one_hash_stops_at_its_limit`, in the store.

**Cost.** None.

**Review.** The change was read, and the case passes. Nothing was found.
