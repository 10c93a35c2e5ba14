# 411. One `PUBLISH` arrives twice if the hub is elected again while it is delayed

**Fixed.** A model testing the clients found it. No release had it.

**How it showed.** A gateway was cut off from the hub for under 3 s, in which that server lost the lead and won it again. A subscriber got one message twice.

**Cause.** The server had told the gateway that it didn't lead, which voids all unanswered requests, so the gateway sent its message again. But the server also served the first copy, which came over the old connection in its new term.

**Fix.** A connection that has been told so is never served again.

**Test.** `a_hub_that_was_deposed_unawares_neither_delivers_nor_answers`. The finder's case takes minutes, so CI doesn't run it. It showed the bug in its first try before the fix, and in none of 30 after.

**Cost.** None.
