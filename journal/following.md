# Following a Redis that is in use

## The problem

An import beside live writes missed 702 new orders, and a second run left 172 deleted logins alive. So the last import needed stopped writers:
75 minutes for 100 million keys, at the rate that we saw. And there was no way back.

## How to hear of changes

Only the last was built. The others lost by argument.

| option | why not |
|---|---|
| `PSYNC`, and replay the stream | Hosted services forbid it, and it forks the source. We would have to parse every encoding of three products' files, and run every command that they replicate, also those that Huddle lacks. And `INCR` must apply exactly once, through failures of both sides. |
| `PSYNC`, only for the names of keys | It spares the parsers, but not the right or the fork. |
| Keyspace notifications | They need `CONFIG SET` on somebody's production server. |
| **`CLIENT TRACKING ON BCAST`, and read each key again** | Chosen. It needs no setting and no parser, and copying a key twice does no harm. |

It has three costs. A small change to a large collection copies it whole. A name comes without its database, so it is looked up in each that is in use.
And `SWAPDB` announces nothing, so each round asks `INFO commandstats` whether it has run.

## Why the last copy is the right one

A round takes the changed names first, and reads them afterwards, and the next round begins only when it has ended. The first pass over all keys goes through the same rounds.
We had first meant to run the ordinary import beside the follower, but its older reading could then land last.
Each write names its key's version in Huddle, so one that a dead gateway delivers late does nothing. Deletes need that too, hence `HUDDLE.LOAD DELETE`.

The lag is not estimated. The listener sends two `PING`s in a row, and Redis has announced all earlier changes by the second pong. Once a round has copied what was heard until then, Huddle is current to that time.
A signal just waits until that time has passed its own.

## Resharding and failover

A key that `MIGRATE` moves is announced by both nodes. While its slot answers `ASK` or `MOVED`, the key waits for a later round, and counts in the lag. That is simpler than following `ASKING` through three pipelines.
An interrupted `redis-cli --cluster reshard` then left a run waiting in silence, so it now says why, and fails if it is told to end.
Valkey 9 moves a slot as a whole, which could slip past both nodes' scans, so a pass is repeated if any slot moved during it.

A failover loses writes that we may have copied already, and nothing announces that. So it, and any other break, starts a pass over both sides. That takes as long as the first copy.

## A follower that nobody stopped

A replica does what its primary did. But after the switch Huddle has the only copy, and the old Redis gets flushed or restarted empty. So the follower remembers 16 bytes for each key:
a hash of its name, and a part of its digest. It changes only a key that still holds that. And it stops if Redis comes back from a flush or a break with a fifth fewer keys.
Requiring an empty cluster would have needed no memory, but protects nothing after the switch, and forbids following several shards of a twemproxy at once.

The first version of this guard stopped a sound run: a key existed when it was watched, had expired when it was read, and so matched nothing.

It doesn't notice a `DEL` of most keys, one by one. Counting keys also lost data, and [proofs have replaced it](tools-that-know.md).

## Verify and export

`verify` compares digests of whole items, and doesn't hold a snapshot, since Redis has none to compare it with. `export` does hold one. It writes ordinary commands and not `RESTORE`, which
hosted services may forbid and whose format has versions. It looks for existing keys before it writes, and not atomically, so Redis's own writers must be stopped.

## Checked by

By hand, on two busy cores: a cluster of three primaries with 60,000 keys took 1,400 writes a second through a resharding and a failover, while Huddle lost its gateway and a leader.
The lag then settled at 0.1 to 0.2 s, the switch took 0.22 s, and no key differed. Nothing larger has been tried. CI runs:

    .ci/stock/run target/debug/huddle FollowRedis7 FollowRedis8 FollowValkey
