# 464. One large item on a slow link keeps an emptied server out for good

**Fixed.** A model testing the copying of tables found it. 0.6 has it too.

**How it showed.** A cell held one item of 15 MB, and an emptied server's link took 24 Mbit/s. It wasn't ready after 60 s and 179 MB. The same bytes in small items took 5 s.

**Cause.** A replica gives a page up after 4.7 s, and begins the table again. An item is never split, so that page never came in time. Its source also sent it again for each repeated request.

**Fix.** Each transfer that runs out doubles the attempts for that source's pages, up to eight times (`replica/src/catch_up/receiver.rs`). A page isn't sent again for as long as it would take at 1 MiB a second, however large it is.

**Test.** `a_table_is_copied_though_its_items_each_take_longer_than_a_pull_lasts`, in `slow_tables.rs` in `replica`.

**Cost.** Such a table is begun two to four times. If a source dies for good after it has let transfers run out, that is noticed after up to 50 s. A page of over 4 MiB that is really lost costs its transfer, unless [its connection broke](468-broken-connections-slow-a-copy.md). The largest item needs a link of about 400 KB a second.
