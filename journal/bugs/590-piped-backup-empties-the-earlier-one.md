# 590. The manual's line for an encrypted backup empties the only backup

**Fixed.** A model that followed the manual as a user found it.

**How it showed.** A nightly job ran `huddle backup --to - | age -r KEY > shop.backup.age`. On the night after all disks were lost it failed, and the file was empty.

**Cause.** The shell empties the file before the tool starts, so no check in the tool can come in time.

**Fix.** The manual and `--help` give each run a file with its time in the name, and the manual sets `noclobber` for two runs in one second. The name has no `%`, which a crontab would misread.
Writing `FILE.new` and renaming it lost: that still replaces the only backup with an empty one after a wrong `FLUSHALL`.
Our first lines began with `set -o pipefail`. A model that tested the fix found that this ends Debian's `/bin/sh`, which cron uses, so no backup was made. The line now names `bash` itself.

**Test.** `the_manuals_lines_for_encryption_keep_the_earlier_backup_whatever_becomes_of_the_next`, in `huddle/tests/cluster/backups/streams.rs`, runs the lines that the page has under `/bin/sh`, with gzip in the place of `age`.

**Cost.** The user deletes old files, and a failed run leaves one that every restore refuses.
