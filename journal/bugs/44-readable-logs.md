# 44. Any local user can read values in the log

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** The data folder was 0755 and the log 0644: `any_local_user_reads_the_log`, `every_user_can_read_the_log`.

**Cause.** Only the table and backups were made with a mode of their own.

**Fix.** A server sets its umask, and at each start closes its folder and all of its own in it (`crates/server/src/privacy.rs`). A folder
that has other files or another owner keeps its mode, and no link is followed. The unit and the container image make the folder
private, and the Debian package closes an existing one at once, since the old release runs until it is restarted.

**Test.** `security::a_data_folder_and_all_in_it_are_private_even_if_they_were_not`.

**Cost.** Whatever copies a data folder must run as the server's user, or as root. A server that can close neither its folder nor its
files refuses to start.

**Review.** A review reran both cases, and installed the package over an open folder. `checks/check_package.sh` now does that too. It found nothing.
