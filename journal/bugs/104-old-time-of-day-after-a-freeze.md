# 104. The first write after a freeze gets the time of day from before it

**Fixed.** Found by the fault simulation.

**How it showed.** In a seed of `--freezes --mirrors --workload scripts`, a leader woke with the right time of day, and its first write found a key that had expired 0.8 s before.
A time to live that such a write set would have been short by the length of the freeze.

**Cause.** A cell learned the offset between its machine's two clocks only when it advanced, which is after it has taken requests.

**Fix.** A server reads the offset before each request that its node takes, and the node passes it on at once.

**Test.** `the_first_write_after_a_freeze_gets_the_new_time_of_day` in `node`.

**Cost.** Three more readings of a clock for each such request.

**Review.** A review read the other paths. A write that waits at its leader gets its time in an advance, which reads the offset first. Reading threads keep the old offset until then, but answer only routers that trust clocks.
