# 353. A restart of Redis from an old file makes a new `--follow` revive deleted keys

**Fixed.** A model testing the second round of fixes to the data tools found it. 0.6 has it too.

**How it shows.** Redis saved its file, and 100 keys were then deleted. The follower was started again, and Redis crashed. All 100 came back in Huddle, and the import exited with 0. No other key had changed since the save.

**Cause.** `check_returns` runs only if this very process has deleted a key.

**Fix.** That condition is deleted. Whatever this process has seen, a Redis that has gone back may have lost deletes.

**Cost.** If Redis restarts during the first pass, the import always stops, since Huddle still lacks keys. It says how to go on.

**Test.** `tools/follow_revives_earlier_deletes` in `checks/finds`.
