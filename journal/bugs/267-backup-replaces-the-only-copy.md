# 267. A backup replaces the earlier one, though it lacks 97% of its bytes

**Fixed.** A model testing the data tools found it.

**How it showed.** Three hashes of 14 MB were deleted among 300,000 small keys. A file of 1.3 MB replaced one of
43.7 MB.

**Cause.** Bytes were judged by 4,096 keys that were chosen whatever their size, and by sums, so that keys that grew
hid those that went.

**Fix.** A second sample takes keys in proportion to their bytes, and always has the large ones. Each key's loss
counts by itself. Up to 65,536 keys in a database the count is exact. Beyond that, a margin of six standard errors
keeps the file in doubt.

**Test.** `a_backup_with_much_that_the_new_one_lacks_is_kept`, in `tools/backup/src/file/tests.rs`.

**Cost.** About 10 MB of memory for each large database. A file may be kept from a loss of 19% on.
