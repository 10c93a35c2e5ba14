# 424. Beside a dead cell, scripts on sound keys fail for other clients' scripts

**Fixed.** A model testing the clients found it. Release 0.6 has it too.

**How it showed.** All clients' scripts declared one counter. Eight also read an undeclared key of a dead cell, and four a sound one. Of the latter's calls, 24 of 25 failed.

**Cause.** Calls that declare the same keys share a queue, and one that waited for the dead cell kept its place there.

**What failed.** We first had a call leave the queue after 200 ms, and the calls of a group each run by themselves. The case passed. But a model testing that paused one leader under 600 clients, and 945 of 4,773 calls failed, where none had before: the calls fought over the counter.
With a wait of 1.2 s, which outlasts an election, 18 of 29 sound calls failed beside the dead cell.

**Fix.** A run says which of its calls lack keys. Once their fetch has taken 200 ms, each of those leaves the queue, *only awaits its first such key*, and then comes back at the front (`crates/script/src/seeking.rs`). The others go on at once.
So nobody fights over the counter, and a short wait is safe in an election. One that has come back may wait 800 ms, and after that runs by itself.

**A model testing that** let scripts for the dead cell keep arriving. Each joined the sound calls of the last stalled group, which so stalled again until their deadline. Calls that have stalled are now grouped only with their like.
Scripts that read a sound key before the dead one also came back for ever, which is why they now do so only once. In that form of the case, four sound calls had failed, and now the slowest took 2.0 s.

**Tests.** The cases `connectors/script_fails_for_anothers_dead_key`, `connectors/sound_scripts_starve_among_arrivals` and `connectors/paused_leader_scatters_queued_scripts`.

**Cost.** Beside a dead cell, a sound call may wait some tenths of a second, and up to 2 s just after its death. A group whose undeclared keys take over 200 ms to read runs again.
