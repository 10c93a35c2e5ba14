# 670. Reads of hot keys stall while other servers can't reach their owner

**Open.** A model testing the core found it in `32f7c159`. It came with looks.

**How it shows.** Of 30 servers, the owner's three are cut off from the others, but not from the gateway. Reads of its hot keys take 1 to 3 s, and some get `UNAVAILABLE`, in six of six runs. None of 1,797 reads of its other keys took over 0.6 s.
If two of the owner's servers are killed instead, reads should soon fail at once. From 3.5 s later, 36 of 39 still took over 0.6 s, against 4 of 1,939 of other keys.

**Cause, as read in the code.** A look that is given up after 300 ms comes back as `AskLeader` from a server of another cell, which `take_answers` ignores. Only a redirect makes a key not hot.
So `draw_seat` in `router/src/operation/query/hot.rs` draws again, up to ten times, which is the whole deadline. It never asks whether the owner is known to be down. That lasts until the sign has cooled, up to 10.5 s.

**The fix left to try.** No fix has been tried, for lack of time. Ask the owner after one look that was given up, and draw no server for an owner with an outage.

**Test.** `finds/reads/hot_reads_never_turn_to_their_owner.py` is expected to fail. It needs 30 servers and a crowd of readers, so it runs only before a release. `--dead` shows the second form.
