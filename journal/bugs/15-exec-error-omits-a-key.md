# 15. `EXEC`'s error leaves out a key that wasn't written

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** With `a` and `b` full, `MULTI; APPEND a y; EXPIRE a 600; APPEND b y; EXEC` said only `FULL a`
(`exec_error_omits_an_unwritten_key`). Beside a key that was down, an `INCR` of a text or a `SET NX` of a taken lock also passed
for written.

**Cause.** The error named only keys whose write had failed as a whole. Any other outcome was an element of the reply, which the
error replaced.

**Fix.** `crates/gateway/src/chunk/unwritten.rs`. A write that passes a limit of Huddle's own is always `FULL`. When `EXEC` gives
an error, it also names each key whose writes all came to nothing, even if the gateway refused their arguments. They come under a
word that says that nothing was changed, since clients that parse these errors would take a new word for a key. A key with one such write
beside one that changed it comes under `UNKNOWN`. If there is no other reason, the first hidden error is given in brackets.

**Test.** `the_error_of_a_transaction_names_every_key_that_was_not_written`, in `huddle/tests/cluster/transactions.rs`.

**Cost.** A key may be named under `UNAVAILABLE` or `FULL` for another key's trouble. A lone write beyond a limit now gives
`FULL`, and not an element.

**Review.** A review sent random writes to 600 keys beside a dead cell, and compared each key with the error. No key under
`UNAVAILABLE` or `FULL` had changed. But two kinds were left out, and now are named. One had a failed write beside a `DEL` or
`PERSIST` that found nothing. The other was written in part: after `SETNX lock; EXPIRE lock`, a lock that somebody else held
passed for taken.
