# 544. Two rolls with `--exec` both run the command for one server

**Fixed.** A review found it by reading.

**Cause.** Two rolls choose the same first wave, and the coordinator took the second's order for a repeat of the first's. Both were admitted, and the later command could hit the server as it came back.

**Fix.** A wave carries a random number of its roll, so the other one is told that a roll is under way.

**What is left.** The coordinator keeps a wave only in its leader's memory. If that changes while the server has yet to stop, the other roll may be admitted too. That costs a restart, and no data.

**Test.** `only_one_of_two_rolls_is_told_to_restart_a_server` in `coordinator`.
