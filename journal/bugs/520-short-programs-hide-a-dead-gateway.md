# 520. Short programs keep a dead gateway on the rosters

**Fixed.** It came with [enrolment](../routers-enrol.md), and was never released. A model that reviewed that change found it.

**How it showed.** In a scripted test, a router died while a program used the library for 0.1 s in every second. The dead one was never forgotten. A recovery would then have asked for `--others-are-off`, and a ban would have
waited for `huddle admin confirm-off`, however long ago it had died.

**Cause.** The coordinator compared two counts: the routers on a roster, and those that had called in the last 4 s. A program that stops cleanly leaves the first at once, and the second 4 s later. So each hid one dead router.

**Fix.** A leader reports the router on its roster that it has heard least lately, and the coordinator begins an epoch if that one has called no cell. Routers call the cells in turn, so a dead one is the quietest somewhere within about a second.

Counting withdrawals was the other option. But a cell's count is up to a second old, so each clean stop could have made every router enrol again.

**Test.** `enrolments::so_it_is_while_short_programs_come_and_go`, which also requires that only one epoch begins.
