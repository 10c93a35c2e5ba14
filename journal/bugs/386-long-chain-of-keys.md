# 386. A script that follows a chain of 1,000 undeclared keys gets `UNAVAILABLE`

**Fixed.** A model testing the fix of bug 322 found it.

**How it shows.** Each key's name is the value of the one before. A chain of 300 took 0.7 s, and one of 1,000 ran out of time, on a busy machine.

**Cause.** No guess can name the next key, so each link takes a read and a whole run.

**Fix.** From its seventh run on, a script may *scout*: its runner asks the gateway for each missing key, and goes on. Such a run only yields the keys' names, as a run on guesses does, so the rules for when a run counts are as they were. Four runs may scout at once, so a dead cell can't hold the runners.

**Test.** `a_chain_of_undeclared_keys_does_not_take_a_run_for_each`. With a development build on a crowded machine, a chain of 1,000 failed before, and takes 0.4 s now.

**Cost.** Each link still takes one round trip, which no design can spare. There, a chain of 5,000 didn't fit in the deadline.
