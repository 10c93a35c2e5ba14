# 177. A rebuild from an overridden cell's old map forgets a sound cell

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A server was down during `add-cell`, and later got the override. The coordinator was rebuilt before the other cells were back. Of the added cell's 78 keys, 52 were absent and 26 old.

**Cause.** A rebuild trusts any cell with a leader to have every map that was spread, which an overridden one needn't. Servers refused a map without a cell only after a loss that both maps had.

**Fix.** Servers of 0.5 refuse any map that lacks an active cell, and the rebuild begins again from theirs. It keeps the overrides that it had acted on, with a new recovery. A rebuild chooses such servers last as its hosts.

**Test.** `nor_does_a_rebuild_from_an_overridden_cell` and `nor_does_one_whose_map_has_a_single_cell` in `crates/node/tests/cluster/forked_maps.rs`, and a unit test in `crates/client/src/rebuilding.rs`.

**Cost.** None otherwise.

**What failed.** Without the kept overrides, each side refused the other's map, and the rebuild began again ten times a second. Without the choice of hosts, the forgotten cell's three servers became the hosts, and gave up the last true maps.
