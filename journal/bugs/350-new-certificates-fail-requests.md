# 350. Replacing certificates fails a few `PUBLISH`es, and closes subscribers

**Open.** A model testing [bug 250's fix](250-old-certificate-stays-in.md) found it. That fix caused it, and is kept because the old bug was worse.

**How it shows.** At the third step, one or two `PUBLISH`es got `UNKNOWN`, and an idle subscriber was closed. Reads and writes had no error.

**Cause.** The second step renews no connection. So the third ends those of all members, and the link to the hub among them.

**What to try.** Let a gateway move its subscriptions to a new link without a gap, and do that at the second step. No fix has been tried.

**Test.** `rights/new_certificates_fail_requests` in `checks/finds`. It may miss the bug, so CI lets it pass or fail.
