# 312. `write_each` fails sound keys beside one that moved to a dead cell

**Fixed.** A model following other testers' leads found it.

**How it shows.** Of 101 keys with one home, one had moved to a dead cell. A new client's `write_each` applied none.

**Cause.** Keys are grouped by their likely cell, and a group isn't split when a cell can't be reached.

**Fix.** A group's commit keeps to one cell. As soon as a redirect shows that its keys are in several, it ends unsent and names those of half the cells. Both sides are then sent apart.

Splitting only after the failure, as the finder suggested, was not built. The sound keys would have waited out a deadline. And if the other cell had died as it decided, they would have been locked in doubt.

**Test.** `library::write_each_fails_only_the_key_that_has_moved_to_a_dead_cell` in `huddle/tests/cluster`, and `leads/write_each_fails_sound_keys` in `checks/finds`.
The first used to pass without the fix, since the sound keys were saved after one deadline. Its client now has a deadline that outlasts the test.

**Cost.** A client without hints asks the home once more for each halving. A model testing the fix timed `restore --replace` over moved keys, on a very busy machine with syncs of 200 ms, once each.
With `--hint-bytes 0`, 12,000 keys on three cells took 93 s, against 35 s at `30f53588`, and 600 keys on six cells took 27 s against 17 s. With hints it took 15 s against 13 s. This fix is the likely cause.
