# 495. `backup --to -` exits with 0 and sends no backup

**Fixed.** A model that played a platform team found it.

**How it showed.** The command wrote a file named `-`, and printed its report. A job that piped it to an object store saved that one sentence, and passed. Named pipes were refused.

**Cause.** Both `backup` and `restore` took every path for an ordinary file.

**Fix.** `-` and named pipes are streams, for both commands (`tools/backup/src/file/stream.rs`). Four things differ from a file:

- A file is renamed into place only after the check for a recovery. A stream has no such step, so its last frame now follows that check, and a failed backup never passes for whole.
- A backup of under 64 KiB fits in a pipe's buffer, so no write fails if the reader dies. The command waits until the pipe is empty, and fails if the reader has gone first.
- A stream can't begin again when a cell gives its snapshot up, so that fails the backup.
- The pipe is opened before the cluster is looked for, so that the other end never waits for a command that has failed.

**What lost.** A restore could write each frame as it comes, since each has a checksum, and would then need no disk. But a stream that is cut short would leave half a restore, which under `--replace` has overwritten live keys, and the manual promises that a damaged backup writes nothing. So the stream is checked as it comes, and kept in a temporary file without a name. That also lets `backup --to - | restore --from -` end the source's snapshot early.

**Test.** `backups::streams` in `huddle/tests/cluster`.

**Cost.** A restore from a stream needs room for the compressed backup in `$TMPDIR`, unencrypted while it runs. A file that is really named `-` must be given as `./-`.

**Checked by another model,** with slow, dying and absent readers, signals, full disks, a full `$TMPDIR`, shards under `--run`, and the backups of 0.3 to 0.7 through standard input. It found [bug 501](501-report-damages-a-streamed-backup.md).
Two things were left, and are fixed as bugs [592](592-backup-into-a-socket.md) and [599](599-stream-on-a-non-blocking-pipe.md).
