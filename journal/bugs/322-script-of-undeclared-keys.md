# 322. A script that adds up 1,000 or more undeclared keys always gets `UNAVAILABLE`

**Open.** A model testing the clients found it.

**How it showed.** A loop that added the `GET` of each of 2,000 undeclared keys ran out of time on an idle cluster. With `or 0` after the call it took 0.04 s.

**Cause.** A run takes a key that it lacks for absent. A script that relies on the key then fails, so each run finds only one more key, and the work grows with the square of their number.

**Options.** A runner could ask for each key as it goes. That needs a dialogue with the gateway inside a run, must keep a dead cell from holding every runner, and still costs a round trip for each key. It wasn't built. Declaring the keys avoids the bug.

**Test.** The case `connectors/script_of_undeclared_keys_never_ends` is expected to fail.
