# 377. Round trips that rise above 170 ms pass for a queue

**Fixed.** The [work on overload](../overload.md#wrong-guesses) found it, and listed it as a limit.

**How it showed.** In virtual time, a router was offered 100 queries of 100 keys a second. After its idle servers had become distant, it refused 2,700 of 3,000, and never recovered.

**Cause.** The unloaded latency could rise only to 100 ms, or twice the lowest ever seen. So the limit took the rest for a jam, and stayed at two queries.

**Fix.** If the limit has been at its lowest for 10 s, the fastest query of that time gives the unloaded latency (`crates/router/src/overload/limit.rs`).
The 10 s begin again whenever a server refuses a read for overload, or is late with one while it reports a load of 60% or more.

**Test.** `overload::a_lasting_delay_is_taken_for_distance_unless_servers_are_busy` in `crates/router/tests/scenarios`. It wasn't tried on real processes.

`a_crowded_router_gives_up_no_copy_for_a_review` had relied on this bug to keep its router crowded for a minute. It now gives the router little memory too.

**Cost.** A busy router still refuses reads until it has learnt the distance. Servers can't measure a queue in the network. If others keep one full for 10 s, a router now takes it for distance, and may lengthen it by half.

**Since then,** servers [report their waits](../measured-waits.md), and those take the place of their load and refusals here. The 10 s only have to let a network's queue drain, and are now 2 s.
The test allows 10 s to learn the distance, where it allowed 40.
