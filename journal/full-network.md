# What happens when the network is full?

This is how things stood in 0.3. [Overload](overload.md) has the cure, and the script that has replaced the one below.

**The problem.** A rehearsal of the large run offered 48 machines more bytes than their network
carried: 36,000 queries a second, with values of 1 KB. The answers didn't level off at what it could carry. They rose to
28,000 a second, and then fell to 200, while servers answered seven times as many requests as usual. Some cells elected new
leaders. No answer was wrong.

    sudo unshare --net scripts/full_network.sh

This repeats it on one machine, with a loopback of 800 Mbit/s, which carries about 1,550 queries a second. At `67c9b71`:

| offered | answered a second |
|---|---|
| 1,400 | all |
| 2,500, after 5 s | about 150 |
| 2,500, after 15 s | about 80 |
| then 800, from new clients | all, from the first second |

Clients that are short of CPU don't do this: offered five times what they could send, they went on at 5,000 to 7,000 a second.
Nor does a closed loop, which waits for its answers.

**Why, as far as we can tell.** A server refuses reads that have waited long in its own queue, but it can't see a
queue in the network. There every request is late, so routers hedge it, again and again until its deadline. After a second
they also ask each key's home, in case the hinted cell is down, which turns one request into dozens. Replies then arrive
after their queries have failed, so nearly all of the network's capacity is wasted.

**What we tried.** One change: don't ask the homes while the hinted cell has served any read in the last half second.
It made no difference (70 a second), since by then no cell serves a router that often. It was never committed.

**What would probably work.** A budget for hedges, and a limit on the bytes that a router has asked for and not
received, which shrinks when replies are late. Queries over that limit would fail at once. Both change how a paused
server is got round, so they need the fault simulation and the audit behind them, and we didn't add them on the day of a release.
Until then, leave the network some slack, and limit the queries that an application has in flight.
