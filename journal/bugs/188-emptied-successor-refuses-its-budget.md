# 188. A cell's latest successor that loses its disk refuses to start with the same command

**Fixed.** Found by a tester of the operator's tools.

**How it showed.** On real processes. Every server had `--move-budget 60000`. One was given a seat by `replace`, and an order then raised the budget. When it lost its disk, it exited at every start,
so its cell stayed at two servers. Nothing is lost, and its message says to leave the option out.

**Cause.** The fix of [bug 35](35-own-limits-ignored.md). With no folder, only the map can show that a server was a member, and the map doesn't say whether the latest successor ever filled its seat.
It may be a founder that was a spare, has refused the founding budget ever since, and was seated even so. That one must go on refusing.

**Options that lost.** They were weighed, and none was built.

- To count every successor as a member ignores that founder's limit. So does counting one once the map's serial shows an order, since any setting raises the serial.
- The map could say that an order set the budget. Earlier routers read the map, so it can't have another field, and cells and rebuilds rely on the order of the serial's values.
- The server could ask its peers whether it served. That needs a new message before its first map.

**Fix.** No earlier router reads the map any more, so the second option was built: the map says whether an order has set the budget, and a listed server then yields to it.
An order that was given under an earlier release doesn't show until it is given again.

**Test.** `own_limits::an_order_replaces_the_budget_of_a_successor_that_loses_its_folder`.
