# 673. A counter that slows every write stays, if it answers within 0.1 s

**Open.** A model testing the fixes found it in `0734576e`. It is what the fix of [627](627-leaders-choose-a-bad-counter.md) leaves.

**How it shows.** The counter is a spare that runs for 3 ms in every 85, as under a CPU quota. In two runs, writes went from 6 and 11 ms to 85 and 87 ms, to the end of the 20 s, and the status said nothing.
If it is stopped for 250 ms at a time, it is replaced, and writes take 11 ms.

**Cause, as read in the code.** A leader counts a wait as slow only from `SLOW_WAIT` in `cell/src/stamps/counters.rs`, which is a fixed 100 ms, however fast its own commits are.

**The fix left to try.** No fix has been tried, for lack of time. Compare the waits with how soon the other candidates answer, so that neither distance nor an overload counts against a counter.

**Test.** `finds/daily/slow_counter_stays.py` is expected to fail. It compares milliseconds, which needs an idle machine, so it runs only before a release.
