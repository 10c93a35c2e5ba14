# Growing, shrinking and healing

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `growth.py`.*

**The problem.** Cells are added and drained, and servers replaced, under load, with no client
error, and with a coordinator that may die half way through any of it.

## A goal, not a plan

The first sketch was a list of handovers in the coordinator's log. It was dropped before it was
written: a drain ordered during a growth makes chains (A to B, B to C), and "B has none of these
slots" then reads as "done" before B has ever had them.

So the coordinator keeps only a *goal*: where each slot should be. It compares each cell's report
with the goal, and names the longest run of slots that is in the wrong place. The map follows the
cells' reports, and the claim with the highest count of hands wins, so their order doesn't matter.
Nothing has to be resumed, and the goal may change at any time. Only the slots of the cell that comes
or goes change hands. A drained cell is removed once it has sealed itself *and* the map knows its
slots' new homes, because until then routers need its redirects.

## Changing a seat

A spare takes a seat exactly as a wiped server comes back, so it needs both other holders. The
coordinator changes a seat only while both say that they are caught up with the present seats. That
one rule also keeps a group to one change at a time. Its own seats change in the same way.

- A live server is first asked to *vacate*: it resigns, and answers what it owes. Otherwise its
  peers would ignore it at once, and its writes in flight would end as unknown. If the order then
  comes to nothing, it takes its seat up again after 10 s.
- The old disk stays until all three present holders have caught up. Meanwhile that server is no
  spare for any other cell, since two cells' data could pass its capacity.
- A stopping server stays until no write has come for 400 ms. A refused write is sent again to the
  new leader; one that meets a closing socket is unknown.

Two wrong guesses, both caught by the first run of the scenario tests and fixed in `caff6b7`:

- *"Five minutes without a heartbeat means dead."* A leader that was paused with both its followers
  woke up still leading, heard two servers of a cell, and replaced the healthy third before its next
  heartbeat. Silence now counts only while the group's other two holders are heard all through it.
- *"Any live server can take a seat."* Replacing hosts 0, 1 and 2 in turn gave a coordinator seat
  back to a server that had just been replaced and switched off. Those are now chosen last.

## Starting a cell only once

Three empty disks look the same whether the cell is new or has lost everything, and an old map may
still call it new. Starting it would answer "absent" for saved keys. So a server bootstraps only
after the coordinator's leader, under its lease, has echoed a number drawn in this life of the
server, and only on a map at least as late as that echo's. A cell takes up its slots only after the
map calls it active. Likewise a coordinator that has lost all three disks refuses to found the
cluster again if any server that it hears has a map. An operator can [rebuild it](recovery.md) from that map.

## Measured

`scripts/growth.py`: 14 real servers, 40,000 items of 2 KB, 500 checked queries and 50 writes a
second, near `3de4ab9`. The machine was busy with other work (32 cores, a load of 50 to 80). Runs 4
to 6 repeated the same steps with the logs kept.

| run | drain one of 4 cells | add a cell | replace a leader | errors | read p99 |
|---|---|---|---|---|---|
| 1 | 2.8 s | 2.0 s | 0.8 s | 0 | 35 ms |
| 2 | 3.2 s | 2.1 s | 1.0 s | 0 | 55 ms |
| 3 | 4.2 s | 1.8 s | 3.0 s | 1,546 | 13 s |
| 4 | 3.4 s | 2.2 s | 0.7 s | 0 | 10 ms |
| 5 | 5.2 s | 1.9 s | 0.9 s | 0 | 7 ms |
| 6 | 5.1 s | 1.9 s | 0.9 s | 0 | 10 ms |

Each drain and each growth moved 10,038 items: that cell's quarter, and no more. No run had a wrong
answer. Run 3's errors began about 20 s after its last step, while another program was using up the
machine's memory. That is the likely cause, but its logs weren't kept.

## Known limits

- A cell hands slots to one other cell at a time. Among 333 cells, even a nearly empty one takes
  more than 15 s to drain.
- Drains have [their own entry](drains.md), about full cells, cancelling, and the coordinator's seats.
- A server that is gone for good stays in the map, and is listed as down.
- A cell that has never started is not healed by the timer: an operator must replace its server.
