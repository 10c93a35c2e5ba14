# 57. One follower in a quick crash loop stops all writes

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** `crash_looping_follower` and `follower_that_crashes_whenever_it_is_ready`: no write succeeded while the loop lasted.

**Cause.** A leader honours the lease of a fenced incarnation. It kept all those in one record, with the lowest index and the
latest end. Each life got a lease before the last one's had ended, so the limit on applying never moved.

**Fix.** Each fenced lease has its own record, and ends by itself (`replica/src/leases/leader.rs`).

**Test.** `reboots::a_follower_in_a_crash_loop_does_not_stop_writes`, in `crates/replica/tests/group`.

**Cost.** None. During such a loop a write may still wait for one lease, 0.6 s.

**Review.** A review reran both cases with the new rules for rejoining, and read how the list of fenced leases is bounded. It found nothing.

**A set-up that failed.** The second case tests nothing unless a server starts within 0.15 s, which a busy machine can spoil. CI excused that complaint at first. The case now runs with its data in memory, beside only a few others, and a slow start fails it.
