# 501. `backup --to -` exits with 0, though its own report has damaged the stream

**Fixed.** A model testing [bug 495's fix](495-backup-to-a-dash.md) found it, and no release has it.

**How it showed.** `backup --to - >file 2>&1` exited with 0, and `restore` refused the file: "it goes on after its end". With standard output closed, the command reported that it had saved all items.

**Cause.** The report goes to standard error, which was the same file. And Rust's runtime opens `/dev/null` in the place of a closed descriptor.

**Fix.** Both are refused before the cluster is asked anything. Leaving the report out wouldn't do, since any warning would land in mid-stream.

**Cost.** `backup --to - >/dev/null` is refused, as `--to /dev/null` always was.

**Test.** `a_standard_output_that_could_keep_no_whole_backup_is_refused`.

**Checked** by another model, which found nothing. Standard error could be closed, `/dev/null`, a log, a terminal or a socket of its own, and a backup to a file took any redirection. One socket for both, as systemd gives by default, is refused, and so is `nohup` at a terminal. Both would have damaged the stream. Cron, systemd and Docker themselves weren't run.
