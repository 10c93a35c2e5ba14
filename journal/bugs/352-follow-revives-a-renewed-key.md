# 352. After a lost reply, `--follow` undoes a client's write to a renewed key

**Open.** A model testing the second round of fixes to the data tools found it. 0.6 has it too.

**How it shows.** A session with 3 s left was renewed for an hour. The import's write was applied, and its reply was lost for 4 s. A client deleted the key meanwhile. The import wrote it again, and exited with 0.

**Cause.** Bug 349's fix skips its test of versions if the key's earlier expiry may have passed (`Copier::may_have_expired`).

**What to try.** Excuse a changed version only if the key is absent and the change's own expiry has passed. The run then also stops if its write was lost and the old value expired. No fix has been tried.

**Test.** `tools/follow_revives_a_renewed_key` in `checks/finds`, which is expected to fail.
