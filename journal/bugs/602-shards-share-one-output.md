# 602. `backup --run` succeeds though its shards went to one file or one stream

**Fixed in part.** Two models named it as a lead, and a test then showed it.

**How it showed.** Shards with `--to monday`, where no such folder existed, replaced each other as one file. Shards with `--to -` followed each other in the output of `--run`. It exited with 0, and no restore took the result.

**Cause.** Each shard reported that it was saved, and none knew of the others.

**Fix.** A shard doesn't replace another of the same backup. `--run` passes its command's output on itself, and fails if that has control characters, or begins an armoured file. It first looked only for a backup's first bytes, and a model that tested the fix put `gzip` behind each shard. Telling the shards which output is shared lost, since that doesn't pass through `ssh`.

**What is left.** Shards that the user's own command joins in one pipe, or whose shell empties one file for each, still can't be seen. Nor can those that reach the output as other text, as from `base64`. A shard sees only its own pipe, and refusing all pipes would forbid encrypted shards.

**Test.** `shards_that_share_one_output_fail_their_backup`, in `huddle/tests/cluster/backups/streams.rs`. The test behind it shows what is left, and is expected to fail.

**Cost.** The command's standard output is a pipe, and no longer a terminal. It may carry only text.
