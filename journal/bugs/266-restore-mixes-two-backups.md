# 266. Shards of two backups are restored together

**Fixed.** A model trying earlier testers' leads found it.

**How it showed.** A second backup in shards replaced one machine's shard, and failed on the other. Each machine
restored its own with exit code 0, and 1,014 of 2,000 `MSET`s were half applied.

**Cause.** A restore compared only the files of one folder.

**Fix.** The first `restore --shard` notes its backup in a hash in the cluster. Another backup's shard is refused
before it writes, and the last shard deletes the hash. [The design](../tools-that-know.md) has the options that
lost.

**Test.** `shards_share_an_instant_and_are_restored_together_or_apart_but_never_mixed`, in
`huddle/tests/cluster/backups/shards.rs`.

**Cost.** Clients can see one more key until the last shard is done, and the restore's user must be allowed to write
it.
