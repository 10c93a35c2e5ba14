# 155. After a lost reply, a restore writes a key twice, and undoes what followed the first time

**Partly fixed.** Found by a tester of the operator's tools.

**How it showed.** On real processes. A batch is applied, and its gateway is killed before the reply leaves. A client reads the restored 100, and increments it.
The restore sends the batch again and exits with 0, and the counter is 100. `--only-missing` undid a `DEL` in the same way. An import shares the code.

**Cause.** The fix of [bug 90](90-late-write-of-a-restore.md) asks for new versions before each try, and forgot the version of a try whose outcome was unknown.

**Fix.** `tools/backup/src/loader/doubt.rs`. The tool keeps that version. At the next try, a key that

- has the same version is sent with it again, so at most one try applies;
- holds the backup's item is done;
- is otherwise left alone. The tool writes the rest, and fails with the names of such keys.

**Options that lost.** To count every changed key as "written, and then overwritten" is a false success: an `INCR` of the *old* value looks the same.
To have a move carry the old version would spare most failures, but changes what every item stores. That was not built.

**The first fix** wrote a key again if it was in another cell with what it held before. But the write may have applied, and a client have put the earlier state back, say by a `DEL`.
A move gives a new version, and keeps nothing of the old one, so the two look the same. Such a key is now left alone too.
An import had another way to write a key twice: [bug 162](162-import-repeats-a-key.md).

**Test.** `huddle/tests/cluster/backups/lost_replies.rs`. Its last test shows the first fix's hole.

**Cost.** A restore reads each key in doubt, inside the cluster: `HUDDLE.LOAD` gains the mode `DIGEST`. It now fails if a key in doubt is written by a client, expires,
moves before it is written, or is missing and can't be reached for a minute, after which its placeholder is gone.
So a restore that meets an election during a drain may have to be run again. The audit's `restores` and `imports` do so, after this failure alone.

**A regression.** A tester of this fix met that last case: with `--retry-for 300`, no other client and a gateway that was away for 62 s, a restore failed and said that 500 missing keys had "changed".
The failure stays, since the key looks just as after the write and a client's `DEL`. The message and the help of `--retry-for` now name this cause, and say to run it again with `--only-missing`.

**A weaker test.** A later tester saw 5 of 10 restores fail in that way, with constant moves and a leader killed in each. And the audit's second run hid what the first had left.
It now checks first that only the keys in doubt differ. It doesn't check that those had moved, since the cluster also moves items by itself.

**What stayed open in 0.6.** That failure breaks the promise that an import copies every database. A tester of the clients saw it in 2 of 6 runs of the check's `imports`, where no client wrote the keys: they had only moved.
The first fix above was the attempt to go on, and it undid clients' writes. A sound one needs a move to carry its item's version.

**Since [commits](../commits.md)** the gateway repeats a write until it hears the outcome, so an election leaves nothing in doubt.
What is left needs the tool to lose its gateway, or a cell to stay down past the deadline.

Three ways to close that were thought through, and none was built. To carry the version adds ten bytes to every moved item's record, which every read decodes.
A receipt, written under another key by the same commit, makes every batch span two cells and need room. To raise the epoch's high bits at each write needs no space, but recoveries use those bits.
A commit's id doesn't help either. It belongs to a lane of the gateway that was lost, and a batch may be several commits, which that gateway cut and repeated by itself.

**The fix that closed it.** All three assumed that the old version must be stored. But an offer already carries it, and the question comes within seconds.
So each replica remembers, in memory, the source and version of its last 65,536 arrivals (`cell/src/state/arrivals.rs`).
`HUDDLE.LOAD ORIGIN` traces a key in doubt back through its moves. If that ends at the version that was sent, nothing was written, and the write is sent again.
`a_restore_goes_on_if_a_key_in_doubt_has_only_moved` now passes. It costs 32 bytes for each arrival, and one comparison for each write.
A leader that has restarted since, or a cell that was removed, can't tell. The tool then still fails, and names the key.
`so_it_does_if_a_cell_that_the_key_passed_through_is_gone` shows that, and is expected to fail.

**Restarts.** Every replica remembers arrivals, but only the leader was asked. The other two are now asked for what it doesn't know, which costs up to three more questions for a batch in doubt. The test is `so_it_does_if_the_new_cells_leader_has_restarted_since`.
What is left takes a cell that was removed, or whose three servers have all restarted, or 65,536 later arrivals. Storing the arrivals would cover the second, for one more record with every moved item. Only a version in each item covers all three. Neither was built, since the tool fails clearly and nothing is lost.
