# One gate for follower reads and for copies

## The problem

Raft commits an entry at two replicas. A third replica with a read lease, or a router with a copy,
may still hold the old value. If anybody sees the new value while somebody else can still serve the
old one, reads go back in time. "Anybody sees" is more than the writer's acknowledgement: it covers
reads at the leader, answers of "absent", conditions of later writes, and proofs of Release.

## Options

1. Apply at commit, and keep a second watermark that each of those five paths must check. Every new
   path is a chance to forget it, and the table needs old versions for reads below the watermark.
2. Don't apply an entry until every lease holder has it and every copy of it is revoked. Then the
   table only ever holds what everybody may see, and no path has anything to check.

We built only the second. For an item that an unapplied entry touches, a follower sends the router
to the leader. At first it held the read back instead: [speed.md](speed.md) says why that lost. Since 0.4 it
[waits briefly](choosing-a-replica.md#sparing-the-leader-04) again.

## What it costs

The gate holds up the whole cell, not only the item. When a follower, or a router with a copy of a
written item, dies, *all* of that cell's writes wait for the lease to run out: up to 0.6 s, once.
Reads go on. Option 1 would have had the same wait for a dead follower, so the extra cost is only
for dead routers. Since 0.4, [those delay only writes to their own keys](loud-copies.md#a-holder-that-stutters).

## How it was checked

The fault simulation reads a key from a random router within 50 microseconds of anybody seeing a new
value for it, because that is the only moment when a stale answer shows. With each of three planted
bugs, `ReadPastPendingWrite`, `IgnoreLeaseHolders` and `SkipRevocation`, it finds a history that
isn't linearizable within 150 seeds:

    cargo run --profile checked -p huddle-fault-sim -- --seeds 150 --plant SkipRevocation

A wrong guess: we took it that the simulation exercised copies because routers had them switched
on. The probes showed 308 grants in 4,000 seeds, and one revocation waited out, since ledgers seldom
advise a copy in a ten-second run. The simulated network now adds advice at random, which is always
legal. That made it 282,575 grants and 1,980 revocations waited out.
