# 510. Scripts fail beside one that can't meet its own expiry

**Fixed.** A model testing [bug 500's fix](500-limiters-miss-each-others-expiry.md) found it. Nothing is lost. Release 0.7 doesn't have it, since it came with [bug 479's fix](479-commit-outlives-its-own-expiry.md).

**How it showed.** One client's script set a key with `PXAT` to 1 ms after `TIME`, and read it back, so it rightly failed. Four others called a script that declared the same keys, and only incremented the other one.
They waited about as long as each late call did, and 8 of their 912 calls got `UNAVAILABLE`.

**Cause, as read in the code.** The late call runs again until its deadline, and keeps the queue of its keys and their locks meanwhile. If it is the first of a group, the group isn't parted either.

**Fix.** After two misses the call goes to the back of its gateway's queue, with a new rank. It still tries until its deadline. [The line for a busy key](../the-line-for-a-busy-key.md) has the options and figures.

**Test.** `finds/record/late_script_fails_its_neighbours.py`, and `calls_that_keep_missing_an_expiry_are_parted_only_if_that_can_help`.
