# 111. A backup replaces the one from before an override

**Fixed in part.**

**How it showed.** By reading, and then in the test: an empty backup replaced the only copy of a key that `--trust-own-disk` had lost.

**Cause.** A backup knew only of write-offs.

**Fix.** The status and the file count the cells' overrides. An earlier file with another count is kept, and a backup fails if the count changes while it runs.
The map alone won't do: the only cell serves without the coordinator, and so before the map has its override. So the count is also taken from the servers' terms.

**Test.** `a_backup_from_before_an_override_is_kept`.

**Cost.** A field `overrides` in the status, and in the file's first frame, which earlier releases ignore. A backup that spans an override must be run again.
It needs a gateway of 0.5.

**What is left.** Two overrides that get the same number count as one, so a backup from between them is replaced. That takes a second old disk, beside no server that knows of the first override.
`so_is_one_from_between_two_overrides_that_have_one_number` is expected to fail. Left to try: a random name for the history, such as its era's, in the servers' status and in the file.

**Review.** A review showed that remainder on real processes. It also saw one order raise the count by two, before the cell served. So the count tells histories apart, but isn't the number of orders.
