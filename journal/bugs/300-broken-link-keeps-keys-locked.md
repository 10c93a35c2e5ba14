# 300. One broken link keeps a dead gateway's keys locked

**Open.** A model testing transactions found it.

**How it shows.** Packets were dropped only between two cells' leaders, and a gateway was killed in mid-commit. Most of its keys were still `UNAVAILABLE` after 150 s, while the status said healthy.

**Cause,** as the finder read it in the code. A follower passes the question for a verdict on, but the answer always goes back over the broken link. Moves and fences take a detour there, and shares don't.

**What to try.** Call `add_detour` for a repeated question, and when verdicts are passed on. No fix has been tried.

**Test.** `transactions/broken_link_keeps_keys_locked` in `checks/finds`, which is expected to fail.
