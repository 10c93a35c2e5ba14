# 150. A repeated `write-off` drops its warning, while the cut-off cell goes on serving

**Fixed.** Found by a tester of the operator's tools. That such a cell serves is [bug 29](29-written-off-while-cut-off.md).

**How it showed.** One of two cells was cut off, a third was added, and the first was written off. The command rightly said to stop its servers. Given again, as after `UNKNOWN`, it didn't.

**Cause.** It counted the cluster's present cells. The cut-off cell counts those of its own, older map.

**Fix.** It always warns for a cell that was written off already.

**Test.** `recovery::a_repeated_write_off_warns_whatever_the_count_of_cells`, in `huddle/tests/cluster`.

**Cost.** That warning is sometimes needless.
