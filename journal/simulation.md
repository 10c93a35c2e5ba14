# The fault simulation

## The problem

The bugs that matter need three or four unlucky things at once, and real processes meet them too
seldom, and never twice. So `checks/fault-sim` runs the production `Node` and `Router` in one thread, on a
simulated network, disks and clocks. A seed picks everything, and replays exactly.

## Choices

- **Our own event loop, not turmoil or madsim.** The logic does no I/O, so there was no runtime to
  replace. We built only this one.
- **Each seed leaves out about half the kinds of fault.** A few kinds at a high rate reach states that
  all kinds at a low rate don't.
- **Faults are aimed.** Half the victims are leaders. A server may crash at the very step in which it
  applies a step of a move. A key is read again within 50 microseconds of anybody seeing a new value.
- **Runs are short:** 6 to 13 s of faults. One in 25 lasts 100 s, since only that sees a permit reused.
- **Porcupine checks the histories.** An unknown write would stay open for ever and double its search,
  so `checks/history` turns those that nobody saw into spares, each of which may explain one answer.

## What went wrong

The very first run gave no verdict: it used 113 GB and was stopped. While a cell was down, writers
went on sending, a hundred writes to one key overlapped, and the search exploded. Each key now has
four writers who wait for their answers, and a search that takes 30 s fails the run. That is a
lighter load during a stall than before. Scripts in `crates/node/tests/cluster/extremes.rs` cover
piles of writes instead.

Probes twice showed that a path we took for tested had hardly run: copies (see
[that entry](follower-reads-and-copies.md)), and a router's requests that never leave. Both now have
faults of their own, and the test fails if their probes stay at zero.

We had expected it to find lost writes. Every [bug](bugs.md) that it found was something that never
finished. The one wrong answer, a write sent twice under TLS, lay in a shell that it doesn't run,
and was found by reading.

## The long run

    cargo run --profile checked -p huddle-fault-sim -- --seeds 200000 --probes

At `c404ad5`, in 3.4 hours of CPU. **No seed broke a promise.**

| seeds | steps | faults | operations checked | items moved |
|---|---|---|---|---|
| 200,000 | 4,162,141,273 | 2,546,249 | 309,676,190 | 4,534,188 |

| a crash at | Begin | Stage | Release | Cancel | Settle | Repoint | Close |
|---|---|---|---|---|---|---|---|
| times | 30,267 | 23,543 | 21,140 | 7,623 | 21,747 | 1,855 | 16,902 |

Servers came back with an empty disk 166,320 times, and with an old one 122,217 times. The rarest
paths that ran were a log that doesn't continue its table (292 times), and a new home dropping a
pointer to a deleted key (350). `cargo test` runs the first 2,000 seeds, and each planted bug.

The release, `9d25702`, ran 200,000 new seeds (`--first 2000000`): 2,534,704 faults and 308,871,128
operations, and none broke a promise. Nor did 200,000 others at `0b89cd0` (`--first 1000000`).

It leaves out sockets, TLS, the storage engines, the gateway, values over 120 bytes, and more than
40 keys. [The audit](audit.md) covers those.

## The long run for 0.3

    sim="cargo run --profile checked -p huddle-fault-sim --"
    $sim --first 1000000 --seeds 140000
    $sim --first 1140000 --seeds 60000 --reading-threads
    $sim --first 2100000 --seeds 25000 --workload commands
    $sim --first 2125000 --seeds 25000 --workload commands --reading-threads

At `41160c2`, nine of these 250,000 seeds failed, from three causes that the 2,500 seeds of `cargo test` don't reach.
Two causes were fixed at once, and the third [later](seats.md): it could make the coordinator wait for an operator.
With the code of `6794077`, the same seeds and the same checks, none fails: 3,765,498 faults, 358,421,808 operations checked and
4,967,665 items moved. The third cause was missed there by luck.

`224c335` ran the first 60,000, 30,000, 15,000 and 15,000 of those ranges: 1,806,075 faults and 170,688,298 operations. None broke a
promise, but seed 2127973 ended with no verdict, because the checker ran out of time beside 25 other threads. Alone, the unchanged
checker finds that history linearizable. The search is now [quicker for such histories](bugs.md), and as exact.

## The long run for 0.4

    $sim --first 1000000 --seeds 100000
    $sim --first 2000000 --seeds 100000 --death

