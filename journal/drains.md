# Drains that end

**The problem.** Tried from outside, 0.2 had four faults around drains.

- A handover stopped its cell for up to 53 s when the values were large and not in memory.
- A drained cell's servers still hosted the coordinator, so switching them off, as the guide said
  one could, stopped all orders and moves for good.
- A drain beside a nearly full cell never ended, though other cells had room.
- A drain couldn't be cancelled, and the simulation didn't ask whether one ever ended.

Each has a test in `crates/node/tests/cluster/drains.rs` that fails on 0.2:
`cargo test -p huddle-node drains::`.

## A handover reads headers only

A handover sends each key with its epoch, which is in the first bytes of its record. But the table
checks whatever it returns, so every look at a record read and checksummed the whole value. That
happened when the handover was planned, when it was released, and once more for each key. To hand
over 20 MB of values, the three replicas read 140 MB (`a_handover_reads_no_value`). They now read no
value, and under 1 MB in all.

| option | why not |
|---|---|
| End a handover after 1 MiB of values | It still reads the whole cell twice on each replica, and one slot may hold more than that. Not built. |
| Scan keys without their checksums | A damaged key would leave the directory, and the new home would call the real one absent. Not built. |
| Send one upper bound in place of each epoch | Moves that began before the handover would have lower epochs, and their news would be ignored. Not built. |
| **Let the table return a value's checked first bytes and its length** | Chosen: `Lookup::head` and `Table::scan_heads`. |

A cell can now scan its records only in that way. The other scans on the server's thread:

| scan | in 0.2 | now |
|---|---|---|
| planning a handover | 2,048 keys with their values; without limit along a row of crowded slots | 1,024 keys, to the end of a slot; at most one crowded slot |
| releasing it | every key that the slots had by then | stops at the room that the target reserved |
| a round of homing | 512 items, or 8 MiB of values | 512 headers; what it then offers is at most 2 MiB and one item |
| the ledger's sample of cold items | over 8,000 whole values | as many headers |
| finding an item by its hash | its value and the next; every key with that hash | at most 8 headers |
| a page of hints | 4,096 hashes from an index without values | the same |
| `Cell::count_bytes` | every value | every header; only tests and the simulation call it |

One slot is never split. Above 7 MiB of keys, which takes billions of items or a client that chooses colliding keys,
its directory [travels in parts](bugs/49-crowded-slot-stops-a-drain.md).

## Why drains didn't end

We first added the check, and ran it on the old code (2,000 seeds). When the old check was satisfied,
110 runs were still draining. In 33 the operator had paused moves, and in 76 the budget was at most
60 moves a minute. The new check resumes moves, waits for the budget, and raises the capacity only if
the drain would no longer be accepted. Three drains then never ended (seeds 226, 262 and 1762).

In all three, one other cell was 94 to 95% full, and another had room. Slots were shared evenly, and a
handover had one possible target. Items were allowed to fill that target to its capacity, after which
the next slots' directory didn't fit. We had guessed at leaked pointers or permits, and found none.

- The leaver's slots are now shared in proportion to each cell's room below 90% of the capacity.
  Most items then go to their home, and need no pointer.
- The coordinator tells a draining cell each other cell's room. An item whose home has none goes to
  a cell drawn by room.
- If a handover fails, the next goes to a cell drawn by room, which passes the slots on when it can.

Sharing the slots anew in the coordinator whenever a cell fills would do too. But a target may also
be down, or refuse one large directory, and the source sees all three alike.

The price is that homes may stay uneven after a drain. So a new cell takes its share from the cells
with the most slots, and the rest are no longer evened out among themselves.

    cargo run --profile checked -p huddle-fault-sim -- --seeds 2000 --probes

## Cancelling

An empty cell seals itself for good, and is removed when it reports so. If an order simply made a
draining cell active again, the cell could seal itself on an older map, and stay active and useless.
Letting it unseal is worse: a delayed "sealed" report could then remove it, with data, in a second drain.

So there is one more step. When the cell reports that it is empty, the coordinator commits that the
drain is final, and only then lets it seal. A cancel is accepted exactly until that entry.

A cancelled cell gets its own slots back, not just any fair share. Slots leave within seconds and
items at the pace of the budget, so most of their items are still there.

## The coordinator's seats

They move one at a time, by the rule for any seat, as soon as the drain begins. They go only to
servers of active cells, since an operator may switch off every spare. The cell isn't removed while
one of its servers is a host. So a drain waits if another host is down, until that one is replaced.

The first 20,000 seeds found two more things.

- *A bug.* A cell was added during a drain, and took the staying cell's own slots. The drain was then
  cancelled, and that cell was left home to nothing (five seeds). The coordinator now keeps a second
  goal, as if no cell were draining, and a new cell takes its share of that one first.
- *A limit.* In four seeds a host's disk was wiped within a second of another's seat moving. That is two
  empty disks, so the coordinator waited for an operator. A seat now moves only if Raft shows that both
  other hosts hold the drain's own entry and have answered within a lease. That narrows the window but
  can't close it. The new holder can now [copy the former holder's disk](seats.md), which does.

## Cells that are nearly full

Later seeds, with capacities of a few hundred bytes, had an added or cancelled cell that got no slots:
moves had filled it first, and a whole directory didn't fit. After each refusal the next handover now
has an eighth as many keys. Others had one item left that was larger than any cell's free space, though
the sum fitted. No drain can end then, so the check's operator raises the capacity, as the guide says.

## Replacing a server

A seat changes hands only while the other two holders are ready, but 0.2 believed a heartbeat for
3 s. An order given just after a second server had died was obeyed, and left the group with one disk.
Only heartbeats that arrive after the order count now, so `REPLACE` takes up to a second longer.

No rule can exclude a failure just *after* the check. Until a cell's new holder has caught up, its empty
disk is the group's one bad disk. [The coordinator](seats.md) has the former holder's to fall back on.
