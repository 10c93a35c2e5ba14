# 155. After a lost reply, a restore writes a key twice, and undoes what followed the first time

**Fixed in part.** Found by a tester of the operator's tools.

**How it showed.** On real processes. A batch is applied, and its gateway is killed before the reply leaves. A client reads the restored 100, and increments it.
The restore sends the batch again and exits with 0, and the counter is 100. `--only-missing` undid a `DEL` in the same way. An import shares the code.

**Cause.** The fix of [bug 90](90-late-write-of-a-restore.md) asks for new versions before each try, and forgot the version of a try whose outcome was unknown.

**Fix.** `tools/backup/src/loader/doubt.rs`. The tool keeps that version, and a digest of what the key held. At the next try, a key that

- has the same version is sent with it again, so at most one try applies;
- holds the backup's item is done;
- is in another cell with what it held before is written, and reported;
- is otherwise left alone. The tool writes the rest, and fails with the names of such keys.

**Options that lost.** To count every changed key as "written, and then overwritten" is a false success: an `INCR` of the *old* value looks the same.
To fail for every changed version would end any restore that meets an election during a drain.

**Still open.** If the write applied, a client put the earlier state back, and the key moved too, all before the next try, it is written twice.
A move gives a new version, and keeps nothing of the old one. To tell the two apart, a move would have to carry it. That was not tried.
An import had another way to write a key twice: [bug 162](162-import-repeats-a-key.md).

**Test.** `huddle/tests/cluster/backups/lost_replies.rs`. Its last test is expected to fail.

**Cost.** A restore reads each key that it replaces, inside the cluster: `HUDDLE.LOAD` gains the mode `DIGEST`. It now fails if a key in doubt is written by a client, expires,
moves away and back, or is missing and can't be reached for a minute, after which its placeholder is gone.

**A regression.** A tester of this fix met that last case: with `--retry-for 300`, no other client and a gateway that was away for 62 s, a restore failed and said that 500 missing keys had "changed".
The failure stays, since the key looks just as after the write and a client's `DEL`. The message and the help of `--retry-for` now name this cause, and say to run it again with `--only-missing`.
