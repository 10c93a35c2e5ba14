# Should overwriters still share their locks?

**The problem.** Shares that only overwrite hold keys together, so that pipelines on the same keys needn't take turns ([commits](commits.md)).
That was behind three losses: bugs [216](bugs/216-refused-set-erases-a-write.md), [217](bugs/217-drain-drops-a-held-key.md) and 241. Nobody had measured what it gains.

## What it gains

`SET k v KEEPTTL` does the same work as `SET k v`, but takes a plain lock. So 0.6 itself shows both. Fifty clients each sent pipelines of 16 of them and waited for the replies, on 100,000 keys with Zipf's law (exponent 1).
These are three alternating runs of 5 s, with `huddle up --servers 9` on four cores of a crowded machine.

| | writes a second | p99 of a pipeline, ms |
|---|---|---|
| shared locks | 15,370, 14,344, 16,558 | 89, 124, 85 |
| plain locks | 2,354, 2,534, 2,405 | 471, 406, 466 |

We had expected a factor of two, and had planned the deletion. But three of four pipelines have the busiest key, so with plain locks nearly all take turns.

## The options

| option | verdict |
|---|---|
| Plain locks | A sixth of the rate. And little code would go, since the entries of 0.6 must still apply. |
| Share only if no step is refused | The leader must know a share's terms before it has run. That is the same guess again. |
| **Go by the changes that a share's run really made** | Chosen. Each is a *claim* on its key. Only a claim outdoes an earlier share, keeps a record from being dropped, or takes room. |

## Room

Each share reserved all its values whole, since another holder might shrink the item first. So 16 clients that rewrote 0.8 MB took 13 MB.

- Reserving only each share's growth fails when a holder shrinks the item, and other writes take what that frees.
- Answering "busy" where reservations are in the way would let a stream of overwriters keep a large write out for ever.
- **A key counts as the largest of its record and its claims.** Chosen. The one function that writes records keeps that true, so placeholders and tombstones need no case of their own.

## Why the checks saw nothing

- The model of two commits had overwriters, but both always wrote. The model of moves had one share, so no holder could delete a key under another.
- The simulation drew only well-formed commands. Its contended transactions append, add or delete, and none of those shares a lock. Its slots are never crowded enough to leave in parts.
- The test of the rows checks that a blind step needs nothing of its key. That is true of a refused one. Nothing checked the further assumption that it writes.
- The audit's clients send commands that are meant to succeed, and drain no crowded slot beside them.

`--workload overwrites` and `model::overwriters` now have what was missing. Only the latter has handovers in parts.
