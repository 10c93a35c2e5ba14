# Room for a commit of several shares

## The problem

A commit that spans cells or passes 1 MiB is cut into shares, and each asked for its own room. Bugs 351 and 355 showed three ways in which that evicted keys in vain: another share could never fit, another share deleted as much, or other commits' reservations filled the cell. The leader had grown four rules to guess at a whole commit from its shares. Each cured one case and caused or left another.

## Options

| option | verdict |
|---|---|
| The leader adds up the shares that it refused. | Built, and failed on real processes. It never sees the shares that the router didn't send, nor other cells'. |
| The router adds up what each refusal lacks. | Lost on paper. The keys aren't locked between attempts, so the sum is a guess. And a commit that deletes what it adds would still need the room first. |
| Prepare the shares that delete first, and credit the later ones. | Lost on paper. Only running a step tells whether it frees room. |
| Always reserve once for each cell. | Lost on paper. Every commit on two cells would pay one more entry. |
| **Do that only after a share has found no room.** | Chosen. |

## The design

The second attempt is *pooled*. All its keys are prepared, under exclusive locks and with no reservation, so each cell knows exactly what the commit adds. The memory for prepared shares has its own bound.

1. The router asks every cell whether the room can be made. That takes no entry. One "never" ends the commit with `FULL`.
2. It then tells them to make it, and asks every 5 ms until each has logged its reservation.
3. It decides, and the shares are settled.

A share that adds more than the pool has left is settled in one entry with as many of the freeing shares as it needs. So the capacity is never passed, and a large commit still takes many small entries.

Pools that wait have disjoint keys and will all commit, so a cell evicts for their sum, and serves the oldest first. In the first version whoever asked next got the room, and one of 300 concurrent `MSET`s of 800 KB starved until its deadline. If they can't all fit, only the oldest waits, and the others begin again: two could otherwise each hold one cell's room. An ordinary reservation may belong to a commit that waits for the pool's keys, so after 20 ms a pool wounds the younger ones. While anything waits for room, new commits are told to pool at once, which also spares them being logged twice.

None of this needs a policy, so a transaction that frees what it adds now fits in a full cell without eviction too. There, one that only overwrites gets `FULL` at once, as before.

## What the first version got wrong

Both were commits that share one busy key, in a full cache.

| what was seen | the wrong guess | now |
|---|---|---|
| 12 clients' transactions of 600 KB with one `INCR` ran at 27% to 58% of the earlier rate, and once 4 of 78 failed. | That reservations seldom wait for a pool's keys. Here they all do, and had taken all the free room. | Reservations get half of it, and are wounded after 20 ms, not 100. The rate is still about half, and the slowest takes 0.7 s as before. |
| A model that tried to break it saw 736 of 850 `MSET`s fail, from 200 clients. | That pools are rare, so that exclusive locks cost nothing. | A share that only overwrites still shares its keys, if their old values are negligible. It then gets no credit for those. |

## What is left

Another client can still take the last room in one cell after a second has evicted, and a commit can reach its deadline while room is made. The room was then really lacking.
