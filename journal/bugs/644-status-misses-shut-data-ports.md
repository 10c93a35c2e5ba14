# 644. The status calls a cell healthy though its gateway fails every key of it

**Open.** A model testing the operator's tools found it. 0.7 has it too.

**How it shows.** A firewall drops one cell's data ports. After 20 s in which the gateway has failed all its keys, `huddle status` through that gateway says "3 of 3 cells healthy", and exits with 0.
It is what [bug 72](72-a-cell-that-no-gateway-can-reach.md) left.

**Cause, as read in the code.** `admin/src/status.rs` asks only peer ports, and `Status::new` ignores the router's own view of the servers.

**The fix left to try.** No fix has been tried, for lack of time. Show the data ports that this gateway can't reach, and count them in the verdict.

**Test.** `finds/daily/status_is_sound_while_a_cell_is_out_of_reach.py` is expected to fail in CI.
