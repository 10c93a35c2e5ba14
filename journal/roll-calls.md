# What a server must hear before it serves again

**The problem.** A recovery gave up half of the cells, and their machines were off, as the operator had said. Then they booted, out of the survivors' reach, and confirmed writes to a new gateway ([bug 29](bugs/29-written-off-while-cut-off.md)).
[The router's guard](the-guard.md) had traded that case for an easier cold start. But a machine that boots is an ordinary fault, and a wait is better than two clusters that both confirm writes.

## The options

A recovery can go on from any one cell. So servers that have all been off can rule one out only by hearing from every cell.

| a server that has been off waits for | given-up servers that boot | a power cut that leaves one machine down | one that leaves two of a cell down |
|---|---|---|---|
| its own cell (0.6) | serve, if they are half | stops that cell | stops that cell |
| a leader in every cell (0.5) | wait | stops the cluster | stops the cluster |
| every server | wait | stops the cluster | stops the cluster |
| **two servers of every cell** | wait, but for the case below | stops that cell | stops the cluster |

We chose the last. A server answers as soon as its process runs, so a cell that waits for its third server holds nobody else up. The first two were built in their releases, and the third wasn't: on 400 machines, most power cuts would become outages.

## How it works

It is `crates/node/src/roll_call.rs`. A server serves only with a *pass*, which lasts 8 s. It gets one from two servers of every cell, or takes what is left of another server's. Every read lease renews it, so a working cell sends nothing.
A server of a later generation, or a locked one, gives no answer.

- **A pass lapses when its cell stops working.** Otherwise one server that was only cut off would hand its pass to two that boot. A pause of a whole cell ends it too.
- **Its own cell counts, and empty disks don't,** unless all three of a cell answer. We first had both wrong. A whole cell's third server, which had missed the recovery, then got a pass from the given-up cell and shared it back.
- **Two servers of a cell that were never off renew their passes.** At first they didn't, and ten seconds without a network, beside one dead cell, stopped the cluster. A cell that the coordinator confirms as new isn't awaited either.
- **Sharing never lengthens a pass,** or two servers without a leader could renew each other's for ever.
- **Only the coordinator's three hosts call everybody.** The rest ask their peers, the hosts and the next two cells, and eight strangers a second if that fails. In 0.5 the idle traffic grew with the square of the cells (bug 133). While the hosts are silent, the first tenth of the cells stand in for them ([bug 631](bugs/631-power-cut-without-the-hosts.md)).

**The cost.** If all working cells stop at once while another cell has two servers down, or one down and one empty, nothing serves until one of those returns or a recovery gives them up. A cold start serves once the last cell has two servers up.

## Doing without a tenth

That cost grows with the cluster. If 1% of 399 machines stay down after a power cut, some cell lacks two servers in 4% of them, and in 15% at 2%. Those figures are calculated. All 133 cells then waited for one.

So a roll call now does without one active cell in ten, rounded down. Clusters of under ten cells don't change. The argument is one of overlapping quorums: a recovery silences every cell of which it reaches two servers with their disks.
If it silences more cells than a roll call spares, the servers that it gave up never get a pass. `huddle recover` counts the spared cells by all that the map has ever had, since a given-up server may have missed a drain.
A server can't miss an added cell, because an answer with a later map doesn't count.

| a recovery that silences no more than the spared cells | what follows | verdict |
|---|---|---|
| goes on as before | After one cell of ten was kept, the other nine booted and were believed. | Never. It is the planted bug `RecoverFromSparedCells`. |
| is refused | After the loss of two zones, every cell has one server left and none is silenced. The main use of a salvage would be refused. | This was the plan, until we counted that case. |
| is refused only if half of the cells are lost whole | A gateway that was enrolled, and silent during the recovery, believes a single cell. So does the guard beside cells that had excluded their one reached server. | It would weaken the promise, by argument. |
| **needs `--others-are-gone`, unless it silences none** | The operator says that the folders are emptied or destroyed. | Built. |

A recovery that silences no cell is the third case below, which no roll call could ever stop, and it needs no more than before.

**What we got wrong.** We first counted only cells with two disks. A recovery from one disk and one emptied server of the same cell then silenced "none", and needed no word, though 0.7's roll call would have waited for that cell.
The other nine cells booted and were believed. The plan now also counts the cells of which it reaches two servers, with disks or without.

**Test.** `no_recovery_goes_on_from_cells_that_a_roll_call_would_do_without` and the one after it, in the node's `write_offs.rs`, and the simulation's drill `PowerCut`. The simulation's recoveries have too few cells for this rule.

### Other maps

That argument counted cells as if all servers had one map. We then scripted recoveries in which the given-up servers have another (`other_maps.rs` in the node's tests). Four of six gave wrong answers.

| who has missed what | before | why it holds now |
|---|---|---|
| The kept servers, an added cell | safe with two disks of a cell, and otherwise **wrong** ([bug 546](bugs/546-recovery-trusts-an-old-count-of-cells.md)) | It doesn't start, and so spares nothing, until two servers of every cell have synced it. A recovery from single disks asks for `--others-are-gone`. |
| The given-up servers, an added cell | **wrong** ([bug 541](bugs/541-roll-call-spares-beside-a-drain.md)) | The recovery counts only cells that have started. Of those, two servers of every cell know, and their answers have a later map. |
| The kept servers, a removal | **wrong** (the same) | A roll call does without one cell fewer for each that was drained. So each cell that a recovery counts is either unheard or used up. |
| The given-up servers, a removal | safe | The recovery takes a tenth of all cells that the map has ever had. |
| The kept servers, a successor | **wrong** ([bug 542](bugs/542-roll-call-counts-a-new-holder.md)) | It doesn't answer for its cell until it has caught up, and by then two earlier holders know of it. |
| The given-up servers, a successor | **wrong** (the same) | The recovery doesn't count it until then either. That can ask for `--others-are-gone` in a small cluster too. |

The price is that drains use the allowance up for good: a cluster of 133 cells that has drained 13 waits for every cell again, as 0.7 did. These options were only argued.

| option | why it lost |
|---|---|
| Wait for every cell again | It doesn't cure bug 542, and up to 15% of large power cuts would be outages. |
| The recovery doesn't count draining cells | Two of a cell's servers can miss the drain's beginning too, if only maps are lost. |
| That, and a cell is removed only once two of its servers have synced its drain | It would cost no allowance, and is the thing to try. But it adds a wait to every drain, and says nothing of cells that 0.7 removed. |
| Count only the founding cells | A cluster that was founded small would never do without any. |

If every cell that a recovery silences has been removed meanwhile, it has reached at most one server of each real cell, which is the third case below.

## What no system can do

In each case, two histories give the servers that run the same disks, clocks and messages, and the promises require the first to serve.

1. **Half of the cells keep running, and are cut off.** That is what they see if the other half dies. It takes a false `--others-are-off`. So it is if two servers of one such cell keep running, and the others boot.
2. **They are frozen with their clocks, and thaw.** No time has passed for them, so it is the first case ([bug 98](bugs/98-frozen-written-off-cell-serves.md)).
3. **A recovery reached at most one server of each cell, and all the others boot.** That is a power cut which leaves those machines down. A cell that lacks a server still waits, so only cells that were lost whole serve, and they must be half of all.

We checked these against the code once more. Passes are counted on a clock that runs while a machine is suspended, and reads, writes, backups and flushes all need one. The third case reaches a little further than it says.
Servers count by their own maps, so two former holders of a cell's seats, which never heard that they were replaced, answer for that cell. The twin history is a power cut before their replacement.

One remainder is a choice, and not a limit. Four frozen cells of nine or more fool a gateway that was frozen with them, for 8 s. To stop that, [every query would visit half of the cluster](the-guard.md#asking-half-of-the-cells).

[Bug 92](bugs/92-init-founds-a-second-cluster.md) is alike. While no server of the first cluster can reach them, three emptied hosts have what they had at the first founding. Only the id in a gateway's command differs, and it is required. The seeds of `init` may differ too, so it waits for all of them.
[Bug 319](bugs/319-init-beside-a-running-cluster.md) was the case in which the first cluster could reach them, and didn't try.

## Disks that have all gone back

We had said that no system can tell [a cell whose disks are all old](rolled-back-disks.md) from a power cut. That holds for its own three servers. It doesn't while others have kept running, as they do if one cell's machines are restored from snapshots ([bug 3](bugs/03-backup-and-two-former-members.md)).

So a leader tells its *keepers*, the servers of the next two cells, how far it has applied. They save that, and say so in their answers to a roll call (`crates/node/src/rollbacks.rs`). A replica serves nothing below that entry.
Nor does it serve if it has applied another entry in that place. Its leader then logs a comparison, as does one whose log is shorter. If that is committed, two entries have had one place, which no clock or delay can cause. The cell then waits for a recovery, whose plan calls its disks `OLD`.
They keep the highest index. We first kept the highest term, so that a cell which had gone back erased their memory.
A server passes their word on to its peers, and they repeat it to a leader that reports less.

Our first version told the hosts and one cell each second, kept that in memory, and waited for nobody. It left three cases, and each is now closed at a price.

| the case | the cure | its price |
|---|---|---|
| The keepers have restarted too. | A file, `reached`. | Each server syncs it at most once a second, in the background, while a cell that it keeps is written. |
| They are out of reach. | If all of a cell's servers have restarted, it waits for two keepers. | It waits if both of the next cells are dead. With the hosts and one cell as keepers, the first and the last cell would each have depended on a single other. |
| Only the last second's writes are gone. | One keeper is told of each batch of entries, before its replies. All are told of the first after 0.1 s of quiet. | One more small message for each batch, beside the six or so that it takes. No write waits. |

**What no system can do.** If no disk or process outside the cell has a trace of the lost writes, the cluster is just as a power cut before them would have left it, and must serve. So it is in a cluster of three servers, and if the whole cluster goes back.
So it is, too, if the cell was cut off from its keepers for all of those writes. It must confirm them even so, since that is what it sees when the other cells are dead.

## Why no write waits for a keeper

Suppose that some rule makes every confirmed write leave a trace on another server. Take a cluster of two cells, and cut one off. Its servers see what they would if the other had died, and then the promises require them to go on confirming writes.
So they confirm one, of which the other cell can't have heard. A cluster of three servers has no other cell at all. With more cells, a gateway must reach half of them, but those needn't reach each other, and after `panels off` no write may depend on them. So any wait must end by a timeout, and the write is then confirmed without a trace.

A wait with a timeout would help only while keepers answer. There the word is already in the leader's socket before the reply is, and the kernel delivers it even if the process dies. What remains is a word that is lost on its way just as all three machines stop, or that no keeper has synced when all lose power.
To cover the first, every write would take another round trip, and for the second another sync. Neither was built.

## A router's trace

A gateway that survives has a trace too, in the reply, even in a cluster of three. We built two ways to use it, and kept neither.

In both, a router kept each cell's highest applied index, with the term of that reply. Going back breaks every connection, so each request on a later connection named that pair. It is refuted by a shorter log, or by an entry of a later term at or below that index.
Connections that had lasted named nothing new, or a follower that lacks its dead leader's last entry would have refused reads during the election.

We rolled a cluster of three back in virtual time, in 18 ways. It forgot 0, 1 or 3 whole restarts and 1, 5 or 20 writes, and the router then idled for 0 or 20 s.

| a server that is refuted | runs without an old value | what failed |
|---|---|---|
| takes it as a keeper's word, so that the cell waits for a recovery | 17 of 18 | `fuzz_what_routers_send`: garbled requests stopped two sound cells of three until a recovery. No router can do that today. |
| only refuses that request | 18 of 18, but 6 once another router had made 50 writes | All that had forgotten a restart served again, since their logs had grown past the index in no later term. |

The second is safe, and would protect a cluster's only gateway. But the status calls the cell healthy meanwhile, and the evident cure is to restart the gateway, which then reads the old values.
Other gateways read them all along. We judged that not worth a further field in every request, which is a choice and no proof.

What is left to try is the first way, with a pair that the cell has sealed, so that no router can make one up. That takes a secret in each cell's stored state, and a seal in every reply.
Even that protects no gateway that calls before the one with the trace.
