# 654. A slow script fails when it writes, if its last calls only read

**Open.** A model testing the Rust library and scripts found it. It needs no fault, and is new in 0.8.

**How it shows.** A script of 0.75 s reads one undeclared key, and may write it. After ten calls that only read, the call that writes gets `UNAVAILABLE` from an idle cluster: 10 of 10 did. The next call succeeds.
Without the reading calls none of 5 failed, and each took 1.5 s.

**Cause, as read in the code.** `Attempt::turn_to_leaders` in `script/src/attempt/querying.rs` forgets the keys that the runs have found, so the call makes four runs in place of two.
`patience_with` in `slow_runs.rs` counts on a lone script having time for two runs, and the run as a query uses one of them up.

**The fix left to try.** No fix has been tried, for lack of time. Keep the touched keys, and lock them if the run was slow.

**Test.** `finds/edges/slow_script_fails_after_it_has_only_read.py` is expected to fail. It needs a steady core to time its script, so it runs only before a release. In one of two runs on a crowded machine only 2 of its 5 calls failed, which it counts as a pass.
