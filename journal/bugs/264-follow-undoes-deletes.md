# 264. `import --follow` brings back keys that clients deleted in Huddle

**Fixed.** A model testing the data tools found it.

**How it showed.** A client deleted 50 sessions with a day to live. After a broken connection, or a change in Redis,
all were back.

**Cause.** The import remembered only whether a key had an expiry, and took any such key's absence for that.

**Fix.** It remembers the expiry, and accepts the absence only from about a second before it, by the cluster's
clock.

**Test.** `test_a_delete_of_a_key_with_an_expiry_is_not_undone`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** A key's record has 24 bytes in place of 16.
