# 651. A server's memory grows with every write that sets an expiry

**Open.** A model testing the storage found it. It needs no fault, and is new in 0.8.

**How it shows.** Clients repeat `SET key value EX 3600` on the same 20,000 keys. Each server grew by 41 to 46 MiB in 11 million writes, and by 4 or 5 MiB without the expiry.
That the growth has no bound was only read, and no server was run out of memory.

**Cause, as read in the code.** `KeyFilter` in `store/src/table/key_filter.rs` keeps every key that the file has held since it was opened, and each new expiry is a new table key. So is each share of a commit across cells, and each move.
That is about 1.6 bytes for each, or 1.4 GB a day at 10,000 such writes a second, on all three servers at once. Only a restart frees it. 0.7's filter stopped at 53 MiB.

**The fix left to try.** No fix has been tried, for lack of time. Build the filter anew from the tree in the background, once it has taken a few times as many keys as the file holds. At least bound it by the file's keys.

**Test.** `finds/disks/memory_grows_with_every_expiry.py` is expected to fail. It takes over four minutes on four idle cores, so it runs only before a release. It last ran to its end on the preview of 0.8, and the filter hasn't changed since. A later run on a crowded machine ran out of time, after 15 to 19 MiB of growth in two million writes. To judge a bound as high as 0.7's, it needs about 35 million writes.
