# 102. A power cut loses a folder that was copied shortly before, with writes that were saved since

**Fixed.** Found by the check of the promises.

**How it showed.** In [the check of the promises](../runs/0.5-promises.md), two servers of a cell had been restored from copies, and had caught up. After a power cut both had lost their identities, and the cell stayed down.
It needs no load and no old disk. Stop a cell's three servers, copy each folder with `cp -a`, start them on the copies, write, and cut the power.
`identity`, `manifest`, the maps and the older log files then have 0 bytes. `--trust-own-disk` brings nothing back. 0.4 does the same. With a `sync` after the copy, nothing is lost.

**Cause.** At its start a server syncs the names in its folder, but not the contents of the files that it finds. It then acknowledges writes that depend on them. Linux writes them back after about 30 s by default.

**Fix.** A server syncs every file and folder of its own as it claims the data folder, before it votes or answers (`crates/server/src/found_files.rs`).
That includes disks that were set aside, and what links lead to. If a sync fails, it doesn't start.
Three siblings are mended too: the name of a link to the data folder, the folder of `huddle certs`, and a backup's new folders and the earlier backup that it keeps.

**Test.** `a_folder_that_was_just_copied_outlasts_a_power_cut_once_it_is_claimed`, in `crates/server/src/folder_crash_test.rs`. For the siblings, `the_name_of_a_link_to_the_folder_is_synced_too`,
`certificates_in_a_new_folder_outlast_a_power_cut` and `a_new_folder_and_an_earlier_backup_that_was_just_copied_there_are_synced`. The second showed that the name of a new folder of certificates still wasn't synced. Now it is.

**Cost.** A start takes one more sync for each file, 32 at a time. After a copy it waits until the copy is on the disk.

**Review.** It read the sync against the folder's names, its depth and links, and found no file that is left out. A file or folder that can't be opened just then is passed over without a word.
