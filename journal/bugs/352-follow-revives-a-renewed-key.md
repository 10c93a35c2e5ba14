# 352. After a lost reply, `--follow` undoes a client's write to a renewed key

**Fixed.** A model testing the second round of fixes to the data tools found it. 0.6 has it too.

**How it shows.** A session with 3 s left was renewed for an hour. The import's write was applied, and its reply was lost for 4 s. A client deleted the key meanwhile. The import wrote it again, and exited with 0.

**Cause.** Bug 349's fix skips its test of versions if the key's earlier expiry may have passed (`Copier::may_have_expired`).

**Fix.** A write in doubt is never sent again once its key's version has changed, other than by moves. If the key is absent and the write's own expiry is near, the import waits for that expiry, and is then done with the key. Otherwise it stops, and names the key.
The tester's outline would have sent the write again in that case, which revives a deleted key for its last two seconds.

**Cost.** The import also stops if its write was lost and the old value expired meanwhile. That leaves the same absent key as the write and a client's delete do.
Without a lost reply, an absent key whose expiry has passed still counts as expired, since a delete leaves no trace. Redis's later change of it is then written once.

**Test.** `tools/follow_revives_a_renewed_key` in `checks/finds`.
`test_a_write_that_expires_while_its_reply_is_lost_stops_nothing`, in `.ci/stock/test_doubtful_copies.py`, has the case in which it goes on.
