# 468. Connections that keep breaking slow the copy of large items

**Open.** A model testing the fix of [bug 464](464-large-item-keeps-a-server-out.md) found it. That fix caused it, and we kept the fix, since the earlier bug needed only a slow link.

**How it showed.** A cell held 25 items of 12 MB, and an emptied server's connections were reset every 4 s. It wasn't ready after 60 to 75 s, in two runs of two. Before that fix it took 15 s, and without resets 13 s. With items of 6 MB it took 26 s, against 6.

**Cause, by reading.** A source doesn't repeat a page while that may still be crossing a slow link, which for these is 11 s. The receiver gives up sooner at first, and begins the table again.

**A fix to try.** The source could forget that wait when its connection to the peer is made anew. We had no time for it.

**Test.** The case `disks/broken_connections_slow_a_copy_of_large_items`. It judges time, so CI lets it pass or fail with this symptom.
