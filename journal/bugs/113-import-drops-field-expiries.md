# 113. `import` drops the expiries of single fields, and doesn't say so

**Fixed.** Found by reading the code.

**How it showed.** The guide admitted it. A field that Redis 7.4 would expire lived for ever, and the report had nothing on it.

**Cause.** Only the key's expiry was read.

**Fix.** If Redis has `HPEXPIRETIME`, that is asked for every field just after the hash is read. Huddle can't hold a hash with such an expiry, so it is skipped and counted as `field_expiry`.
A hash that has lost a field in between is read again.

**Test.** `no_field_is_copied_without_its_expiry_and_no_key_twice`, against a stand-in. It has not been run against a real Redis 7.4.

**Cost.** Such a hash is no longer copied. From Redis 7.4 each hash takes one more command, which `+@read` allows. The import fails if a hash loses a field during each of 100 readings.

**Review.** A review imported hashes from a real Redis 7.0, as a read-only user, and from a Redis Cluster of one node. Both worked. From 7.4, a user whose commands are listed one by one needs `+hpexpiretime`, or the import fails.
