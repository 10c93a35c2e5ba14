# 341. After Redis restarts from an old file, `--follow` brings deleted keys back

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** 500 of 500 were back, with exit code 0.

**Cause.** The survey walks only Huddle's keys. The fix of [bug 263](263-follow-mirrors-a-restart.md) missed this.

**Fix.** After a restart, a run that has deleted any key stops if Redis has more keys than both sides share.

**Test.** The case `tools/follow_revives_keys_after_a_restart`, in `checks/finds`.

**Cost.** New keys stop it too, since they look the same.
