# 372. An idle gateway is "overloaded" by one script with 38 MB of items

**Fixed.** A model testing the clients found it.

**How it showed.** On four threads or more, a script, `BITOP` or `SINTERSTORE` on 45 MB always got `UNAVAILABLE`, though its items may take 64 MiB.

**Cause.** A router took any query with a limit of its own for one that can be cut, and gave it only half of its room.

**Fix.** A query whose limit is as large as a commit gets all the room (`can_be_cut` in `crates/router/src/operation/query/mod.rs`).

**Test.** `a_scripts_items_may_take_64_mib_on_any_number_of_threads`, and the case `connectors/idle_gateway_is_overloaded_by_one_script`.
