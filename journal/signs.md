# Signs: finding a set by a few of its keys

## The problem

A router had a hint for every displaced item. That fails in two ways.

- **Bundles.** A hint for every copy would take 6 GB in each gateway at Tallow's size, by a model, and its feed would cost more than the visits saved.
- **An old cluster.** Nearly all of 2 billion items end up away from home, and 64 MiB holds hints for 16 million. The feed brought every move, and pushed useful hints out.
  A query made up for it with up to three samples and six guesses, one after another.

We wanted a gathered set to cost at most 1.1 visits there, any query to reach its owners after two round trips, and a gateway that has just started to be within 20% of that.

## What we built

A *sign* says that one key is at one server. It stands for a bundle, for a set that the server's cell owns, or for one shared item.
A router whose hints fit still keeps them all, since it then finds even a stray at once. When they overflow, it drops them, stops the feed of moves, and goes by signs.

    scripts/old_cluster.py                                  # 132 servers, 440,000 items, memory in proportion to 2 billion
    scripts/old_cluster.py --program OLD --sign-mib -1      # before

Each figure is the mean fan-out of a gateway's first sight of 50 to 200 queries, with round trips in brackets. The machine was loaded far beyond its cores, so we timed nothing.
"Before" is one run. Ranges are over five runs, of the last four builds. One had `--reads 100`, and gave the 1.09, the 3.54 and the 11.

| | before | with signs |
|---|---|---|
| four fifths of a gathered set | 1.44 | **1.00 to 1.02** (1) |
| the same, in a gateway's first 200 queries | 1.39 | **1.00 to 1.02** (1) |
| 20 of its 110 keys | 1.93 | 1.09 to 1.23 (mostly 1) |
| a set and one stray | 3.62 | 2.88 to 2.94 (3) |
| a gathered set that nobody has read | 2.06 | 2.00 to 3.54 (mostly 2) |
| a new set, on 44 cells | 68.0 | 43.8 (3, and 4 for one in a hundred) |
| entries in the feed, for each set | 122 | 9 to 11 |

| step | what it gained by itself |
|---|---|
| signs, with one guess and one sample | A new gateway had 1.03, but **a running one 2.53.** |
| keep no hint from a feed that is being stopped, and ask the signed cell for hinted keys too | 2.53 became 1.00. |
| send the summary again with redirected keys | After ten reads, a new set touched 1.5 servers, where it had touched **60.** Two later runs gave 1.4 and 3.2. |
| ask a cell's owner through the server that answered as a home | A new set touched 43.8, for 65.1. |
| hold redirects for 50 ms, not 2, while hints are lacking | 1% of new sets took over three round trips, for 38%. This ran together with the last, but can't change which servers are asked. |

## Wrong guesses

- **That a few old hints are harmless.** The table was cleared when it overflowed, but each cell's next batch of arrivals got in before its feed stopped.
  That was 0.6% of the items, so two sets in five had one. Each cost two more visits and two more round trips.
- **That an old cluster gathers as a young one does.** It hardly gathered at all. A cell was sent a query's summary once, with the first request. That was the look-up at the home,
  which served nothing, so the items that the cell owned paid no rent. We hadn't seen it because we had always ordered the moves. With 133 cells it would have hit over half of the items.

## Options

| option | why not |
|---|---|
| A directory of all items, 8.4 GB on each of a few servers | Not built. The homes are a directory already, and give the same two round trips. It would cut a new set's 150 requests to 76, and its fan-out on 133 cells from about 108 to 76. At 0.4% of queries that is 0.13 visits a query, for a new kind of server. All this is worked out. |
| No sample, but straight to the homes | Not built. A new set would save a round trip, but a set whose signs are lost, or still loading, would cost 75 visits for 2. |
| Signs chosen by the leader | Not built. It sees followers' reads only with a summary, and a new leader would announce everything again. Each replica now chooses three from its own third of the keys. |
| A filter of each bundle's keys, so that owners can be asked at once | Not built. At ten bits a copy it takes 1.9 GB in each gateway. It would save a round trip, and no visit. |
| Every replica keeping all three servers' signs | Not built. It needs a protocol to catch up, and outlives a dead holder. Requests are passed on to the server itself. |
| Dropping a sign when its holder lacks the key | Not built. A copy is missing for a moment at every write, and nobody would announce it again. The router asks the server instead, in the background. |

An unread set whose sample finds a stray goes to all its homes, which is our best guess for the 3.54.
One case takes three round trips before an owner: a stray, in a set that is gathered but has no sign. So does a key that a holder and a guess have both lacked, or whose remembered hint is old after a guess.

## Holders that fail

A replica that is slow twice is avoided for a second. For a holder that would be ruinous on a busy machine, since each of its queries becomes 60 requests. So a holder counts as slow only above 20 ms,
and any prompt reply clears it. Until then it gets trials, which no query waits for. In the router's scenarios, 200 reads beside a dead, a paused and a slow holder were delayed 0, 1 and 2 times.

## Snapshots from a bundle

On `bazaar`, with 48 overloaded servers, one query in six met a value newer than itself, and asked again. The holder then sent the whole bundle again.
It now only says "unchanged" of a copy that is older than the query. We didn't time that alone.

A test of it showed something else. A query remembered only what it had heard at its first and its latest round. So a copy that was asked for in the third seemed newer than it was, and
two writes in a row sent the query to every owner's leader, to hold its keys. It now remembers each round.

## What is left

We aimed at 20 µs in the router for 100 keys, and haven't shown it. One profile, of a gateway that used 300 µs a query on overloaded cores, had 23% in the router, its planner and its copies.
Signs, planning and loans were 6% of the whole, and the allocator 21%. A query copies each of a best-seller's signs, of which there may be 400. That wasn't measured above 48 servers.
