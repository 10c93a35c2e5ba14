# 424. Beside a dead cell, scripts on sound keys fail for other clients' scripts

**Fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** All clients' scripts declared one counter. Eight also read an undeclared key of a dead cell, and four a sound one. Of the latter's calls, 24 of 25 failed.

**Cause.** Calls that declare the same keys share a queue, and one that waited for the dead cell kept its place there.

**Fix.** A call leaves the queue once it has waited 200 ms for an undeclared key. The calls of a group that does so, or that can't reach a key, each run by themselves.

**Test.** The case `connectors/script_fails_for_anothers_dead_key`.

**Cost.** Calls that have left the queue share no commit.
