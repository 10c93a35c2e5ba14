# 281. Large items can't be backed up over 200 Mbit

**Fixed.** A model testing the backups found it.

**How it showed.** A backup of 24 strings of 16 MB filled the link for a minute, and then blamed a healthy cell.

**Cause.** A page had 2.25 s to arrive whole. Eight shared the link, so all were dropped, and asked for again.

**Fix.** A gateway gives a page up only after a silence. The tool waits 30 s for its gateway, and reads one page at
a time once that was too short. So the largest item needs about 5 Mbit.

**Test.** The case `backups/backup_never_ends_with_large_items`, in `checks/finds`.

**Cost.** None.
