# 256. One fast clock and a late answer end locks early

**Fixed.** A model that recorded clients under faults found it.

**How it showed.** The leader's clock was an hour ahead, and a follower paused for 1.9 s. Keys went up to 1.85 s early, and held locks were taken again.

**Cause.** A reading is as wide as its round trip, and the end nearest to the server's own clock was taken. So a late answer counted as a clock that was ahead by the whole delay, and became the median.

**Fix.** The median is taken of the spans' early ends and of their late ends, and is itself a span. A late answer is also narrowed by the reading before it, and one that is over 200 ms wide confirms no clock.

**Test.** `a_late_answer_doesnt_side_with_a_fast_clock`, in `crates/node/tests/cluster/wrong_clocks.rs`.

**Cost.** A server whose own clock is wrong is in doubt by its round trip, if that is over 20 ms.
