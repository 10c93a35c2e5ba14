# 591. A backup into a used file or a device exits with 0, and can't be restored

**Fixed.** A model testing the tools beside other programs found it.

**How it showed.** Standard output was a file that nobody had emptied, as with `>>` or systemd's `StandardOutput=file:`. The backup succeeded, and the restore said that the file goes on after its end. `> /dev/zero` succeeded too.

**Cause.** The tool refused a few outputs that were known to be bad, and took all others.

**Fix.** It takes only those that can show that they hold the backup alone: a pipe, a stream socket, or an empty file. A file must have just the backup's length at the end. The restore names the byte at which a prolonged backup ends.
Emptying the file ourselves lost, since that would be [bug 590](590-piped-backup-empties-the-earlier-one.md) again.

**Test.** `a_standard_output_that_could_keep_no_whole_backup_is_refused`, in `huddle/tests/cluster/backups/streams.rs`.

**Cost.** A tape or another device needs a pipe through `dd`.
