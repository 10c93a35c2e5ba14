# 102. A power cut loses a folder that was copied shortly before, with writes that were saved since

**Open.**

**How it showed.** In [the check of the promises](../../docs/runs/0.5-promises.md), two servers of a cell had been restored from copies, and had caught up. After a power cut both had lost their identities, and the cell stayed down.
It needs no load and no old disk. Stop a cell's three servers, copy each folder with `cp -a`, start them on the copies, write, and cut the power.
`identity`, `manifest`, the maps and the older log files then have 0 bytes. `--trust-own-disk` brings nothing back. 0.4 does the same. With a `sync` after the copy, nothing is lost.

**Cause.** At its start a server syncs the names in its folder, but not the contents of the files that it finds. It then acknowledges writes that depend on them. Linux writes them back after about 30 s by default.

**Fix.** None yet. Syncing every file and folder before the server votes or answers should do.
