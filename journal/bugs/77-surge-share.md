# 77. A simulated surge is answered at 62 to 80% of capacity

**Fixed in part.**

**How it showed.** About one surge in 700 misses the check's 80%, or recovers late. During the work on 0.5, seeds 200 and 1000 of `cargo test` came to do so.

**Cause.** There are two at least. In those seeds a router gave up all its copies for a review, in the middle of the surge, and its queries then took 7.3 requests, not 4.
Moves were paused, so the review could lead to nothing. In [earlier seeds](../bugs.md#open), nothing shares full servers among routers by what their queries cost.

**Fix.** No review begins while moves are paused (`placement/src/copies.rs`). Those two seeds went from 0.77 to 1.32 and 1.07. The other cause is open:
of 1,500 new surges, the same two fail with and without the fix. Any change to the messages shifts every seed, so it can come to fail one in `cargo test`.

**Test.** `no_copy_is_given_up_for_a_review_while_moves_are_paused`, in `crates/placement/tests/scenarios`. For what is open, [the list of cases](../../checks/faults/bugs.txt) has a seed that is expected to fail.

**Cost.** None.

**What failed.** Two changes to a router's limit, each tried on about 540 surges: judging a query by its slowest request and not its mean round trip; and that with
counting a query once for each round trip that queries usually take. The worst share was 0.72 before, and 0.69 and 0.74 with them. Neither was kept.

**Review.** By reading only. The change can give no wrong answer: it only decides whether a valid copy is kept. Reviews go on within 0.1 s of a router's hearing of `RESUME`.
But the simulation's surges always pause moves. With moves on, which is the default, a review can still take a router's copies in the middle of a surge, and no surge tests that.
Reviews also go on when moves can't begin for another reason, such as a spent budget.
