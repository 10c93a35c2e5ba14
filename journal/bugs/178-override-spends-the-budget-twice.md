# 178. After an override of the coordinator, the move budget is spent twice

**Fixed.**

**How it showed.** Found by a tester of the operator's tools: 120 items moved in 7 s, at a budget of 60.

**Cause.** The trusted disk had the latest map, and lacked the last grants. Only a rebuild assumed the worst of those.

**Fix.** The first entry after an override counts the whole budget as spent. A cell that is told of fewer grants than it has had reports its own count, and the coordinator takes that.

**Test.** `an_overridden_coordinator_grants_no_budget_twice` in `crates/node/tests/cluster/forked_maps.rs`.

**Cost.** No item moves for a minute after an override on a host of the coordinator.
