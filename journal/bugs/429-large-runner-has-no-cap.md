# 429. A large runner has no cap on its memory outside Lua

**Fixed.** A model reading the code found it. Release 0.6 has it too.

**How it showed.** The system's limits for the process said "unlimited". No script is known that exhausts a machine that way.

**Cause.** Only small runners were given a limit. Lua's own 64 MiB doesn't count what commands allocate.

**Fix.** Each of the two large runners may allocate 2 GiB. A script that needs more ends its runner, and changes nothing. Intersecting four sets of a million members took 0.4 GB.

**Test.** The case `edges/large_runner_has_no_cap`.

**Cost.** None.
