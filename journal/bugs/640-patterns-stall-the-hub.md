# 640. Patterns let a few publishers cause elections, and fail other keys' writes

**Open.** A model testing the system's limits found it. It needs no fault, and 0.7 has it too.

**How it shows.** One client holds 1,000 patterns like `*:tenant7:*`, which nothing matches. Others repeat a `MULTI` of 500 `PUBLISH`es. Forty of them cost 2 to 10 leads in 15 s.
With four of them and channels of 990 bytes, 5 of another gateway's 7 `MSET`s got `UNAVAILABLE`. With one pattern there was no election.

**Cause, as read in the code.** `Hub::matches` in `node/src/pubsub/hub.rs` runs every pattern over every message on the node's one thread, which also runs a cell's replica and the coordinator.
`PATTERNS_MAX` assumes 0.1 ms a message, but a pattern that begins with `*` reads the whole name. A turn takes up to 64 frames of 512 messages, and the gateway's window counts only their bodies.
The next leader gets the same load. `Hub::announce` likewise matches up to 4,096 keyspace events in one call.

**The fix left to try.** No fix has been tried, for lack of time. Give the hub a budget of work for each turn, or its own thread. Count names and messages in the window.

**Test.** `finds/connectors/patterns_stall_the_hubs_cell.py` is expected to fail. It takes every core that it can get, so it runs only before a release.
