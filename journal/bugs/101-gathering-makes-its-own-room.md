# 101. A cell that gathers quickly passes the bound on its share

**Fixed.** Found by a test that failed now and then.

**How it showed.** `pages_that_a_shared_connection_merges_do_not_all_end_on_one_cell` failed in 3 of 48 runs on a busy machine. A cell whose bound was 656 items took over 750. No answer was wrong.

**Cause.** The coordinator adds up reports of different instants. A cell that gathers reports often, and its sources seldom, so its arrivals were counted twice. That raised its share, and so its room.
Also, items that had just been admitted faded from the count as if they were a second old.

**Fix.** A cell doesn't believe a rise of its share that its recent arrivals could explain, and only earlier admissions fade (`placement/src/ledger/share.rs`).
In 48 runs the fullest cell then held 638 to 685 items, and once 714.

**Test.** The two in that file.

**Cost.** After a burst of arrivals, a share that really grew counts a few seconds later.

**What failed.** Taking the lower of the last two shares, since counts can be 0.1 s apart; and letting one move pass the bound by less, since these moves are small.

**Seen once more.** That test failed in the first whole run of CI that packed 1.75 times as many cases onto the disk. It then passed 40 times, 12 of them on six cores beside floods of syncs. The same traffic from a script gave a fullest cell of at most 662 items in 16 runs, and of at most 675 on 0.7.
We didn't trace it. Our guess is that admitted items fade from the count after 2 s, though a stalled move still brings them. Counting the staged items themselves would end that. The test is unchanged, and now runs among CI's calm cases.

**A new test.** Merged pages now stay apart, even without copies: the fullest cell had 411 items after 30 s. So that test no longer reaches the bound, and has left the calm cases.
`a_cell_that_all_sets_are_drawn_to_gathers_less_than_twice_its_share` has its place there, and the same limit of 750. In 12 runs on busy cores the fullest cell peaked at 632 to 690 items. With a far wider bound the test failed, at 777.
Soon after its peak, the cell gave up to a third of its items away again, which we didn't trace.
