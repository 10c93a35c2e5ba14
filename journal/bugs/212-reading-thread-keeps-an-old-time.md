# 212. After a freeze, a reading thread returns a key that has expired

**Fixed.** The simulation found it at `46fed098`, in seeds 64008104 of `--workload commands` and 64008401 of `--workload scripts`, both with `--bundles --reading-threads --siblings --freezes`.

**How it showed.** A server that had just been thawed answered for a hash 400 ms after its expiry. Another gave a `PTTL` that was 160 ms too long.

**Cause.** When a server's own time of day is set, its node serves nobody until a peer has told it the time. But reading threads never looked at the time of day. Until the node's next turn they went on from the old agreement, on a monotonic clock that had stood still.

**Fix.** A reading thread reads the server's own time of day for each request, and leaves the request to the node if that has been set since the state was published.
The test is `a_reading_thread_leaves_reads_to_the_node_once_the_time_of_day_has_been_set`.

## The rest

If the time of day stood still too, the server learned that only from its next question to its peers, within 2 s. Now every message between a cell's replicas carries the sender's time, and one that is ahead puts the receiver's in doubt.
A witness gives its time too, and doesn't bear out an answer that had expired by then. The test is `a_leader_that_was_frozen_with_its_time_of_day_returns_no_expired_key`.
It passed with either check taken out, since its router asked a follower first. `nor_does_it_if_it_is_asked_first_and_hears_no_peer_or_no_clock` fails without each.

That left writes. A leader that was frozen for less than an election dated those that it took before it heard a peer. Their lives were short by the freeze, and they could renew a key that had expired.
Now a write that may set an expiry, or rely on one, waits for a read check before it is dated (`cell/src/writing/dating.rs`). A witness also refutes a `TTL` or a script's time from before the query began.
The tests are `nor_does_it_cut_a_new_life_short` and `nor_does_it_renew_one`.

| cheaper option | why not |
|---|---|
| The router says what time it expects | It may be frozen with the leader, and a new router has only the thawed leader's word. |
| Mend the expiry once the entry's acknowledgement shows the time | The leader may die in between, and the recorded outcome then confirms the short life. |

**Cost.** One round trip inside the cell for such a write, shared by all that wait. A write of keys without an expiry pays none, unless its cell has expiring keys and the record isn't in memory.
