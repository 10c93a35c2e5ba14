# 444. `backup --run` succeeds though no shard was saved

**Fixed.** A model testing the operator's tools found it.

**How it showed.** `huddle backup --run true` exited with 0. So did a command that started only some of the shards, or that hid their exit codes, as `a & b & wait` does.

**Cause.** It went by the command's exit code alone. The files are on other machines.

**Fix.** Once a shard's file is on its disk, it has the first cell log that. `--run` fails unless every shard has, and names the first that hasn't.

**Options that lost.** A line in the command's output is lost if a script redirects that. A list in the leader's memory is lost in an election, which a backup must outlast. A key would need room, and the right to write.

**Test.** `backups::shards::shards_share_an_instant_…`.

**Cost.** One log entry for each shard. A command that only holds the instant, and saves nothing, now ends in a failure.
