# 467. `INFO` shows no keys while a cell's former leader is silent

**Fixed.** A model testing the fix of [bug 463](463-broken-link-stops-backups.md) found it. 0.6 has it too.

**How it showed.** A leader was paused, and its cell elected another. `INFO keyspace` stayed empty for over 20 s, with `huddle_keyspace_known:0`, though `DBSIZE` and writes were served.

**Cause.** The gateway first asks the server that last led, and waits a second for it. `INFO` gives up after 0.4 s, so the gateway never tried another.

**Fix.** Before it asks a server for counts or an overview, it notes another as the next to try. An answer puts the leader back.

**Test.** The case `record/info_shows_no_keys_after_a_leader_falls_silent`, which fails without the fix.

**Cost.** Of several such questions at once, some first go to a follower. Beside a paused follower, a model testing the fix saw 2 of 671 `INFO`s lack the cluster's figures, where none had before.
