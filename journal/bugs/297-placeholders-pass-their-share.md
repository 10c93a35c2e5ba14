# 297. Placeholders take more than 2% of the capacity

**Fixed.** The check of the promises found it, as promise N6.

**How it showed.** Placeholders of missing keys took 3.15% of a cell's capacity while servers were killed. The manual was then narrowed, and the code was left.

**Cause.** Each leader kept an allowance in its memory, which began anew at every election. Placeholders that moved in counted for nothing.

**Fix.** A cell stores what they take. Its leader adds those that are staged or unapplied, makes new ones up to 1.5%, and takes them from other cells up to 2%. Only those from a draining cell are always taken, or the drain would wait ten minutes for them.

**Test.** `missing_keys::placeholders_keep_to_their_share_through_elections_and_moves`.

**Cost.** Format 9 stores one more number.
