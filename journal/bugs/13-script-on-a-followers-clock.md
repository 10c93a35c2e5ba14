# 13. A script runs on any follower's clock

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** With one follower 0.2 s ahead, a token bucket let 413 calls through where its limit was 55
(`time_in_scripts_goes_back_and_forth`). With more, a lock was taken twice (`follower_clock_cuts_a_lock_short`), and a write said
OK and saved nothing (`follower_clock_drops_a_scripts_write`).

**Cause.** The snapshot was an ordinary read, and carried the time of whichever replica answered. Keys expire by the leader's.

**Fix.** Only a leader answers for a snapshot (`Projection::needs_leader`). Routers ask it at once. A follower sends the reader
on, which covers a router that is wrong about who leads, and gateways of 0.4.

**Test.** `a_script_starts_from_the_leaders_time_of_day`, in `crates/node/tests/cluster/items.rs`. The audit's `skewed_` scenarios
run scripts while servers' clocks differ.

**Cost.** Scripts that only read lose follower reads, and wait out an election. `TIME` still steps when the leader changes or the
item moves, by as much as the two clocks differ, as expiries do. No format changes.

**Review.** A review ran new gateways beside servers of 0.4, and gateways of 0.4 beside new servers, with a follower two minutes
ahead. No script and no `TTL` went by that clock. A follower of 0.4 still answers if a router takes it for the leader. With clocks
up to 0.4 s apart, moves and paused servers, a token bucket kept its limit, and a lock of 1 s ended up to 0.3 s early, as a plain
key does. `skewed_followers` fails on 0.4.
