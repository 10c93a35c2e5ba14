# 671. A hot item that two groups share is moved back and forth

**Open.** A model testing the core found it in `32f7c159`. It needs no fault.

**How it shows.** Two hot groups of six keys lie in two cells, and each is read with one shared key that is no longer written. Their readers come in alternating bursts of 0.3 s.
The key moved 24 times in 12 s, in two of two runs, though an item is to move only once its rent has paid for that. It stays if both groups are read all the time, or while it is being written all the time.

**Cause, as read in the code.** `review_tallies` in `cell/src/hot/heat.rs` takes the pull afresh every 100 ms, and `advance_heat` orders a move for a lead of a quarter of that one interval's reads.
The move is unpriced, so neither rent nor a rest after a move applies.

**The fix left to try.** No fix has been tried, for lack of time. Let the votes fade over many seconds, and have an item that has just been pulled rest, for a time that doubles.

**Test.** `finds/reads/hot_item_ping_pongs.py` is expected to fail. Its crowd must fill servers to make the keys hot, so it runs only before a release.
