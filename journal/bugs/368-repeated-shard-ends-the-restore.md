# 368. A repeated shard ends a restore in shards, so that two backups can be mixed

**Fixed.** A model testing the operator's tools found it. Bug 346's fix caused it.

**How it showed.** The first shard failed on a few keys that differed, and was repeated with `--only-missing`. That run deleted the restore's note, and a shard of another backup was then accepted.

**Cause.** A run that wrote nothing, beside a note without shards, took itself for the repeat of a finished restore.

**Fix.** It does so only if it has made the note itself, and no other shard has begun since. Each shard now enters the note when it begins.

**Test.** `backups/repeated_shard_ends_the_restore` in `checks/finds`.

**Cost.** One more request for each shard.
