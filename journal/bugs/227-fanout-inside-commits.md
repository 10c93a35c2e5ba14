# 227. A read beside writes reports an earlier query's fan-out

**Fixed.** It was a wrong answer, with no fault. A model testing the read path found it.

**How it showed.** After an `MGET` between two pipelined writes, or in a `MULTI` that writes or is watched, `HUDDLE.LAST` gave 1. A packet capture counted 4.

**Cause.** Such reads are steps of a commit, and only a query's end told of its servers. Scripts had the same fault, as did a read that failed before it was sent.

**Fix.** A commit now tells which of its steps it sent to which server, in all its attempts. A read counts those that were sent its own. A script reads all its keys, so it counts the servers of all its reads, locks and commits,
as do the commands that share them. Every read's reply ends the earlier query's figure.

**Test.** `reads_inside_a_commit_count_the_servers_of_their_own_keys`.

**Cost.** A commit keeps four more bytes for each step, and makes a few more allocations.
