# 0.7 on 399 separate servers

**0.7 reached 35,000 queries a second. Offered 60,000, it fell to 11,000 and stayed there,** with no fault, no election and hardly a fence.
Beside a loud group it answered 2,100. No wrong answer was seen. This is one cluster of `6a3e27af`, and each figure is of one run.

It had 399 virtual machines of two cores with a server each, and 99 of four cores with 400 gateways and the load. They were as noisy as [those of 0.6's run](0.6-scale.md),
which also describes `scripts/machines.py` and its columns. [Its whole output](0.7-scale.txt) has bare sockets, then 0.7 from a cold start, then a climb once it had learned, and then 0.6 on the same machines.

A *visit* is a read request other than a ping. The last column is from three gateways.

| | answers a second | visits for each | visits at leaders | queries that held keys |
|---|---|---|---|---|
| 0.7, climbing | 22,200 | 8 | 42% | 0.4% |
| 0.7, at its peak | 34,900 | 14 | 54% | 3% |
| 0.7, stuck | 11,300 | 121 | 86% | 8% |
| 0.7, with a loud group | 2,100 | 873 | 77% | 30% |
| 0.6, at its best | 48,900 | 6 | 33% | 0.4% |

**A snapshot has no limit on its rounds.** Slow rounds are overtaken by writes and repeated, which makes them slower. From its fourth round a query leaves its bundles,
and asks the leaders of about 69 cells to hold its keys. We estimate that each such query asked them eleven times. Fan-out counts distinct servers, so it didn't show that.
[The run in virtual time](../large-run.md) repeats the collapse, and tests this cause.
