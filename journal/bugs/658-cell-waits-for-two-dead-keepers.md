# 658. After a power cut, a sound cell waits if the next two cells stay down

**Open.** A model testing the operator's tools found it.

**How it shows.** After a power cut of 20 cells, cells 10 and 11 stay down, which is only a tenth. Cell 9 has three sound servers, and still fails after 40 s. If cells 10 and 15 stay down instead, all others serve.

**Cause, as read in the code.** `has_heard_keepers` in `node/src/joining/roll_call.rs` waits for two keepers, and a cell's keepers are just the next two cells, which the roll call now does without.
That wait is deliberate, since only keepers can tell that [all three disks went back](03-backup-and-two-former-members.md), but the promises don't have it.

**The fix left to try.** No fix has been tried, for lack of time. Spread a cell's keepers over more cells, so that two dead ones leave it some.

**Test.** `finds/daily/power_cut_stops_the_cell_before_two_dead_ones.py` is expected to fail. It starts 60 servers, so it runs only before a release.
