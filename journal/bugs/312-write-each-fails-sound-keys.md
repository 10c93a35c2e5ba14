# 312. `write_each` fails sound keys beside one that moved to a dead cell

**Fixed.** A model following other testers' leads found it.

**How it shows.** Of 101 keys with one home, one had moved to a dead cell. A new client's `write_each` applied none.

**Cause.** Keys are grouped by their likely cell, and a group isn't split when a cell can't be reached.

**Fix.** A group's commit keeps to one cell. As soon as a redirect shows that its keys are in several, it ends unsent and names those of half the cells. Both sides are then sent apart.

Splitting only after the failure, as the finder suggested, was not built. The sound keys would have waited out a deadline. And if the other cell had died as it decided, they would have been locked in doubt.

**Test.** `library::write_each_fails_only_the_key_that_has_moved_to_a_dead_cell` in `huddle/tests/cluster`, and `leads/write_each_fails_sound_keys` in `checks/finds`.

**Cost.** A client without hints asks the home once more for each halving.
