# 596. Going back to Redis by the manual revives every deleted key

**Fixed.** A model that followed the manual as a user found it.

**How it showed.** The manual exported to the Redis from which it had imported. The export advised `--replace`, and then exited with 0. All 100 carts and logins that were deleted in Huddle were back.

**Cause.** An export deletes nothing, and never looked at the keys that only Redis has.

**Fix.** It lists Redis's keys first, and writes nothing if Huddle lacks any. An item that expires during the export counts too, if Redis would keep an older value. `--allow-extra` or `--only-missing` accepts such keys, and the report counts them. The manual exports to a new Redis, and verifies it.
Deleting those keys, or advising `FLUSHALL`, lost: the old Redis has the only copy of whatever the import skipped, such as streams.

**Test.** `test_going_back_by_the_manual_revives_no_deleted_key`, in `.ci/stock/test_false_successes.py`, runs the lines that the page has.

**Cost.** One scan of the target. A script that exports into a Redis with other data needs the option.
