# After losing a cell, or the coordinator, for good

**The problem.** In 0.2 a cell that lost all three disks stayed in the map for ever. Its keys failed,
and so did every key whose *home* it was, though a healthy cell owned the item. Gathering moves most
items away from home, so that is up to twice the data that was really lost. A coordinator that lost its
disks ended all moves and orders. The only way on was a new cluster.

Three rules shaped the answer. Nothing is called absent until an operator has accepted the loss. No item
that a surviving cell owns is lost. And the rest of the cluster serves throughout.

## A lost cell

| option | why not |
|---|---|
| Start the cell again, empty, under its own number | It is home to its slots at once, and would call items absent that other cells own. Its late messages would also pass for new ones. Not built. |
| Treat a pointer to a lost cell as "absent" | The cell may have passed the item on, and died before it told the home. Not built. |
| Mend only the pointers that involve the lost cell | It is the least work, but which pointers those are depends on every open move and handover. We found three such chains on paper, and stopped counting. Not built. |
| **Stop moves, and let every home rebuild its directory from the owners' word** | Chosen. It knows nothing of how a move goes, and mends any wrong pointer. |

The coordinator names one step at a time in the map, and waits for every cell to finish it.

1. **Stop.** Each cell logs that it releases nothing more, and drops what the lost cell had staged.
2. **Settle.** Each waits until nothing is staged. It must be a step of its own: a cell may look quiet
   while another, which hasn't stopped yet, is about to release items to it. Slots that no cell now
   holds are given to the others, by their room.
3. **Announce.** Each cell tells the homes which of their items it owns. They keep that aside.
4. **Rebuild.** Each home replaces its directory, about 1,000 keys an entry, by the same code that
   installs a handover. Only now does a new home answer, or an old one drop a pointer.

The cost is one pass over every cell's keys, without values, and no moves meanwhile. It has not been
timed on a large cluster.

An item that was staged *from* the lost cell is dropped, though its value is on a good disk. Without
the source's verdict nobody can tell whether it was overwritten there, or released to a third cell.
A key that is absent can be refilled; an old value would be a wrong answer.

A late message about a lost item could name a high epoch, and so replace the pointer of the key's next
life. Epochs therefore start again from far above after each recovery.

## A lost coordinator

Every server has the map, and the cells' own logs say where slots and items are. So the coordinator's
state can be recomputed, and only its log has to begin again.

The first design wiped the new hosts' disks and let them found a new Raft group. But an old host, or
a restored disk, could then bring back the old log, with its higher terms, and win an election. Telling
the two logs apart needed a new field in every disk and handshake.

Instead, the new group starts from a *snapshot* at a term and an index far above any that the old one
can have reached: the next multiple of 2^40. The map's version and the seats' generation jump to the
same number. To the existing code, every old disk is then simply old, and every old host is unseated.

What only the old coordinator knew is assumed at its worst. The whole budget counts as spent for a
minute, and no drain that was under way can be cancelled.

## Written-off servers that boot first

In 0.3, a written-off cell's servers learned of it only from somebody else's map. If they booted first after a power cut, they
served old values, and acknowledged writes that vanished when the others came up. Their disks are exactly as they would be
had the *others* been lost, so no rule on their own disks can tell the two apart. Some availability has to go.

| option | verdict |
|---|---|
| Only tell the operator to empty the machines | A machine that was given up for dead is the one that nobody can empty. Kept as advice. |
| Wait for the coordinator after a cold start | The old coordinator may be on the same three machines, and would confirm its old map. Not built. |
| Wait for another cell's leader | Exact, but a power cut from which one server doesn't return leaves its cell without a leader, and would then stop a second cell. Not built. |
| Wait for more than half of all servers | A cold start of 399 servers would open 80,000 connections or more. Not built. |
| **Wait for a serving peer, or for two servers in each of a few other cells** | Chosen (`crates/node/src/roll_call.rs`). |

"A few" is enough to make more than half of the cells, but at most three. A recovery now waits at its first step until two servers of
every surviving cell have synced the loss, so any two include one that knows. Only routers are kept waiting: the replica runs and reports,
so an operator can still write off the cells that don't answer.

**The cost:** in a cluster of two cells, one that restarts as a whole while the other is down now waits for it.
**What is left:** written-off cells that are more than half of the cluster, or more than three, answer each other. So does a surviving
cell in which one server has an old disk and another missed the write-off, while the third is down. The command and the guide say to empty the folders.

## Checked by

    cargo test -p huddle-node recovery::              # RECOVERY_SEEDS=1000 for more random runs
    cargo test -p huddle-node disasters::             # DISASTER_SEEDS=1000 likewise
    cargo test -p huddle --test cluster recovery::    # real processes

The random test loses a cell among moves, growth, drains and lost messages, and restarts a leader
during the recovery. No surviving item may ever read as absent, and afterwards, with every key deleted,
no cell may hold a byte. The fault simulation doesn't lose cells, since its checks allow no loss.
So `disasters` loses cells and coordinators again and again, among all other orders, power cuts and paused leaders.

## Known limits

- Every other cell must be up, or be written off too, for a recovery to end.
- A home without room for its new pointers waits until the capacity is raised.
- The operator vouches that the lost servers are gone. If they are merely cut off, together with some
  gateway, that gateway goes on using them.
- A cell that was down during a coordinator's rebuild may later spend permits that the new one doesn't
  know of, and pass the budget once.
- A rebuild starts from the newest map among the servers that answer. A change that reached only lost
  servers, in the second before they were lost, is forgotten.
