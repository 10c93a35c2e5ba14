# 475. `simulate` is often over 10% off a live cluster's fan-out

**Fixed in part.** Models checking the promises found it, beside [bug 333](333-simulate-copies-hashes.md). 0.6's manual claimed the 10% for two runs of one workload.

**How it shows.** For `bazaar` on 24 servers it predicted 1.94, and clusters had 1.47 to 1.53. Once it predicted 1.00 where a busy cluster had 1.22. [Ten other comparisons](../verdicts.md#the-result) went from 15% too high to 44% too low.

**Causes.** `bazaar`'s miss had two: the model gave a gateway fewer copies than a live one has, and it keeps a read limit of three times the mean, which a quiet cluster doesn't. These are the others.

- A cluster measures the price of a move, and has found 2 to 12. The model assumes 5. For a minute of 50 fixed pages it gives 1.03 at 5, and 3.29 at 12.
- A gateway cuts the pipeline of a client that pauses, and the model doesn't.
- A capture doesn't show the length of a value that is only read, so the model copies strings that are too long for that.
- Runs of one workload differ. Bug 333's had 4.08 to 5.08, and no number is within 10% of both.

**Fix.** The model has a real cluster's memory, copies and limit on holders, and its gateways know how busy the servers are. [Three workloads](../real-proportions.md#against-live-clusters) are then within 3% of live clusters with the same price and read limit, and within 10% with the defaults of each.

[With three zones](../zones.md#against-live-clusters), two are within 6%.

**Why the rest stays.** The first and the last depend on the machines and on chance, of which a capture says nothing. So no single figure can always be within 10%. The report gives the range over the prices where that matters. The second could be modelled, and nobody has tried. Bundles don't remove the first: on 24 servers those pages give 1.01, 1.00, 1.15 and 1.93 at prices of 2, 5, 8 and 12. Only a cluster that ignored its measured price would.

**Test.** `the_prediction_holds_at_every_price_that_clusters_have_measured`, in `huddle/tests/cluster/what_if.rs`, is expected to fail. It shows the first cause, with the model in place of the cluster so that chance has no part.
