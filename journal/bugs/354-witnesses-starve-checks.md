# 354. On a full network, a router that uses witnesses starves one that asks for checks

**Fixed.** The fault simulation found it.

**How it showed.** At `70c08449`, seed 0 of `--freezes --bundles` was offered five times its capacity, and answered just under 80% of it. No answer was wrong.

**Cause.** Behind a queue, a busy router used witnesses, and a quiet one checks, which cross the queue three times. One router's reads took 30 ms, and the other's 90.
The second cut its limit to about two queries, and so stayed quiet. The first took over nine tenths of the network. It kept no hints, so its queries cost three requests in place of two.
That rule and the limit are the same in 0.6.

**Fix.** A router whose queries have long been waiting for their turn asks for checks, however many it runs. [Two other fixes lost](../checks-in-a-surge.md).
With this change alone, that seed answers 103%.

**Test.** `witnesses::a_busy_router_asks_for_checks_while_it_has_a_backlog`, in the router's scenarios, fails without the fix.

**Cost.** While a router has a backlog of 0.1 s, its reads cost the servers their checks, and take a round trip more. That wasn't timed.