At `381c843`, none of these seeds gave a wrong answer or lost a write, but **three failed**. One left a cell down beside a dead server, and is [fixed](bugs.md#an-unfinished-replace-counted-as-a-restart). Two
answered [a little under 80%](bugs.md#open) of their capacity in a surge. At `cff34f3` a fourth had failed, and was [fixed](bugs.md#a-restarted-replica-asked-for-the-same-three-things-without-end).
That commit also passed 10,080 seeds each of `--workload commands` (`--first 3000000`), `--workload scripts` (`4000000`) and `--mirrors` (`5000000`).

## The wide mode

0.4 passed 240,000 new seeds, and still lost writes in ten ways ([bugs 1 to 10](bugs/README.md)). The simulation had taken its faults from the
documents' assumptions, so a run that replaced a seat never spoiled a disk. `--wide` takes them from the rule instead: of a group's *own* disks, one may be old or empty at a time.

| it adds | how |
|---|---|
| old and empty disks beside replacements and drains | A successor's empty disk isn't a bad one: until it has caught up, the seat's disk is the former holder's. |
| former members | They may be emptied at will, or survive without having heard, and may boot first at a cold start. |
| stand-ins | A second machine takes a running server's id, at the same address or another, on an empty folder or a backup. |
| reboots | A clock goes on across a restart, or begins again from zero. Messages of an earlier life are held, or come again. |
| two bad disks | Two empty ones, and two old ones beside a third that has everything. |
| one cell | Three servers and their spares, where nobody outside the group can help. |

**Plots.** Each of those bugs needs five to twenty steps in order, which random faults don't line up. So a run plays one or two *plots* on one group
(`checks/fault-sim/src/wide/plots.rs`). A plot is a list of acts, such as "lose every map", "replace B" or "wait until C is excluded". Most are stories of known bugs,
but acts are left out, added, swapped and recast, and some plots are wholly random. In half the runs the usual faults go on as well.

**A loss shows at once.** Every command that a leader applies is recorded. No leader may apply another in its place, and whoever may read must hold it (`checks/entries.rs`).

**The other modes draw the same random numbers as before.** With the same servers' code, 200 seeds each of three of them took the same number of steps.

### What it excuses

Each excuse is judged from what happened, and not from what a replica says that it waits for. [Rejoining](rejoining.md) has the arguments.

| history | what is still required |
|---|---|
| Two disks of a group are empty. A successor's counts only if its former holder's is bad too, or if it has lost a disk that had claimed the seat. | Every answer is right, and every other group has a leader, unless it needs a coordinator that waits. With strings, a recovery must then end the wait. |
| The coordinator's old seats go on, from an old disk and an emptied former member, and the servers that it can ask know no better ([an assumption](rolled-back-disks.md)). | Once all are heard, the older group has stopped, and every sound copy is as it was. |

With `--death`, three more waits are allowed (`checks/survival/waits.rs`): a contested seat whose former holder is the dead server, a successor that needs that server's disk, and an
empty disk in a cell without a leader while the coordinator is in a named wait.

With `--freezes`, clocks stand still also in a plot's pauses. `--recoveries` has [its own entry](simulated-recoveries.md).

### What it found

[The log](runs/0.5-simulation.md) has the runs. On 0.4 it finds bugs 1 to 4 and 6 to 10, each within 1,000 seeds. Three planted bugs take out the fixes of 1, 2 and 4, and `cargo test` requires that it finds them.
It also found these in drafts of the fixes:

- A leader took a superseded machine's welcome, kept what it knew of the stand-in's log, and had the first apply entries that were never committed.
- A founder that had only been superseded took itself for forked, and its cell stayed down.
- A replica went on with a plan that left out an excluded peer, after that peer had proved the record old.
- A sound disk took itself for forked, if its last entry came in an era that then lost a tie, or in one whose claim had reached nobody else.
- A new host of the coordinator never heard of its seat, if the only server that had applied the change lost its disk. That was in 0.4 too.

### What it leaves out

- Forks, in practice. Since [a restarted pair waits](rolled-back-disks.md), its seeds hardly ever reach an older group that goes on. `forks::` in the replica's tests and `revivals::` in the node's have those.
- Folders of earlier releases. The fixtures in `huddle/tests/cluster` have those.
- `--wide` isn't combined with `--death`, so it demands progress only once every server is back.
- A second bad disk while a superseded machine still runs.

## Stalled connections

The usual runs leave a request unsent now and then, but block no connection, so they missed [bug 114](bugs/114-unsent-fence-spins.md). And they let a write of unknown outcome land at any time.
With `--stalls`, a router's connection takes nothing for up to 4 s, or delivers a write up to 5 s late, perhaps after the router has seen it break. Each router then follows its unknown writes, as a gateway's connection does.
Such a write must be applied before the next operation on its key, or never. That is judged for strings, and only if somebody reads the value.

It catches the planted `ProposeFencedWrite` in one seed of four, and `RepeatFenceAtOnce` in most. A late write seldom meets a server that leads *again*, so `crates/node/tests/cluster/fences.rs` tests that.
Over 10,000 seeds with `--stalls` broke no promise: alone, and beside mirrors, freezes, the other workloads, `--wide`, repairs and write-offs.

## Flushes and races

The fixes of bugs 426, 480 and 492 brought rules whose planted bugs no seed caught. Two workloads were added for them, so older seeds draw what they did.

With `--workload flushes`, routers flush one database or all. Each write appends its number to its keys, so a value names every write since its key was last deleted. Then the judge needs no search:

- A confirmed flush leaves no write that had ended before it began, and takes none that began after it ended. A refused one takes none.
- One whose outcome is unknown takes none that began after it had settled, or 10 s after it had failed.
- No transaction finds a write in part, nor does a query outside a flush. That is excused only if a cell has asked the deciding one 80 times in vain, and the flush wasn't confirmed.
- Once faults stop, queries, transactions and a flush must succeed.

It runs the client library's own driver, which is generic over its clock and network for that (`FlushCaller`). Only the search for a leader is the simulation's.
A copy of the driver would have hidden `AskForHoldsOnce`. A paused tokio runtime needs a feature that a build of the workspace would also have turned on in the product. Neither was built.

With `--workload races`, purchases race an expiry while one cell is 15 to 48 ms ahead, and watched transactions race a key that comes and goes.

Chance caught few of the planted bugs, so most have an ambush.

| planted bug | what it takes | seeds that catch it |
|---|---|---|
| `CommitAcrossFlush` | nothing | 16 of 32 |
| `IgnoreDecidingMark` | the caller dies or pauses at the first mark | 14 of 32 |
| `HoldBesideShares` | another router pauses in mid commit as the flush begins | 4 of 64; 1 of 48 without |
| `WriteUnderOldHold` | a cell is away for 17 s from the first mark, and routers then reach it before the deciding cell does | 7 of 64; 1 of 48 without that order |
| `TrustLateNewsOfHold` | the same, and a request for its hold comes again | 2 of 96; 0 of 64 without. Bug 506's fix deleted its rule |
| `UndecidedBesideMark` | the deciding cell's disks hang for 17 s with the mark | 3 of 64, before bug 506's fix; bug 545's fix deleted its rule |
| `GiveUpHoldUnasked` | the same, while no other cell reaches it | 2 of 29 |
| `AskForHoldsOnce` | a cell is added while one is slow to hold and can't reach it, the caller's map is old, and writes use just those two | 3 of 64; 0 of 64 beside the usual faults |
| `JudgeWatchEarly` | each change of the watched key is counted in another | 37 of 40 |
| `TrustUnheardCells` | the offer's cell steps ahead, and isn't heard | 6 of 40 |
| `ReadPastUnheardLead` | also, the purchase's disks stall | 12 of 40; 0 of 32 without |

Each count is from when that ambush was added. The four rarest are caught only by the quarter of the seeds that has their ambush, so the tests try only those, and up to 200.

Before [bug 502's fix](bugs/502-stalled-flush-deletes-later-writes.md), 4 of 264 seeds lost a later write, once the hang of the disks was an ambush. One of them showed its second form, after a pause. Three other failures were the workloads' own:

- Two of 400 seeds of races had a read miss a purchase. A cell with two servers had doubted a step of its clocks and kept its old time, so the next step put another cell 96 ms or more ahead of that. This is outside the promises. For a while no cell stepped until all had caught up. They step freely again, and 1,600 seeds gave no wrong read.
  A read's margin runs from the earliest time of a doubt. Running it from the latest would have covered these, by reading.
- A write was left in part after a cell had asked in vain for 8 s. The judge had counted an answer to an earlier leader, which cells ignore.
- The last transaction, on 32 keys, didn't fit under a capacity that the operator had lowered. It tried until its deadline and ended as unreachable, not as full. In the seed that we traced, it waited for moves to make room, and the budget of three a minute was spent, as [the manual](../docs/sizing.md#room-for-writes) allows. So the capacity is raised again first, but only if the budget is 60 or less.

It leaves out the gateway, backups and recoveries beside a flush, and freezes of over 3 s ([bug 506](bugs/506-frozen-cell-deletes-later-writes.md)).

## A search that ran out of time

The search for a linear order has a limit of 30 s on the wall clock. At `af00092`, on a machine with four
times as much work as cores, seed 127 of the commands workload met it, and the test failed without a verdict.
The same program replays that seed in 0.6 s, and finds the history linearizable. So we take it that the
process was stalled. We left the limit as it is.

## A planted bug that only seemed to be caught

`LendTimeToLive` lets a copy answer `PTTL` for a key that expires. At `9d133ad6` none of its test's 1,000 seeds caught it. We suspected that a fix had made copies rarer,
but they answered 9,477 reads in those seeds, against 9,252 at `32f7c159`. There the test had passed by seed 965 alone, which fails in the same way without the planted bug.

The copy gives the right expiry, and the router counts down to it from the time of the holder's cell. The judge of commands accepts the time of any server, so more such reads wouldn't help.
A scripted test in `crates/node/tests/cluster/bundled_collections.rs` has taken the test's name and place. The holder's cell is 200 or 900 ms behind the others,
and each answer must be right to the millisecond. With the planted bug, the first answer is 190 ms too long.

Seed 965 (`--workload commands --bundles`, at `32f7c159`) is unexplained. After a follower's acknowledgement, a turn that the leader was spared would have proposed an entry, which looks like a sweep of three expired keys.
That resembles [bug 534](bugs/534-spared-turns-had-work.md), which cost only time. The seed draws another run now, and we know of no change that removed the cause.

## The planted bugs

These bugs can be planted in a debug or `checked` build. In a release build their branches don't exist.

| bug | caught as |
|---|---|
| acknowledging before the sync | `Durable` |
| counting an entry as synced that a follower only holds | `Durable` |
| believing a witness that was asked too early, is fenced or in a later term, or has a write that the answer lacks | `Latest`, with `--freezes` |
| reading without a lease, although the peer's log is longer | `Latest` |
| reading on a lease alone, beside frozen clocks | `Latest` |
| breaking any [rule for copies](sessions-and-fences.md#how-it-is-checked), beside frozen clocks (eighteen bugs) | `Latest` |
| releasing an item that has changed | `Latest` |
| calling a move cancelled while its Release is in the log | `OneOwner` |
| dropping a staged item on a timeout | `OneOwner` |
| voting from an old disk | `ComingBack` |
| counting an excluded server again without recording that | `ComingBack` |
| forgetting the peers' answers when the source of a copy dies | `Survival` |
| a seat's new holder answering as if the former one had saved nothing | `ComingBack`, with `--wide` |
| an emptied server taking up a seat that nobody has confirmed | `ComingBack`, with `--wide` |
| a process going on after a second machine has taken its place | `Durable`, with `--wide` |
| two restarted servers going on without the third | `Durable` or `Latest`, with `--wide` |
| a recovery calling a cell whole from one disk, or choosing disks before it has locked them (two bugs) | `Durable`, with `--recoveries` |
| a cut-off server taking its disk for complete, or a plan not asking for `--others-are-off` (two bugs) | `Latest`, with `--recoveries` |
| a router believing one cell alone, or a server answering a router of another generation (two bugs) | `Latest`, with `--recoveries` and `--freezes` |
| taking messages from another cluster | `OneCluster` |
| `init` not listening for an existing cluster | `OneCluster` |
| reusing a permit early | `Budget` |
| answering "absent" for an unreachable key | `Latest` |
| not counting a redirect | `Fanout` |
| a follower reading past a pending write | `Latest` |
| showing reading threads a state only after sending messages about it | `Latest` |
| applying a write before copies are revoked | `Latest` |
| sending a gateway a new copy without noting that it has one | `Latest` |
| a server keeping a revoked copy | `Latest` |
| staging beyond capacity | `Capacity` |
| a server keeping copies that no longer fit | `Capacity` |
| a replica expiring an item by its own clock | `Latest` |
| a share or a read ignoring when its keys expire, or a share setting expiries by its own time (three bugs) | `Serializable`, with `--workload expiries` |
| never deleting expired items unasked | `Rest` |
| leaving moved items out of a scan | `Latest` |
| repeating a write of unknown outcome under a new id | `Latest` |
| reading or scanning past a prepared share, or moving its item (three bugs) | `Latest` |
| dropping a prepared share on a timeout, or without cancelling its commit (two bugs) | `Latest` |
| deciding a commit that was cancelled | `Latest` |
| breaking any rule of a flush (seven bugs) | `Serializable` or `Latest`, with `--workload flushes` |
| trusting that an unheard cell isn't ahead, or judging a watch early (three bugs) | `Serializable`, with `--workload races` |
| preparing a share without room | `Capacity` |
| running a commit whose outcome is forgotten, settling a late copy or out of order, or handing a locked key's slot over (four bugs) | a wrong value, by the model |
| leaving a new log file without its header | a sound disk called damaged, by the store's crash test |

    cargo test -p huddle-store --test crash planted
    cargo test -p huddle-fault-sim every_planted_bug_is_caught
    sudo checks/independent-audit/short.py target/debug/huddle   # 14 of them, on real processes; CI runs this
