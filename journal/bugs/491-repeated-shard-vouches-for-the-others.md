# 491. A shard that is restored again lists none as left, though others are missing

**Fixed.** A model testing [bug 490's fix](490-shards-forget-a-recovery.md) found it. The program before that fix has it too.

**How it showed.** A recovery lost the note of a restore in shards, but none of one shard's keys. That shard was restored again, and exited with 0 with no shard left, though three keys of four were missing.

**Cause.** Since bug 346's fix, a shard that finds no note and all its keys takes the restore for finished. It can't see the other shards' keys.

**Fix.** A shard counts another as restored only if the note says so. Such a run still deletes the note that it has made, but lists all the others as not known to be restored.
A run that found the note gone just after writing to it also listed none, since another machine might have finished. A flush looks the same, so it now lists the others too.

**Cost.** A needless repeat prints a cautious report. So may one of two shards that end at the same moment, and the other then lists none.

**Test.** The case `tools/repeated_shard_vouches_for_the_others` in `checks/finds` deletes the note. It failed on 0.7, and passes.

**Checked by another model.** The case passes, and a shard that is repeated through standard input lists the other as not known to be restored.
