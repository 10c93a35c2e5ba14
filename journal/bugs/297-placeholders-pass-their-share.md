# 297. Placeholders take more than 2% of the capacity

**Fixed.** The check of the promises found it, as promise N6.

**How it showed.** Placeholders of missing keys took 3.15% of a cell's capacity while servers were killed. The manual was then narrowed, and the code was left.

**Cause.** Each leader kept an allowance in its memory, which began anew at every election. Placeholders that moved in counted for nothing.

**Fix.** A cell stores what they take. Its leader adds those that are staged or unapplied, and makes or takes no more than its share. [Bug 375](375-placeholders-pointers-pass-their-share.md) has what that left out.

**Test.** `missing_keys::placeholders_keep_to_their_share_through_elections_and_moves`.

**Cost.** Format 9 stores one more number.
