# 666. A gateway that fails with two servers of one cell stops other cells' writes

**Open.** A model testing the operator's tools found this form of a wait that we had accepted. It is new in 0.8.

**How it shows.** Thirty servers have bundles. A power cut takes them and the gateway, and two servers of one cell stay down. The nine other cells serve reads, and the status calls them healthy, but every write gets `UNAVAILABLE`.
It doesn't happen without bundles, with a clean stop, or if the gateway survives. The promises name this wait, but not that an ordinary power cut brings it to every cell at once.

**Cause, as read in the code.** [A write must reach somebody whom a read hears](../two-servers.md#what-it-gives-up): the holder, its peer or the router. All three are silent, and a restarted gateway is another router.
A new leader counts a silent holder as holding everything, so all of its cell's writes wait. Only `huddle admin confirm-off` or the return of either server ends that.

**The fix left to try.** No fix has been tried, for lack of time. Forget a silent router without an order, once its lease is over. [Bug 552](552-confirm-off-leaves-old-values.md) chose not to, since a frozen gateway could then give old values. Or let a restarted gateway answer for its earlier process, as a server does.

**Test.** `finds/daily/power_cut_beside_bundles_stops_writes.py` is expected to fail. It takes over a minute, so it runs only before a release.
