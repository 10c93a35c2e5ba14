# 435. Finishing an earlier recovery counts as done, while a later one's locks stay

**Fixed.** The simulation found it at `ca22cc2f`, in seed 111 of `--wide --recoveries --freezes`.

**How it showed.** A second recovery died after it had locked the servers. One of them had missed the first, so the next run offered to finish the first. It did so, and ended as applied. All others stayed locked.

**Cause.** A run that finishes a charter looked only at the servers that wait for that charter.

**Fix.** If a server of that generation or a later one is locked, the run now fails, and says to run it again.

**Test.** `finishing_an_old_plan_is_no_success_while_a_later_run_holds_locks`, in `crates/node/tests/cluster/torn_entries.rs`. It has no server that missed the first recovery. The seed plays another run by now.

**Cost.** None.
