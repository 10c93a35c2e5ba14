# After losing a cell, or the coordinator, for good

[One recovery](generations.md) has since replaced the three tools that this entry describes. The pass that mends the keys of a lost cell has stayed.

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

A rebuild on servers that the others had given up has *strayed*: its map has the higher version, and lacks that write-off or override. The others refuse it, and send their own. The rebuild
then begins again from that, and keeps only its hosts and its own write-offs. It can have done nothing else that matters, since that needs every cell.
The map that it began from may be stale by the time that the cut ends. So the others also refuse one that lacks a cell which they have added since a loss.
And if a cell has got further in a recovery than any rebuilt map says, the coordinator begins a new one, since no cell takes a step twice.

Any one cell may be all that is left, so whatever must not be forgotten is first *spread*: two servers of every cell sync the map that has it.
An added cell holds nothing until then, and a setting is answered with `PENDING`. A rebuild needs a cell with a leader, whose servers have
caught up with each other, so that an old disk can't hide that map. This also disarms an old coordinator that was only cut off: it reaches
no cell that the new one does. The new one grants no permit until each cell has said how many it holds.

An old coordinator that was only cut off can still confirm a setting *after* the rebuild has chosen its map. So the map counts changes of settings, and a rebuild only *inherits* that count and those settings.
A server with a higher count refuses the rebuilt map, and sends its own, whose settings the rebuild takes. Once the rebuilt map is spread, it has met one holder of everything that was confirmed, and the old coordinator can spread nothing more.
Only then does its count jump above all earlier ones, so that an order which was never confirmed can't undo its own. Until then it confirms no setting, changes no capacity, and grants no permit.

## After the override

An old disk has forgotten moves. It holds items and slots that it had given away, lacks some that it was given, and would use numbers of moves and permits again.
The jump in its term shows the override. The cell logs a mark, takes part in no move, and asks the coordinator for a recovery with no cell lost. The answer also gives it
fresh numbers, and counts all its permits as spent. Recoveries then do three things more (`crates/cell/src/leader/reconciling.rs`):

- A slot that two cells hold stays with the higher handover count.
- An item that two cells own stays with the higher epoch. After the Rebuild, each owner has the homes verify its items, and drops the others.
- Every pointer, and every item's next move, gets an epoch above all earlier ones. Without that, a late Repoint of a forgotten move left a pointer to nothing.

The cell serves nothing until then. A rebuild and write-offs can always end that wait, since they need a cell's leader, and not its service.

The coordinator *clears* it to serve sooner if it can't have given anything away (`crates/coordinator/src/overrides.rs`). Each item that leaves spends a permit, so the disk must account for all that were ever granted.
No slot may have changed hands, or have been about to. A coordinator that was itself rebuilt or overridden clears nobody.

The two servers that the override left out may still run. So the map counts each cell's overrides, and a server whose term shows fewer was *left behind*. The recovery outwaits its pass, as after a write-off. Moves need no pass, so each of their frames names its history, and other cells drop an old one's.
A later override is numbered above the map's count, so any disk can still be chosen. One that acted on an older map may repeat a number: the map names the one that came first, and the other must be given again.

An overridden *coordinator* may have an old map, which only its version gives away. So it logs nothing until every cell has answered without a later one, or is to be written off (`crates/coordinator/src/revival.rs`).
Its first entry counts the budget as spent. A map of one cell has nobody to wait for, and a rebuild may begin from an overridden cell's map. So any map that lacks an active cell has strayed, too.
The rebuild that begins again keeps the overrides that the stray map had acted on, or the two sides would refuse each other for ever.

## Written-off servers that come back

*This was 0.5's cure. [The router's guard](the-guard.md) has replaced it.*

A written-off cell's disks are exactly as they would be had the *others* been lost, so no rule on its own disks can tell the two apart. Some
availability has to go. A server serves under a *pass* of 8 s, which other cells' leaders renew (`crates/node/src/roll_call.rs`). A recovery makes no
key absent until every surviving cell has logged the write-off, and a pass has had time to run out.

| who must vouch | verdict |
|---|---|
| Nobody: tell the operator to empty the machines | A machine that was given up for dead is the one that nobody can empty. |
| The coordinator | The old one may be on the same three machines, and would confirm its old map. And reads must go on without it. |
| Two servers in each of a few cells, once after a start | 0.4. One may have missed the write-off, and the other have an old or empty disk. Many written-off cells answered each other, and one that ran on was never asked. |
| Half of the cells, but at most three | Four cells that were cut off together kept each other serving. |
| **To keep a pass, half of the cells. To get one, also a cell that serves, or else every cell** | Chosen. In a large cluster only leaders ask so many, and share their passes. |

