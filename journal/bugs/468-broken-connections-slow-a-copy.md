# 468. Connections that keep breaking slow the copy of large items

**Fixed.** A model testing the fix of [bug 464](464-large-item-keeps-a-server-out.md) found it. That fix caused it.

**How it showed.** A cell held 25 items of 12 MB, and an emptied server's connections were reset every 4 s. It wasn't ready after 60 to 75 s, in three runs of three. Before that fix it took 15 s, and without resets 13 s. With items of 6 MB it took 26 s, against 6.

**Cause.** A source doesn't repeat a page while that may still be crossing a slow link, which for these is 11 s. It couldn't tell that the page had been lost with its connection. The receiver gives up sooner at first, and begins the table again.

**Fix.** A server now tells its replica whenever a connection to a peer has ended or failed (`server/src/outbound`). The source then repeats the page at the next request (`replica/src/catch_up/sender.rs`).
A repeated page counts as crossing too, or each later request would bring another copy. The same case took 16 to 18 s, in seven runs.

**Test.** `a_broken_connection_costs_a_copy_only_the_page_that_was_on_it`, in `slow_tables.rs` in `replica`, fails without either half of the change to the source.
The case `disks/broken_connections_slow_a_copy_of_large_items` also covers the server's part.
At first it tested nothing in a run where the source had a higher id than the emptied server, since the pages then used that server's own connection, which the case neither slows nor resets.
It now empties the server with the highest id, after taking the lead from it. It fails unless the pages crossed the slow link and a connection was reset, and CI no longer excuses its symptom.

**Cost.** A page that had arrived just before its connection ended may be sent twice. A page that no connection lasts long enough to carry still never arrives, since an item is never split.
