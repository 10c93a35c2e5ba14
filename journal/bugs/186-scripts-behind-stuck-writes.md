# 186. A pipeline waits a deadline for each script while two disks of a cell hang

**Fixed.** Found by a tester of the clients.

**How it showed.** On real processes. The syncs of two servers of a cell hung, one client had writes pending on 200 of its keys, and another read a further key.
A pipeline of scripts on those 200 keys took 3 s for each script, with writes to a healthy cell waiting behind them.

**Cause.** A gap in the fix of [bug 66](66-pipeline-to-a-dead-cell.md). The pending writes ended as unknown, and so did the pipeline's first script. So each later script's read of its key waited for
a fence ([bug 16](16-pipeline-overtakes-unknown-write.md)), which the cell couldn't commit. It answered other reads, so it never counted as down.

**Fix.** A read that runs out of time while it waits for a fence counts as a missed *write*. While the cell's writes count as down, a late pipeline gives such a key up at once, which renews the note
(`gives_up_fence` in `crates/router/src/outages.rs`). Its other reads are still answered. The fence's answer ends the note.

**A first try** took the cause to be reads that wait for a pending write, and changed nothing on real processes: a leader answers those.

**Review.** A tester of the fix found that a key in doubt had its home blamed, if the router had no hint for it, so that a healthy cell's writes were refused. Now the cell that owes the fence is.

**Test.** `the_home_of_a_key_in_doubt_is_not_blamed_for_its_fence` and `a_cell_that_answers_only_reads_costs_one_deadline_for_all_its_keys_in_doubt`, in `crates/router/tests/scenarios/outages.rs`.

**Cost.** If the cell recovers, a late pipeline's commands on it may fail until the router's next fence or write is answered, where they used to wait.
