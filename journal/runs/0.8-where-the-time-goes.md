# Where the time goes, at Tallow's number of servers

## The question

This was written before any machine was borrowed.

**With 399 servers and 400 gateways on separate machines, how far is a query from the least time that those machines allow, and is the rest computing, sending, disk or waiting?**
It is asked once well below the peak and once in the collapse, before any of 0.8's redesigns, so that each can be judged against it.
The last run on such machines counted neither a query's requests nor the servers that it waits for, and didn't say which machines were last.
One machine can't answer it: 400 gateways and 399 servers fill its cores at a twentieth of the rate, and it has no network.
