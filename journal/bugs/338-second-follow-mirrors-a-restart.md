# 338. A second `--follow` mirrors a Redis that restarts from an old file

**Fixed.** A model testing the fixes of the data tools found it.

**How it showed.** Redis crashed during the first pass of a run with `--replace --prune`. 8,000 keys were deleted
and 8,000 went back, with exit code 0.

**Cause.** The survey weighed only keys that this run had copied. The fix of [bug
263](263-follow-mirrors-a-restart.md) missed this.

**Fix.** A run that may replace keys stops if Redis restarts, or is flushed or swapped, before all have been
compared.

**Test.** The case `tools/second_follow_mirrors_a_restart`, in `checks/finds`.

**Cost.** A flush of another database in that time stops it too.
