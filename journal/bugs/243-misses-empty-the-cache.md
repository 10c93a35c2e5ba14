# 243. Reads of absent keys evict every real one

**Fixed.** A model testing eviction found it.

**How it showed.** A cluster held 85% of a `maxmemory` of 3 MB. After 45 s of `MGET`s of absent keys, all 2,450 keys were gone.

**Cause.** Keys that are often missed get placeholders. Those counted toward `maxmemory`, but only real keys could be evicted.

**Fix.** Each cell counts the bytes of the keys that exist, and only those count toward `maxmemory`. Placeholders and pointers raise a cell's own limit, as moves do. They still show in `used_memory`.

**Test.** In the node's `needless_eviction::`, `reads_of_absent_keys_evict_nothing`.

**Cost.** The count is stored, in format 9. When a server first opens a table of an earlier format, it reads the head of every record.
