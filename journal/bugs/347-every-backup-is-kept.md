# 347. Every backup leaves a kept file if values vary in size

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** Five backups of the same keys, with the same total, left four.

**Cause.** Each key that shrank counted as lost bytes. The fix of [bug 267](267-backup-replaces-the-only-copy.md)
brought this in.

**Fix.** Growth makes up for keys that shrink, unless they lose nine tenths.

**Test.** The case `tools/every_backup_is_kept`, in `checks/finds`.

**Cost.** None.
