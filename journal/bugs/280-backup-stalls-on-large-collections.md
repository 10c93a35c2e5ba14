# 280. During a backup, small writes to large collections stop their cell

**Fixed.** A model testing the backups found it.

**How it showed.** A pipeline appended one byte to each of 80 lists of a million elements. During a backup it ended
with 80 `UNKNOWN`s, and other clients' writes failed.

**Cause.** The first change to an item copied its old value whole, on the server's one thread, however little had
changed.

**Fix.** The cell keeps the old head, and each page only when that is overwritten. Deleted pages stay in place until
the backup ends. Strings have no pages, so an entry that would copy over 128 MiB of them ends the backup, which
begins again. Splitting that entry would only have spread the same stall over several. A new log entry makes such a
cut, since replicas must agree on when an old backup's values are gone.

**Test.** `one_entry_copies_no_large_collection_and_only_so_many_large_strings` and
`large_collections_and_their_old_values_stay_whole_through_any_changes`, in `crates/node/tests/cluster/backups.rs`.

**Cost.** Format 9 has one more entry and two more sections. During a backup, each changed page takes a look-up.
