# 647. A rebuild never ends beside rewrites of long strings

**Open.** A model testing the storage found it. 0.7 has it too.

**How it shows.** One server is emptied, while a client rewrites 50 strings of 13 MB at 50 MB/s, over a link of 1 Gbit/s. The server isn't ready after 100 s, so one more fault would stop its cell.
With strings of 11 MB and as many bytes a second, it is ready in 20 s.

**Cause, as read in the code.** `fill_page` in `replica/src/catch_up/transfer.rs` first adds the stale keys, the last of which may have any size. The scan then adds at least one pair, even if the page is full.
Two long strings pass the 24 MiB of `FRAME_BYTES_MAX`. The receiver closes the connection, and says why only at the debug level. The sender repeats that page until the receiver begins the whole copy anew.
`admin replace` and a lagging follower use the same transfer.

**The fix left to try.** No fix has been tried, for lack of time. Skip the scan if the stale keys or the packs have filled the page. Assert the length in the sender, and log a refused frame as a warning.

**Test.** `finds/disks/rebuild_never_ends_beside_long_strings.py` is expected to fail. It takes two minutes and writes gigabytes, so it runs only before a release.