### Collectors

If each leader asks half of the others, the calls grow with the square of the cells ([bug 133](bugs/133-a-thousand-idle-servers.md)). So from 24 cells on, in format 7, it asks a *collector*.
At most twice a second that puts all new calls to every leader, in one message each, and tells each caller who has vouched for it (`crates/node/src/collector.rs`).

Nothing rests on what a collector knows, so it may be old, or written off. A leader vouches for each caller as before: after a check, and with a note that holds a recovery back.
It does so after the caller asked, since a call joins only a later round, and an answer names its round. The caller counts the vouchers by its own map, and times the pass from its own question. No clocks are compared.

Six servers are collectors, by their places in the map, and all try them in the same order (`collector_calls.rs`). If fewer than two answer, a leader asks all cells itself, 2.5 s before its pass ends.
A server without a pass does that ever more seldom as the cluster grows, or those calls would keep a slow cluster slow.

## During an upgrade

An upgraded server renews its pass in every format, since 0.4 answers roll calls, and 0.3 greetings. Their leaders don't hold a recovery back, so an upgraded coordinator waits out a pass itself.
The override of one cell among several waits for the upgrade's end.
Earlier programs take a strayed map, so a rebuild is refused while most cells or the old hosts are silent, unless the operator says that they are stopped.

**A cell with a server that still runs 0.4 or 0.3 can't be stopped.** That program serves for as long as its cell has a leader, and its upgraded peers share its pass. Either the cell is dead, or it is cut off, and the others get the same messages in both cases.
If it is dead, the write-off must go through, now and not after the upgrade, which that cell holds up. So it goes through in both. Nor can the coordinator know that a silent cell was upgraded, since a server may go back until the format is raised.
So during an upgrade `huddle admin write-off` always says that the servers must be stopped. The same goes for two such servers that an override leaves behind.

## What no rule can do

**Stop one cell of two while it runs.** Cell 1 hears nothing of cell 0. Either cell 0 is down, and cell 1 must go on ("other queries go on"), or it is
itself cut off and written off, and must stop. It gets the same messages in both cases, so it does the same. The same holds for any half of the cells, which must go on when the other half dies.
A higher bar would only move the line, since any number of cells may be lost. We keep the promise, and `huddle admin write-off` says that the servers must be stopped. Once they stop or pause for 8 s, they never serve again.

**Stop two servers that an override left behind,** in the same places. They hear nothing of their third, nor of the cells that know. Either those are down, and the two must go on, or there was an override.

**Stop a cell whose override still stands in for its pass.** It has heard too few other cells since that start. Either they are down, and the operator has told it to serve without them, or it is cut off and written off.
So the stand-in begins late, and [ends at the first true pass](bugs/147-override-outlives-its-need.md).

**Know what an overridden disk never saw.** Its map has one cell, and nobody else answers. Either there is one cell, and the override must bring it back, or a second was added later, and is down.
Or its key `k` is in no other cell. Either `k` never moved, and must be kept, or it moved and was deleted, while another key did so in the first history. The other cells end the same in both, unless they
keep every deleted key for ever, and then a delete would free no room.

**Serve after a cold start, beside a cell without a leader.** That cell has servers A, B and C, and B doesn't return. Either nothing else happened. Or C and all other cells
were down, A and B wrote those cells off, and A has now come back with an old disk. A and C hold the same in both cases. A cell with two servers must be
able to write off the rest, or that loss could never be mended. So the others wait.

## Checked by

    cargo test -p huddle-node recovery::              # RECOVERY_SEEDS=1000 for more random runs
    cargo test -p huddle-node -- write_offs:: rebuilds:: overrides::   # OVERRIDE_SEEDS=1000 likewise
    cargo test -p huddle-node disasters::             # DISASTER_SEEDS=1000 likewise
    cargo test -p huddle --test cluster recovery::    # real processes

The random test loses a cell among moves, growth, drains and lost messages, and restarts a leader
during the recovery. No surviving item may ever read as absent, and afterwards, with every key deleted,
no cell may hold a byte. The fault simulation has [one or two repairs in a run](simulated-recoveries.md).
`disasters` loses cells and coordinators again and again, among all other orders, power cuts and paused leaders.

## Known limits

- The coordinator greets each silent server once a second, also one that is gone for good, since it may return with no map. That is two small messages, or one attempt to connect, for each server that the map ever listed.
- Every other cell must be up, or be written off too, for a recovery to end.
- A home without room for its new pointers waits until the capacity is raised.
- A rebuild learns of a change of seats, or the end of a drain, only when that cell's servers return, if no others had heard of it.
- Nothing is known of the bytes on a written-off server that is down, so the capacity can't be lowered meanwhile.
