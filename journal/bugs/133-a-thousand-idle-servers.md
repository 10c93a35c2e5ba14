# 133. A thousand idle servers use over ten times the CPU that they did in 0.4

**Open.** It came with 0.5's fixes.

**How it showed.** The audit's `thousand`, at `fdbb06d` with seed 40927, never had all servers ready after its first restart. Other work left it about 8 cores of 32.
On a quiet machine, 10 to 15 s after `huddle up --servers 1000 --threads 1`, `118b5c0` used 18, 21 and 27 cores with no client. 0.4 used 1.7 to 1.9. Later moments weren't measured.

**Cause.** Not measured. The suspect is the roll call of [bug 29](29-written-off-while-cut-off.md): each leader needs half of all cells for its pass, so the calls and their connections grow with the square of the cells.

**Fix.** None yet. [Bug 75](75-starved-gateways.md)'s cut the cost for 300 servers from 3.4 cores to 2.0.

**Test.** `an_idle_cell_sends_hardly_more_…`, in `crates/node/tests/cluster/idling.rs`, is expected to fail. It counts messages in virtual time. CI doesn't run the audit's `thousand`.

**Cost.** None so far.
