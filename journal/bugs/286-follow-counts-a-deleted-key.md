# 286. `--follow` fails for a skipped key that is gone

**Fixed.** A model trying earlier testers' leads found it.

**How it showed.** A stream was deleted while the connection was broken. The import exited with 1, though both sides
were equal.

**Cause.** The list of skipped keys outlived the session, and no later pass came to a key that neither side had.

**Fix.** Each session begins with an empty list.

**Test.** `test_a_skipped_key_that_goes_during_a_break_fails_nothing`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** None.
