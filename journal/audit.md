# The audit on real processes

*`huddle audit` has been [retired](#one-audit). To run it or its script of planted bugs, check out `bbd399d`.*

The simulation drives the state machines. It never touches the sockets, the engines, the clock or
the gateway. `huddle audit` checks the same promises on the built program, as its clients see it.

## How it works, and why

- **Clients** use the stock `redis` crate. They share skewed sets of keys, and send reads, writes,
  conditional writes, deletes and forced moves through four gateways: two that read from any replica,
  one from leaders and one by quorum. All but the last keep copies. Ballast fills the cells at times.
- **Histories** are checked per key with Porcupine. Its memory grows with the square of a history, so
  a set gives way to a fresh one after 1,500 uses. That also keeps placement moving items. A search
  that gives up counts as a breach.
- **Cuts** need no privileges: every server advertises two proxies. A cut holds traffic back, and on
  healing either delivers it late or breaks the connection.
- **The observer** looks for the names of keys in the bytes bound for each data port. It uses neither
  the router nor the codec. A hedge can arrive after its query has been answered, so each watched
  set has one client, and a query is judged only when its set is next used, 400 ms or more later.
- **The budget** is checked on the cluster's counts, and on what `HUDDLE.MOVE` told each client. A
  count can lag, so a minute starts only at a reading that every cell answered.
- **Owners** are found by asking every server directly, between rounds. Answers aren't simultaneous,
  so only the same two claims eight times running are a breach.
- **A round** has one to three faults, mostly in one cell, with at most one bad disk. The next starts
  once the cluster is whole.

## The long run

Commit `e45dd77`, release build, four clusters at once for eight minutes. The machine had 32 cores
and much other work (load average 56 to 88).

    huddle audit --seconds 480 --seed 1
    huddle audit --seconds 480 --seed 2 --servers 16 --capacity 4000000 --move-budget 100000
    huddle audit --seconds 480 --seed 3 --servers 7 --capacity 300000 --move-budget 100
    huddle audit --seconds 480 --seed 4 --servers 10 --capacity 3000000 \
        --faults wipe,corrupt,roll-back,forget,resize,replace,kill,kill-all,strand,cut-feeds

**No promise was broken, over 877 faults and 21.7 million checked operations.** An operation is one
key's part in a command; they came in 3.7 million commands. A seed doesn't replay the timing.

| | seed 1 | seed 2 | seed 3 | seed 4 |
|---|---|---|---|---|
| faults | 221 | 207 | 240 | 209 |
| operations | 5,903,665 | 4,672,242 | 5,353,985 | 5,751,126 |
| queries that the observer counted | 30,782 | 25,936 | 13,943 | 32,962 |
| items moved | 56,665 | 52,516 | 597 | 43,981 |
| most in a minute, of the budget | 10,333 of 20,000 | 10,116 of 100,000 | 100 of 100 | 8,220 of 20,000 |
| writes refused as full | 17,087 | 262 | 13,347 | 25,266 |
| writes with unknown outcomes | 1,386 | 1,316 | 1,674 | 1,499 |
| keys read from copies | 873,965 | 639,717 | 598,857 | 776,735 |
| copies revoked | 125,109 | 81,635 | 71,336 | 109,119 |

The faults: 343 cuts and delays; 252 stops and kills, 31 of them of every process; 86 pauses; 117
wiped, spoiled or old disks; 46 orders to drain, add or replace; and 33 drills. Servers gave up 17
of the 29 spoiled disks. The other 12 were carried on with, and no answer showed any harm: damage can
hit a free page, a file that is rebuilt, or the log's tail.

- **One server down.** With a leader killed, paused or cut off, a key of its cell was written and
  read again after a median of 688 ms, and at worst 797 ms (17 drills). Attempts overlap: a single
  write that was already sent to a paused leader can still end as `UNKNOWN`.
- **Two down.** All 16 errors named exactly that cell's keys, after 3,001 to 3,012 ms, and other
  queries went on. The deadline is 3 s, so the reply came just after it. Routers now give up 2% early.

## Again, after the speed work

Commit `4167404`, five minutes each, side by side:

    huddle audit --seconds 300 --seed 1
    huddle audit --seconds 300 --seed 2 --servers 10 --capacity 300000 --move-budget 100

No promise was broken, over 292 faults and 26.0 million checked operations. With one server down,
recovery took at most 705 ms. With two down, the errors came within 2,950 ms.

## Can it fail?

It has found no bug in Huddle so far: nor did eight shorter runs before this one, with 796 faults. So
its worth rests on the planted bugs. `checks/audit_planted_bugs.sh` caught all twelve, in one run
each, at commit `b6c8919`. Two are also tests.

| planted bug | what the audit saw |
|---|---|
| `AcknowledgeBeforeSync` | wrong reads, and two owners |
| `ReadOnExpiredLease`, `ReadPastPendingWrite`, `IgnoreLeaseHolders`, `SkipRevocation` | wrong reads |
| `ReleaseChangedItem` | wrong reads, and lost writes |
| `DropStagedOnTimeout` | keys that could never be read again |
| `VoteFromOldDisk` | wrong reads, lost writes, and a cluster that didn't come back cleanly |
| `ReusePermitEarly` | more moves than the budget |
| `StageBeyondCapacity` | servers over capacity |
| `OmitKey` | wrong reads, and keys left out of errors |
| `UncountedRedirect` | fan-out below the traffic |

**What went wrong first.** On the first try, with an earlier placement policy, `SkipRevocation` got
through, and nothing in the report said whether the load had used a single copy. The report now
counts copies, hedges and redirects. Also, the first spoiled files were often locks, which hold
nothing: only 4 of 15 corruptions were noticed. The table and the log are now favoured.

## What it can't see

- A missing sync: a killed process leaves its writes in the kernel's cache. For that, run
  `huddle audit --gateway ...` against machines that lose power. That mode has no observer, no
  drills and no question about owners.
- Clock drift, TLS, a slow or full disk, and damage to the files of a running server.
- Two owners for only an instant, unless a client is given a wrong answer.
- Learned moves and held bytes are counted by the servers. The audit checks only that, at the end,
  clients find no more bytes than were counted.

## A short run of the independent audit

**The problem.** There were two audits of real processes. This one had found no bug in Huddle, and
[the independent one](independent-audit.md) many. But only this one ran in CI, and only it was tried on planted bugs.

This audit left each bug to random faults, so one that needs a rare race could slip through, and CI tried only two of the 14.
So each bug now has a *drill*, in `checks/independent-audit/scenarios/drills.py`, that sets up its moment on purpose. For
example, a gateway is left only one follower to ask; that follower is cut off; a key is written, and read there at once. Each drill runs
on the sound build, and must keep every promise. With its bug it must break one named promise: a crash or a timeout doesn't count.
Two more scenarios draw faults at random, on the sound build only.

    cargo build && sudo checks/independent-audit/short.py target/debug/huddle

**What went wrong first.** Of the first 30 runs, 28 ended as they should.

- `AcknowledgeBeforeSync` was missed. We hung every sync, wrote, and killed every server, expecting lost writes. But they had
  reached the kernel's cache. The drill now objects to the acknowledgement itself.
- The sound build failed: while a gateway was cut off, two queries reported 6 and 4 servers, and the capture saw 4 and 3. Behind
  a lost packet TCP holds later requests back, so they appear late or never. A capture can't judge fan-out while a gateway's own link
  loses packets, so those three cuts now run after the capture has ended. This audit's proxies could judge it, and the simulation does.
- In the next run, two controls failed because their frozen servers died of `SIGHUP`. We had left the run in the background of a shell
  that then exited, and a frozen `sleep` dies there too. Run it in the foreground, or under `setsid`.

**Why we kept two audits at first.** The short run catches all 14 bugs, and we had meant to delete this audit then: 3,300 lines.
Two reviewers who hadn't written it said no. On real processes, only this audit:

- asks every server who owns a key, between faults. The other compares gateways' answers and cells' counts at the end, and a drill only the former;
- counts fan-out while a gateway's link is cut;
- delays traffic;
- runs without root, in `cargo test`.

Also, the drill of moves catches its two bugs with no fault at all, so no drill is shown to notice a move that a kill has broken.

## Closing the gaps

We then went through this audit's faults and verdicts one by one, and gave the short run each that it lacked.

| this audit's fault | in the short run |
|---|---|
| kill, terminate, pause; kill or pause a gateway; kill a cell or the coordinator | `brief_crashes` |
| kill every process | twice at the end of most `brief_` scenarios: under load, and before the last reads |
| cut off, strand, cut one way, cut a link, cut feeds, slow; healing that breaks connections | `brief_cuts` |
| cut a gateway | `brief_chaos`, `drill_stale_copy`, `drill_cut_fanout` |
| wipe, roll back; flip bits of, remove, shorten or zero part of a file | `brief_bad_disks`, with full cells |
| forget | `drill_old_disk`, `brief_commands` |
| resize, replace | `brief_membership` |
| up to three faults at once | `brief_overlaps` |
| one down and two down: killed, frozen or cut off | `drill_one_down`, `drill_two_down`, `drill_two_silent` |
| stale hints | `drill_stale_hints` |

| this audit's verdict | in the short run | what shows that it can fail |
|---|---|---|
| saved writes survive; reads return the latest; replies hold every key | `check.py` | nine planted bugs |
| the same for hashes, counters, expiry, `MULTI`, scans and flushes | `brief_commands`, which also reads from leaders only | two planted bugs; `sabotage` |
| no item has two owners | `owners.py` asks every server, after each fault and at the end | `brief_sabotage` gives a cell three old disks |
| capacity; cells count all that they hold | `check.py`, `aftermath.py` | a planted bug; `test_checks.py` |
| the budget, by what clients were told and by the count of moves | `check.py`, `aftermath.py` | a planted bug; `test_checks.py` |
| fan-out, also while a gateway is cut off | `observer.py`, `socket_writes.py` | a planted bug, in five runs; `test_checks.py` |
| processes come back; cells become healthy; moves end; no sound disk is given up | `trial.py`, `aftermath.py` | `test_checks.py`; `brief_sabotage` |
| with two down, errors name exactly its keys | the drills above | a planted bug breaks the read |
| `--assert-speed` | only in the long run: `one_down`, `two_down` | |

- **Owners.** A gateway stops at the first owner that it finds, so it can't show a second. `owners.py` speaks the one request of the servers' protocol
  that it needs. It was written from the source's description of the layout, unlike the rest of that audit, but shares no code with it.
- **Delays.** Our kernel has neither `netem` nor a queue to user space. Proxies would have hidden who opened a connection. So `delay.py` routes marked
  packets through a TUN device. That takes the same rules as a cut, and acts on connections that are already open.
- **Fan-out under a cut.** The three cuts are back inside the capture. A library preloaded into each gateway notes its socket writes, and that count must
  be exact at all times. The capture must be exact outside cuts, and no higher within one. A packet that TCP held back could be counted
  for a later query of the same keys. So a cut lasts until the queues have emptied, and no keys are asked for twice in one.
- **A follower's pending write.** `drill_follower_reads` had waited for a race. Now the follower's links are delayed by 100 ms. The leader waits for
  its answer, and the news of the commit then takes 100 ms, while the read takes about one. It caught its bug in 10 runs of 10. The old drill stays, as `drill_follower_races`.
- **Without root,** `short.py` runs the 23 of its 44 cases that leave the network alone. They include fan-out, by socket writes.

**What went wrong first.** One run of `brief_overlaps` failed because it had counted no query during its cut. The observer's one client had waited 15 s
for a move, right through it. Moves now have a client of their own.

**What still differs.** Cuts and delays need root, where proxies didn't. Which faults overlap is drawn from fewer kinds. Commands beyond strings are judged by
counts, by deadlines and by a replay on Redis, not by a search for a linear order; the simulation still does that. And the clients are the audit's own, not `redis-rs`.

## One audit

With those gaps closed we deleted `huddle audit`: 3,300 lines, and a command of the shipped program. `cargo test` runs four of the short run's scenarios
in its place. They need no root, but are skipped without Python 3.11. To load and check a cluster that is already running, as `--gateway` did:

    checks/independent-audit/load.py --gateways A,B --record DIR --seconds 60 --no-census
    checks/independent-audit/check.py DIR --no-census

That is for test clusters only: it overwrites keys with fixed names, such as `item:0`, and leaves moves paused. `remote.py` adds the other kinds of command.
