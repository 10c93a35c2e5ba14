# 349. After a lost reply, `--follow` undoes a client's delete

**Fixed.** A model that was fixing bug 264 found it.

**How it showed.** A new key was written, and the reply lost. A client deleted it, and the import wrote it again.

**Cause.** The key looked just as before the write, and only the plain import compared versions (bug 155).

**Fix.** A key in doubt whose version has changed, other than by moves or an expiry, counts as somebody else's.

**Test.** `test_a_write_whose_reply_is_lost_undoes_no_delete`, in `.ci/stock/test_doubtful_copies.py`.

**Cost.** It also stops where a restore does: if such a key's move is forgotten, or it is absent and out of reach
for a minute.
