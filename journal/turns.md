# Keeping messages in the order of their commits

## The problem

`MULTI`, `SET price N`, `PUBLISH price N` and `EXEC` is the usual way to tell subscribers a new value. Cells order the commits and the hub orders the messages, and nothing tied the two. In a fifth of the rounds of two clients, the subscriber was left with the overwritten value (bug 320).

## The options

Only the last was built.

| option | why it won or lost |
|---|---|
| The deciding cell passes the message on | Two transactions on one key may be decided by different cells, and `PUBLISH` must still reply with the hub's count. |
| The hub sorts messages by the versions that their commits wrote | Commits could still share a sync. But versions of different cells can't be compared after a move, and neither a key that is only read nor a script's commit yields one. Each transaction would still have to announce itself first. This is the one to try if the cost below matters. |
| Locks in the cells, held until the message is out | Plain writes would wait for the hub. |
| **Turns at the hub** | Only transactions that publish ever wait, and nothing is stored. |

## How it works

Before its commit, a transaction asks the hub for a turn on the hashes of its keys. One with a script asks for all keys. The hub grants turns in the order asked, and the gateway ends one right behind its last message.

We had thought that such locks couldn't be sound, since they die with their leader and must be taken from a gateway that is paused. But the hub that grants a turn also delivers the message, so it knows whether the turn still holds. If not, it delivers nothing, and closes those who would have heard the message. Subscribers were already promised just that for a message that they may have missed.
The same rule lets a transaction commit without a turn while there is no hub, so a dead coordinator still stops no write.

A gateway loses a turn only after 1.5 s of silence, and only if another waits for it. A limit on a turn's age would have closed subscribers for every slow commit.

## What a tester of the fix found

- **A dead cell held up sound ones.** Transactions kept their turns while they waited for it, and a script's turn covers all keys. A client of a sound cell finished 17 transactions in 25 s, where it had finished 411. For a minute after any such failure, a gateway now locates a transaction's keys before it asks for a turn. That client then finished 339. A script that needs the dead cell only for a key that it doesn't declare still holds others up.
- **A paused hub failed writes.** Those that waited in line were refused as if others had held their keys. They now go on without a turn if the hub has been silent for a second.

## The cost

Python clients on two gateways each repeated `MULTI`, `INCR`, `PUBLISH` and `EXEC` for 8 s, on six servers. These are single runs on a machine that was heavily overloaded, and only the old program was a release build. So they show no more than the size of the difference.

| clients | transactions a second before | with turns | messages out of order before | with turns |
|---|---|---|---|---|
| one | 278 | 192 | 0 | 0 |
| 64, each on its own key | 2,136 | 1,286 | not judged | not judged |
| 64 on one key | 2,545 | 87 | 4,327 of 20,362 | 0 of 699 |

On one key, such transactions no longer shared a sync. With 400 clients there, 857 of 1,319 waited out their deadlines, and got `UNAVAILABLE` with nothing done. That was [bug 391](bugs/391-publishing-transactions-queue.md).
With 16 clients and one gateway paused for 4 s, the other's longest wait was 1.6 s, and no message was out of order.

## Sharing a turn

| option | verdict |
|---|---|
| All commit side by side, and the hub sorts their messages by each key's cell and entry | Lost on paper. If a drain moves the busy key between two of them, nothing says which came first. |
| Those with one deciding cell share a turn, and are sorted by its entries | Lost on paper. A script's deciding cell isn't known beforehand, and each message would need another round trip. |
| A Lamport stamp on every commit, which shares and moves carry | Lost on paper. It changes most kinds of log entry, for the few writes that publish. |
| **A gateway joins those that wait into one commit, under one turn** | Chosen. Their order is known beforehand, and the hub is as it was. |

A joined commit that does nothing is tried again in halves, so nobody fails for another's limit. Watches are first checked side by side, since all but one of those that watch a busy key will fail.

In `record/publishing_transactions_queue`, 400 clients on two gateways raise one counter for 8 s, with syncs of 10 ms. These are single runs of development builds on four cores. Without `PUBLISH`, 29,916 committed.

| transaction | before: committed | failed | now: committed | failed |
|---|---|---|---|---|
| plain | 428 | 852 | 18,395 | 0 |
| with a script | 335 | 930 | 8,922 | 0 |
| with a watch | 289 | 957 | 7,758 | 0 |

Gateways still take turns with each other, so one key bears about as many of them as a deadline has syncs.
