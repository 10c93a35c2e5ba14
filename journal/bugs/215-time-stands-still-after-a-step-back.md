# 215. Expiries are wrong just after a cell's clocks are set back a little

**Open.** An independent tester found it on real processes. [Bug 211's fix](211-entry-dated-before-an-expiry.md) caused it.

**How it shows.** All clocks were set back by 0.9 s. For 0.6 s, a key that was set with a `PXAT` 300 ms ahead was absent at once, in 60 of 197 tries. One that was set with `PX 100` had a `PTTL` of up to 979.

**Cause.** An entry is dated no earlier than the leader's last, so the cell's time stands still until its clocks catch up.

**What we would try.** Let writes wait until the clocks have passed the last entry's time, as a move does. There is no test in the repository yet.
