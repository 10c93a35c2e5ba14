# 344. `--follow` stops for a flush of another database

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** It said that Redis had lost data, where a client had only renewed expiries.

**Cause.** Redis doesn't say which database was flushed, and the survey counted every changed key as lost. The fix
of [bug 263](263-follow-mirrors-a-restart.md) brought this in.

**Fix.** After a flush it compares only contents, and allows four fifths to differ. Over a fifth that are gone still
stop it.

**Test.** The case `tools/follow_stops_for_another_databases_flush`, in `checks/finds`.

**Cost.** A database that is nearly all rewritten during the survey still stops it.
