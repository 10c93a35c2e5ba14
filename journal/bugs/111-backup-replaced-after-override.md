# 111. A backup replaces the one from before an override

**Fixed.** Found by reading the code.

**How it showed.** By reading, and then in the test: an empty backup replaced the only copy of a key that `--trust-own-disk` had lost.

**Cause.** A backup knew only of write-offs.

**Fix.** The status and the file count the cells' overrides. An earlier file with another count is kept, and a backup fails if the count changes while it runs.
The map alone won't do: the only cell serves without the coordinator, and so before the map has its override. So the count is also taken from the servers' terms.
Two overrides that never heard of each other can get one number. So the first leader after each also logs a random name for its history (`crates/cell/src/leader/reconciling.rs`), and the names are compared too.
Below format 7 there are no names, so an overridden cluster's earlier file is always kept.

**Test.** `a_backup_from_before_an_override_is_kept`, and `so_is_one_from_between_two_overrides_that_have_one_number`.

**Cost.** Fields `overrides` and `histories` in the status, and in the file's first frame, which earlier releases ignore. One more log entry, and a question for the name. A backup that spans an override must be run again.
One file more is kept when an overridden cell has been drained. It needs a gateway of 0.5.

**Review.** A review showed two overrides with one number on real processes. It also saw one order raise the count by two, before the cell served. So the count tells histories apart, but isn't the number of orders.
A second review, by reading, looked for two histories with one name, and for a name that never comes. It found neither.
