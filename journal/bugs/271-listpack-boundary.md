# 271. `RESTORE` changes elements in some dumps of Redis 8.8 and Valkey 9.1

**Fixed.** A model testing clients found it.

**How it showed.** After an element of 16,378 bytes, the next one was misread, with no error.

**Cause.** Releases differ in how many bytes they give the length that ends such an entry. Huddle skipped a fixed
number without reading them, and checked neither the size nor the count in the header.

**Fix.** That length is read and checked, in both forms. So are the sizes, counts and offsets of listpacks and
ziplists.

**Test.** The two tests in `crates/commands/src/rdb/packed.rs`.

**Cost.** A payload with a wrong header is now refused.
