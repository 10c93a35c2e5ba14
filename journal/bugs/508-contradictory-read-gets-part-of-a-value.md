# 508. A read that contradicts itself gets the first bytes of a value

**Fixed.** A model reviewing [stamps](../stamps.md) found it, and no release has it. Nobody else has checked this fix.

**How it showed.** A read said that it had all its answers as of a late entry, and one key's as of an early one. The server sent the first 10 of that key's 1,000 bytes as its value, even with stamps off. No router sends such a read, so only a test has seen it.

**Cause.** `Repeat::since` decided which records were fetched whole, but `AsOf::known` then decided which were sent. The others are only heads.

**Fix.** The later of the two entries decides what is sent. A router's `since` is the least of its keys' entries, so its reads are answered as before.

**Test.** `a_read_that_knows_less_of_one_key_than_of_all_gets_no_part_of_a_value`.
