# 501. `backup --to -` exits with 0, though its own report has damaged the stream

**Fixed.** A model testing [bug 495's fix](495-backup-to-a-dash.md) found it, and no release has it. Nobody else has checked this fix.

**How it showed.** `backup --to - >file 2>&1` exited with 0, and `restore` refused the file: "it goes on after its end". With standard output closed, the command reported that it had saved all items.

**Cause.** The report goes to standard error, which was the same file. And Rust's runtime opens `/dev/null` in the place of a closed descriptor.

**Fix.** Both are refused before the cluster is asked anything. Leaving the report out wouldn't do, since any warning would land in mid-stream.

**Cost.** `backup --to - >/dev/null` is refused, as `--to /dev/null` always was.

**Test.** `a_standard_output_that_could_keep_no_whole_backup_is_refused`.
