# 321. GLIDE's cluster client often can't connect to three gateways

**Open.** A model testing clients and connectors found it.

**How it shows.** Two to four of twelve attempts timed out, and the others took over 2 s. With two gateways all connected at once.

**Cause,** as the finder read it in the code. Each gateway calls itself the only primary, and that client seems to want a majority among its seeds' views.

**What to try.** Have all gateways give one view to each client's address. [Bug 303](303-cluster-client-stays-with-dead-gateway.md) weighs the options. No fix has been tried.

**Test.** `connectors/glide_cannot_connect_to_three_gateways` in `checks/finds`. It depends on the machine's speed, so CI lets it pass or fail.
