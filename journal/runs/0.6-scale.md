# Tallow's size, on separate machines

## The question

This was written before any machine was borrowed.

**Do 399 servers and 400 gateways hold 300,000 queries, 30,000 writes and 50,000 moves a second together, for five minutes and through faults?**
The aim is a p99 of 10 ms, or twice a bare socket's if that is more. It should be back within five seconds after a machine loses power, a zone is cut off,
a set turns loud, and the load doubles. Nothing confirmed may be lost. And within that p99, does Huddle hold five times the rate of Redis behind twemproxy on `tallow`, and twice on `bazaar`?

One machine can't answer that. [Its 32 cores are full at 15,000 queries a second](0.6-rival.md) on 399 servers, which is a twentieth of the rate, and it has one disk and no network.
[In 0.4](0.4-five-minutes.md) a query took about 4 ms of CPU on borrowed machines, so the full rates need 1,200 busy cores or more.

A rehearsal on 18 machines of eight cores comes first, at an eleventh of the size. It asks what their network carries and what a query and a move cost there,
and so which size of value and how few machines the large run can have.
