# 111. A backup replaces the one from before an override

**Fixed.**

**How it showed.** By reading, and then in the test: an empty backup replaced the only copy of a key that `--trust-own-disk` had lost.

**Cause.** A backup knew only of write-offs.

**Fix.** The status and the file count the cells' overrides. An earlier file with another count is kept, and a backup fails if the count changes while it runs.
The map alone won't do: the only cell serves without the coordinator, and so before the map has its override. So the count is also taken from the servers' terms.

**Test.** `a_backup_from_before_an_override_is_kept`.

**Cost.** A field `overrides` in the status, and in the file's first frame, which earlier releases ignore. A backup that spans an override must be run again.
It needs a gateway of 0.5. Two overrides that get the same number count as one, which takes a second old disk beside no server that knows of the first.
