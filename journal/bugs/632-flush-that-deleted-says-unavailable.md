# 632. A flush that has deleted every key says that it did nothing

**Fixed.** A model testing the clients found it, by following an earlier tester's lead. `09068f24` has it too.

**How it showed.** A gateway was paused for 2.5 s during a `FLUSHDB`, while other clients ended over 1,024 flushes. It then answered `UNAVAILABLE`, and all the keys were gone.

**Cause.** A cell remembers its last 1,024 flushes. For an older one it gave the same reply as for one that it had given up, and the gateway was repeating its mark.

**Fix.** Such a flush has a reply of its own, and ends as `UNKNOWN`. That costs nothing.
The same tester showed that a forgotten mark could leave a flush half done. [Bug 580's fix](580-drain-takes-a-flushes-word-away.md) ends that, since a cell takes no more flushes than it can remember while another has yet to hear of them.

**Test.** `a_cell_that_has_forgotten_a_mark_does_not_say_that_it_gave_the_flush_up`, in the node's `flushes/mod.rs`.
