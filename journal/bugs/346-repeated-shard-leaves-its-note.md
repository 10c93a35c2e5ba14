# 346. A shard that is restored again leaves its note for good

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** The note stayed, `export` copied it, and the next backup's shards were refused.

**Cause.** A repeat began a new note, which nothing ended. The fix of [bug 266](266-restore-mixes-two-backups.md)
brought this in.

**Fix.** A shard that finds all its keys there begins none. The note expires after a week, a whole restore deletes
it, and `verify` and `export` pass it over.

**Test.** The case `tools/repeated_shard_leaves_its_note`, in `checks/finds`.

**Cost.** One shard that is repeated with `--replace` looks like the start of a new restore, and leaves a note. The
next refusal says how to delete it.
