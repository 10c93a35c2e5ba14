# 353. A restart of Redis from an old file makes a new `--follow` revive deleted keys

**Open.** A model testing the second round of fixes to the data tools found it. 0.6 has it too.

**How it shows.** Redis saved its file, and 100 keys were then deleted. The follower was started again, and Redis crashed. All 100 came back in Huddle, and the import exited with 0. No other key had changed since the save.

**Cause.** `check_returns` runs only if this very process has deleted a key.

**What to try.** Run it whenever a whole pass has ended. No fix has been tried.

**Test.** `tools/follow_revives_earlier_deletes` in `checks/finds`, which is expected to fail.
