# 33. A backup overwrites an earlier one that it can't read

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** A later release's backup was replaced: `backup_replaces_a_file_that_it_cannot_read`.

**Cause.** Only a file whose first frame could be read was considered for keeping. Also, keeping one removed any file of the same
`kept-TIME` name, and a backup named `X.partial` passed for a leftover of a run to `X`.

**Fix.** Any file that isn't empty and can't be read is kept. A kept file takes the next free name. A name that ends in `.partial` is refused.

**Test.** `a_file_that_cant_be_read_is_kept_and_no_kept_file_is_replaced`.

**Cost.** The room for the kept file, until the operator deletes it.

**Review.** A review reran the case, and read the fix against links, empty files and names that are taken. It found nothing.
