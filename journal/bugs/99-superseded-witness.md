# 99. A superseded process witnesses a quorum read, which gives an old value

**Closed in 0.6** (see the end). **Fixed in part in 0.5.** Found by the fault simulation.

**How it showed.** Seed 413987 of the simulation with `--wide --reading-threads`, at `284f8fd`. A stand-in took the seat of a server that was cut off. It and the third server then elected a leader and saved a write.
A router with `--reads quorum` asked the deposed leader, took the first machine as its witness, and got the old value.

**Cause.** `Replica::quorum_stamp` is made of the seats' generation and the term. The first machine hasn't heard that it was superseded, so it gives the deposed leader's stamp.

**Fix.** A leader answers a quorum read only after a read check, as it does any other (`cell/src/reading`). A check counts only over the link to the seat's latest process.
The witness is still asked, since servers of earlier releases make no check.

**Test.** `frozen_clocks::a_superseded_process_is_no_witness_for_a_deposed_leader`, in `crates/node/tests/cluster`.

**Cost.** One more round trip inside the cell for each quorum read, which a server answers on its one thread.

**What failed.** Putting the seats' lives into the stamp was only thought through. A claim that reaches one peer, from a server that then dies, would leave the two survivors with different stamps.

**Review.** By reading only, and it found no way round the fix. Reading threads hand a quorum read to the cell, and a listing already had its check. A leader that is deposed while it waits answers only as a checked follower would, or refuses.
A leader of 0.4 or 0.3 still makes no check, so during an upgrade a witness of 0.5 gives no stamp while it suspects a stand-in (`stand_ins::…witnesses_no_quorum_read`).
That left the first 2.4 s in which it hears no peer, and the instant in which it wakes from a pause. So beside an old program it now gives its stamp only once a peer has echoed a number over its token
(`replica/witness_checks.rs`; `stand_ins::…was_just_superseded…`, `leases::beside_an_old_leader_…`). That costs such a read one round trip. Refusing every stamp would have stopped quorum reads while the leader is the last to be upgraded.
Still open: the leader and the witness both run an old program, so [no code of ours takes part](../rejoining.md#what-no-running-server-can-know). `stand_ins::nor_does_one_that_runs_an_old_program` is expected to fail.
The new test doesn't cover the reading threads' part of the fix.
Two tests in `leases.rs` now wait for the leader's answer, which no longer comes at once. Their assertions are unchanged, and they are as strict about stamps.

**Closed.** What was left needed a leader and a witness with earlier programs. Quorum reads are gone too. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
