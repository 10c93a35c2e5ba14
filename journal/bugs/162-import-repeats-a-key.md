# 162. An import writes a key twice if Redis's `SCAN` repeats it

**Fixed.** Found by reading, while bug 155 was being fixed. A tester of the fix then showed it with a real Redis, and that it was gone in three runs.

**How it showed.** A scan may repeat keys when Redis's table shrinks. The second copy would undo what a client had written to Huddle since the first.

**Cause.** Every key of every page was copied.

**Fix.** The import remembers the last 400,000 keys or more of each scan, and skips a repeat. Redis repeats only keys that are just before its cursor.

**Test.** `no_field_is_copied_without_its_expiry_and_no_key_twice`, in `tools/backup/src/import/tests.rs`.

**Cost.** About 20 MB of memory.
