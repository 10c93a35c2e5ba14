# 649. A cache whose disks are short of space answers `FULL`, and evicts nothing

**Open.** A model testing the storage found it. It needs no fault, and 0.7 has it too.

**How it shows.** The policy is `allkeys-lru`, the values have one byte, and each disk has five times the capacity. The cell stops at 30% of its capacity, and evicts no key in 40 s. Writes go on 3 to 6 s after keys are deleted by hand.
With larger disks it evicts, and no write fails.

**Cause, as read in the code.** `Writing::room_bytes` gives 0 while `may_grow` is false, so `ask_for_room` in `state/src/lacks.rs` finds no level to evict to. `excess_bytes` goes only by the capacity.

**The fix left to try.** No fix has been tried, for lack of time. While a policy is set and the disks are short, or nearly so, have the leader evict.

**Test.** `finds/caches/cache_on_a_short_disk_never_evicts.py` is expected to fail. It takes over a minute, so it runs only before a release.
