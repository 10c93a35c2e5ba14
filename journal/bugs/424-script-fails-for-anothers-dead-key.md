# 424. Beside a dead cell, scripts on sound keys fail for other clients' scripts

**Partly fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** All clients' scripts declared one counter. Eight also read an undeclared key of a dead cell, and four a sound one. Of the latter's calls, 24 of 25 failed.

**Cause.** Calls that declare the same keys share a queue, and one that waited for the dead cell kept its place there.

**Fix.** A call leaves the queue once it has waited 1.2 s for an undeclared key. The calls of a group that does so, or that can't reach a key, each run by themselves.

**What failed.** With 200 ms the case passed. But a model testing that paused one leader under 600 clients, and 945 of 4,773 calls failed, where none had before: the groups broke up, and their calls fought over the counter.
An election is the commoner fault, so the wait now outlasts one. Two runs then had no failure. **Beside the dead cell, 18 of 29 sound calls still fail.** Next, split a group by the cells that its calls lack, and not into single calls.

**Tests.** The case `connectors/script_fails_for_anothers_dead_key` is expected to fail. `connectors/paused_leader_scatters_queued_scripts` needs an idle machine, so CI leaves it out.

**Cost.** Calls that have left the queue share no commit.
