# 386. A script that follows a chain of 1,000 undeclared keys gets `UNAVAILABLE`

**Open.** A model testing the fix of bug 322 found it.

**How it shows.** Each key's name is the value of the one before. A chain of 300 took 0.7 s, and one of 1,000 ran out of time, on a busy machine.

**Cause.** No guess can name the next key, so each link takes a read and a whole run.

**What to try.** A runner could ask for each key as it goes, if only a few runners may wait so. No fix has been tried.

**Test.** `a_chain_of_undeclared_keys_does_not_take_a_run_for_each` is expected to fail.
