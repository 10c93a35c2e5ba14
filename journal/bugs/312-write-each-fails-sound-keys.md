# 312. `write_each` fails sound keys beside one that moved to a dead cell

**Open.** A model following other testers' leads found it.

**How it shows.** Of 101 keys with one home, one had moved to a dead cell. A new client's `write_each` applied none.

**Cause,** as the finder read it in the code. Keys are grouped by their likely cell, and a group isn't split when a cell can't be reached.

**What to try.** Group again by the owners that the failure has shown. No fix has been tried.

**Test.** `leads/write_each_fails_sound_keys` in `checks/finds`, which is expected to fail.
