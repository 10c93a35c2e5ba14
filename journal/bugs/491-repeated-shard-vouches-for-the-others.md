# 491. A shard that is restored again lists none as left, though others are missing

**Open.** A model testing [bug 490's fix](490-shards-forget-a-recovery.md) found it. The program before that fix has it too.

**How it showed.** A recovery lost the note of a restore in shards, but none of one shard's keys. That shard was restored again, and exited with 0 with no shard left, though three keys of four were missing.

**Cause.** Since bug 346's fix, a shard that finds no note and all its keys takes the restore for finished. It can't see the other shards' keys.

**Fix.** None was tried. Such a run could say that it knows nothing of the other shards.

**Test.** The case `tools/repeated_shard_vouches_for_the_others` in `checks/finds` deletes the note, and is expected to fail.
