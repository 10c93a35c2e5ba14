# 171. A leader whose round trips take nearly a lease keeps its lead, and answers little

**Fixed.** Found by a tester of the core.

**How it showed.** A leader's packets were delayed by 0.28 s each way. `TTL` and quorum reads had no success for the whole fault of 20 s, and writes none for 8 s. No answer was wrong.

**Cause.** Pongs came just within a lease, so the leader never found itself unheard. But a lease runs from when its ping was sent, so it lapsed between any two pongs, and each lapse ended the reads that waited.

**Fix.** A leader steps down once its lease has lapsed between four pings in a row, and lets the others go first (`crates/replica/src/leases/leader.rs`).
In five trials of the first case the longest stalls were 1.5 to 2.6 s, with a debug build at a load average of 300. Its requests alone took 0.56 s there.

**Test.** `a_leader_whose_lease_keeps_lapsing_steps_down`, in `crates/replica/tests/group/leases.rs`.

**Cost.** A cell needs round trips of under 0.5 s to keep a leader, where 0.6 s did.
