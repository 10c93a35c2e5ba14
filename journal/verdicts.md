# From a capture to a verdict

**The problem.** Given a minute's `MONITOR` capture of 200 fixed pages, 0.3's `simulate` said "no, Huddle would not help",
while a live cluster gathered them to 1.03. A capture of a Redis Cluster showed it only fragments of queries.
