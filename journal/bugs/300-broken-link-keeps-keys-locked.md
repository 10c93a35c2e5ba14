# 300. One broken link keeps a dead gateway's keys locked

**Fixed.** A model testing transactions found it.

**How it showed.** Packets were dropped only between two cells' leaders, and a gateway was killed in mid-commit. Most of its keys were still `UNAVAILABLE` after 150 s, while the status said healthy.

**Cause.** A follower passed the question for a verdict on, but the answer always went back over the broken link. Moves and fences take a detour there, and shares didn't.

**Fix.** Whatever may have been lost before now also goes by way of the sender's followers (`send_again` in `crates/cell/src/committing/verdicts.rs`). That is the third question and any later one, a verdict that is known already, and a repeated confirmation. A detour for the question alone would leave it to chance, since a cell answers the server that it heard last, and that may be the other leader.

**Test.** `a_broken_link_between_two_leaders_keeps_no_key_of_a_silent_router_locked` breaks the link in each direction, with the commit decided and not. The case is `transactions/broken_link_keeps_keys_locked`.

**Cost.** Those messages travel three ways. A commit that its router settles sends none of them.
