# 661. A gateway that stops cleanly during an election can later stop that cell's writes

**Open.** A model testing the Rust library and scripts found it. It is new in 0.8.

**How it shows.** A gateway gets `SIGTERM` during a cell's election, or a program calls `give_up_copies` then and exits. Three seconds later another cell loses two servers, one with a bundle.
Writes to the bundled keys of the sound cell get `UNAVAILABLE`, for all the 40 s that were watched. That is the outage of [bug 666](666-silent-gateway-and-two-servers-stop-writes.md), though no gateway has failed. If it stops a second before the election, the write waits 0.3 s.

**Cause, as read in the code.** `Enrolling::withdraw` in `router/src/background/enrolling.rs` says `Withdrawn` once, on the connections that are open, and awaits no answer. During an election there is none, or it leads to a follower, which drops the message.

**The fix left to try.** No fix has been tried, for lack of time. A withdrawal is for good, so any cell may pass it on. Let leaders report it to the coordinator, and have all cells forget that router.

**Test.** `finds/library/clean_exit_stops_a_sound_cells_writes.py` is expected to fail. It must hit an election, so it runs only before a release. `--gateway` uses a gateway in place of a program on the library.
