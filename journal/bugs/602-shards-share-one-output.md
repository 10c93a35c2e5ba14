# 602. `backup --run` succeeds though its shards went to one file or one stream

**Fixed.** Two models named it as a lead, and a test then showed it.

**How it showed.** Shards with `--to monday`, where no such folder existed, replaced each other as one file. Shards with `--to -` followed each other in the output of `--run`. It exited with 0, and no restore took the result.

**Cause.** Each shard reported that it was saved, and none knew of the others.

**Fix.** A shard doesn't replace another of the same backup. `--run` passes its command's output on itself, and fails if a backup begins in it. Telling the shards which output is shared lost, since that doesn't pass through `ssh`.
Shards that the user's own command joins in one pipe, or whose shell empties one file for each, still can't be seen.

**Test.** `shards_that_share_one_output_fail_their_backup`, in `huddle/tests/cluster/backups/streams.rs`.

**Cost.** The command's standard output is a pipe, and no longer a terminal.
