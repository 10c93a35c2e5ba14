# 536. A rolling restart scatters all bundles, and leaves the leaders in two zones

**Partly fixed.** A model found it while it tried the manual's steps as a platform team would.

**How it showed.** After 24 servers had restarted a zone at a time, the mean fan-out had risen from 1.0 to 7.6, and no cell was led from the last zone.

**Cause.** Bundles were only in memory, and a leader stayed until it failed or stopped.

**Fix.** A peer keeps a server's bundles while it restarts, and the lead returns to the first seat. [The entry](../invisible-restarts.md) has the designs and figures.

**What is left.** With a zone at a time, the p99 still rises three or four times. The fan-out rose by 0.2 to 0.4, but by 0.8 on a crowded machine.

**Test.** `daily/roll_is_invisible` in `checks/finds`, and `daily.rs` in the simulation. `bundles/tests.rs` in `copies` has the lapse of a lease.
