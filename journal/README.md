# The journal

The journal says why Huddle is built as it is. Each entry covers one decision: the problem, the options with their numbers, why one won,
and the wrong guesses. Where an option lost by argument and was never built, its entry says so.
The reviewers and testers whom entries mention were models.

An entry describes the code of its time, and its figures belong to that commit. [The benchmarks](../BENCHMARKS.md) have the current
figures, and [the logs of runs](runs/README.md) the measurements behind them. Entries use [the manual's words](../docs/concepts.md) and
[the code's](../ARCHITECTURE.md#the-words). A *set* is keys that are read together, and a *loud* set takes a large share of all queries.

## Where to start

| to learn | read, in this order |
|---|---|
| how keys are gathered | [rent-or-buy](rent-or-buy.md), [remaining-gain](remaining-gain.md), [moving](moving.md), [bundle-policy](bundle-policy.md) |
| why a read is never stale | [frozen-clocks](frozen-clocks.md), [witnesses](witnesses.md), [sessions-and-fences](sessions-and-fences.md), [two-servers](two-servers.md) |
| how a transaction spans cells | [commits](commits.md), [snapshots](snapshots.md) |
| why a bad disk loses nothing | [coming-back](coming-back.md), [rolled-back-disks](rolled-back-disks.md), [generations](generations.md) |
| where the CPU goes | [the-servers-share](the-servers-share.md), [cost-of-a-message](cost-of-a-message.md), [keys-and-bytes](keys-and-bytes.md), [the-gateways-share](the-gateways-share.md), [the-main-jobs-rate](the-main-jobs-rate.md) |
| how the promises are tested | [simulation](simulation.md), [independent-audit](independent-audit.md), [the bugs](bugs/README.md) |

## When items move

| entry | the question |
|---|---|
| [rent-or-buy](rent-or-buy.md) | When does an item move, and how bad can that be? |
| [remaining-gain](remaining-gain.md) | How much will a move still save, and how is the cost kept below hashing's? |
| [move-price](move-price.md) | What does a move really cost, and how does the cluster find out? |
| [sampling](sampling.md) | What if learning costs more than it saves? |
| [small-clusters](small-clusters.md) | How does placement notice that it can't win? |
| [shared-connections](shared-connections.md) | Why did merged pipelines put nearly every key on one cell? |
| [pruning](pruning.md) | Which parts of the policy earn their lines? |
| [short-budget](short-budget.md) | Who gets permits when there are too few? |
| [automatic-budget](automatic-budget.md) | What should the budget be when nobody sets one? |
| [space-prices](space-prices.md) | Who gets room in a full cell? |
| [room-for-writes](room-for-writes.md) | How much room may gathering take, and how do writes get it back? |
| [missing-keys](missing-keys.md) | How do keys that don't exist gather with their set? |
| [tags](tags.md) | How do keys with one `{tag}` start together, while stored keys are still found? |

## Balance and hot sets

| entry | the question |
|---|---|
| [read-limit](read-limit.md) | How is gathering kept from making a hot spot? |
| [balance](balance.md) | What should the read limit be when nobody sets one? |
| [busy-cells](busy-cells.md) | Why did gathering stop when every cell was busy? |
| [separate-machines](separate-machines.md) | Why did balance do nothing on separate machines, and what limits the gain there? |
| [loud-sets](loud-sets.md) | Why did the sets that are read most stay scattered? |
| [loud-copies](loud-copies.md) | What sets the p99 when a set turns loud, and how do gateways' copies carry it? |
| [written-loud-sets](written-loud-sets.md) | Why did a loud set that is also written collapse its cell? |
| [loud-onset](loud-onset.md) | Why did reads fail in a loud set's first seconds, and stall when a gateway died? |

## Copies and bundles

| entry | the question |
|---|---|
| [bundle-policy](bundle-policy.md) | Which copies does an owner buy for a server, and which does that keep? |
| [holding-bundles](holding-bundles.md) | How do servers hold millions of copies cheaply, and what does one cost? |
| [copying-collections](copying-collections.md) | How do copies answer any command, and how are the reads of scripts gathered? |
| [sessions-and-fences](sessions-and-fences.md) | How is a copy used without a clock, and without asking its owner? |
| [fence-storms](fence-storms.md) | How does a large cluster end many sessions without collapsing? |
| [own-copies](own-copies.md) | Do a gateway's own copies pay, now that servers hold bundles? |
| [hot-keys](hot-keys.md) | How can all servers answer for a key or a group that is written all the time? |
| [two-servers](two-servers.md) | How can a read of a bundle wait for only two servers? |
| [copy-choice](copy-choice.md) | Which items does a router copy? |
| [best-sellers](best-sellers.md) | Why did one cell set the peak of `tallow`, and what do copies give 400 routers? |
| [copies-lock](copies-lock.md) | How do a gateway's threads read the same copies without waiting for each other? |
| [mirrors](mirrors.md) | Who should hold copies when there are hundreds of routers? Bundles have replaced this. |

## Predicting and comparing

| entry | the question |
|---|---|
| [rivals](rivals.md) | Would another design do better, and what traffic hurts? |
| [held-out](held-out.md) | Does the policy hold on traffic that it wasn't tuned on, and what is left to win? |
| [query-logs](query-logs.md) | How is a user's log read without guessing? |
| [real-proportions](real-proportions.md) | What does placement reach with a real cluster's memory, and how much should that be? |
| [crowded-rents](crowded-rents.md) | How do groups gather when they outnumber the evidence, and what do the rules for shared items cost? |
| [zones](zones.md) | How do gathered reads stay in their zone, and outlive another? |
| [second-holders-first](second-holders-first.md) | Why did zones raise the fan-out, what can a short budget buy, and what are a cold start's extra visits? |
| [verdicts](verdicts.md) | How does a `MONITOR` capture become a prediction, and when can't it? |
| [judging-captures](judging-captures.md) | How does `simulate` know what a gateway would refuse? |
| [benchmark](benchmark.md) | How is speed measured fairly? |
| [what-a-query-costs](what-a-query-costs.md) | How are a query's requests counted, and the servers that it waits for? |

## Moving and finding items

| entry | the question |
|---|---|
| [moving](moving.md) | How does an item change owner? |
| [cheap-moves](cheap-moves.md) | How does a scattered item come to cost a fraction of a log entry? |
| [permits](permits.md) | How is the budget kept across the cluster? |
| [lowering-limits](lowering-limits.md) | When is a lower capacity or budget true? |
| [storms](storms.md) | What do reads wait for when every cell aims at one? |
| [hints](hints.md) | How does a router find an item that has moved? |
| [signs](signs.md) | How does a router find a bundle, or a set in an old cluster, from a few keys? |
| [relays](relays.md) | How do hundreds of routers hear of moves, without each leader telling each? |

## Reads

| entry | the question |
|---|---|
| [leases](leases.md) | When may one server answer alone? |
| [follower-reads-and-copies](follower-reads-and-copies.md) | How do several readers never go back in time? |
| [frozen-clocks](frozen-clocks.md) | How does a read stay right when a paused machine's clock stands still? |
| [cheap-checks](cheap-checks.md) | What does a read's safety cost, and who should ask the second server? |
| [witnesses](witnesses.md) | How can a router hear the second server itself, and what did that make needless? |
| [reads-without-a-leader](reads-without-a-leader.md) | How do reads go on during an election, and why is that safe? |
| [choosing-a-replica](choosing-a-replica.md) | Which replica is asked, and when is another? |
| [snapshots](snapshots.md) | How does a query, or a backup, see all keys at one instant without a clock? |
| [the line for a busy key](the-line-for-a-busy-key.md) | Who waits for whom, when a key's expiries make commits slow? |
| [stamps](stamps.md) | How does a query end in a few rounds, however often its keys are written? |
| [one-counter](one-counter.md) | How do all leaders come to ask one sound counter, and what does a query do without one? |
| [scanning](scanning.md) | How is every key listed while items move? |

## Writes and commands

| entry | the question |
|---|---|
| [commits](commits.md) | How does a write take effect whole and once, on any keys? |
| [metered entries](metered-entries.md) | How is a log's work bounded, when only running a command shows what it costs? |
| [overwriters](overwriters.md) | Should overwriters still share their locks? |
| [one-time-for-a-commit](one-time-for-a-commit.md) | By whose clock do keys expire in a commit across cells? |
| [expiry](expiry.md) | How does a key expire for good, whatever the clocks do? |
| [agreed-time](agreed-time.md) | How is one wrong clock kept from expiring keys? |
| [a-cells-time](a-cells-time.md) | What does a cell do when its clocks can't tell the time? |
| [before-an-expiry](before-an-expiry.md) | What must every reader see, once a key has been shown as expired? |
| [commands](commands.md) | How is a command defined in one place, and how do old log entries keep their effect? |
| [collections](collections.md) | How does a change among a million elements cost what one among ten does, without a second way to move items? |
| [long-strings](long-strings.md) | How did a string get 16 MiB, without the other bounds growing too? |
| [scripts](scripts.md) | How did Lua and `WATCH` work on one item that may move, with no Lua on the servers? |
| [scripts-on-any-keys](scripts-on-any-keys.md) | How does a script find its keys as it goes, and keep the order of times? |
| [flushes](flushes.md) | How does a slow flush delete every old key, and no later write? |
| [eviction](eviction.md) | How does a cache make room, so that no order fails? |
| [what-calls-for-eviction](what-calls-for-eviction.md) | How does a cluster know that room is really lacking? |
| [reads-of-copies](reads-of-copies.md) | How does LRU learn of the reads that copies answer? |
| [pools](pools.md) | How does a commit of several shares get its room, and no more? |
| [users-and-publishing](users-and-publishing.md) | Where are users kept, and how does a message cross gateways? |
| [turns](turns.md) | How do transactions' messages keep the order of their commits? |
| [failed-scans](failed-scans.md) | How does every stock client learn that its scan has failed? |
| [ending-rights](ending-rights.md) | How does a right end for queued commands, open connections and gateways that are cut off? |

## Servers that fail and return

| entry | the question |
|---|---|
| [coming-back](coming-back.md) | What does a server do with a disk that may be old? |
| [exclusion](exclusion.md) | How can a server restart while another is dead? |
| [rejoining](rejoining.md) | What keeps stand-ins, successors and revived groups from losing writes, and what can no server know? |
| [rolled-back-disks](rolled-back-disks.md) | Why do two servers that have both restarted wait for the third, and what can no system notice? |
| [invisible-restarts](invisible-restarts.md) | How do bundles, the lead and the ledger outlast a restart? |
| [slow-servers](slow-servers.md) | When does a spare succeed a server that runs, but slowly? |
| [former-holders](former-holders.md) | What keeps a replaced server that hasn't heard so from reviving its group? |
| [seats](seats.md) | How does a seat move safely, and which two faults at once must wait? |
| [copying-first](copying-first.md) | How does a spare copy a cell before it has a seat, with no new rule for rejoining? |
| [one-death](one-death.md) | Does a cell go on if one server dies for good, during a copy or a move of a seat? |
| [transfers](transfers.md) | How is a replica rebuilt without filling or slowing the giver? |
| [stalls](stalls.md) | How long does each fault of one server stop its cell? |
| [slow-disks](slow-disks.md) | How does a slow disk slow only what needs it? |
| [lossy-links](lossy-links.md) | How does a leader learn that its own link loses packets? |
| [failing-fast](failing-fast.md) | How do commands that need a dead cell leave room for the others, while an election costs no error? |
| [silent-zones](silent-zones.md) | How does a router get round a hundred silent servers at once? |
| [faults-at-the-peak](faults-at-the-peak.md) | What does each ordinary fault cost near the peak? |

## Operating and recovering

| entry | the question |
|---|---|
| [founding](founding.md) | How is a cluster founded once, and told from another? |
| [cluster-id](cluster-id.md) | Why must a gateway be told which cluster it serves? |
| [seeds](seeds.md) | How does a group start when it is new, or after a recovery, and never twice? |
| [growth](growth.md) | How are cells added, drained and healed? |
| [drains](drains.md) | Why did drains stall, and how is one cancelled? |
| [rolling-upgrades](rolling-upgrades.md) | How do releases roll with a way back, and what keeps a change without a gate out? |
| [upgrading](upgrading.md) | How did two releases run in one cluster, and what keeps the whole-cluster upgrade to 0.6 safe? |
| [no-mixed-releases](no-mixed-releases.md) | Why does 0.6 talk to no earlier program? |
| [first-day](first-day.md) | How are health, hot keys and deployment files offered without cost to queries? |
| [safe-set-up](safe-set-up.md) | Where do gateways run, so that users' rules bind applications? What do flushes, full cells and rollouts show? |
| [backups](backups.md) | How does data get out of a cluster whose items move, and into one? |
| [whole-imports](whole-imports.md) | How does an import know that it has everything? |
| [following](following.md) | How does a Redis that is in use move in, and how does its data go back? |
| [tools-that-overwrite](tools-that-overwrite.md) | How are a backup, a restore and the benchmark kept from destroying data? |
| [tools-that-know](tools-that-know.md) | How does a tool know that its source is the same, and that its copy will stay? |
| [recovery](recovery.md) | How are keys mended after a cell is lost, and what did the three tools of 0.5 do? |
| [generations](generations.md) | What is the one way back from losing disks, a cell or the coordinator? |
| [the-guard](the-guard.md) | Who keeps a cell that a recovery gave up from serving? |
| [routers-enrol](routers-enrol.md) | How can that cost a request nothing? |
| [roll-calls](roll-calls.md) | What must a server that has been off hear before it serves again? |

## Storage

| entry | the question |
|---|---|
| [storage-engines](storage-engines.md) | Which engines keep the log and the table, and how is damage to them found? |
| [packs](packs.md) | Where do values lie on the disk, and what is packed with what? |
| [full-servers](full-servers.md) | What limits writes to a large table, and what did each cure gain? |
| [cold-cells](cold-cells.md) | How does a cell serve, restart and rebuild with more data than memory? |
| [cheap-entries](cheap-entries.md) | Which of a log entry's packets, syncs and wake-ups can go? |
| [a-writes-wake-ups](a-writes-wake-ups.md) | How cheap can a write be, and what does a node's turn cost? |
| [one-sync](one-sync.md) | Can a damaged last record be told from a torn one without a second sync? |
| [fewer-wake-ups](fewer-wake-ups.md) | Which of a write's messages and turns can go, and how does one counter serve 133 leaders? |
| [calm-servers](calm-servers.md) | What may an idle server leave unsaid? |
| [cold-caches](cold-caches.md) | Why did a cold cell stop answering? |

## The gateway

| entry | the question |
|---|---|
| [gateway-protocol](gateway-protocol.md) | How are Redis commands parsed, pipelined and bounded? |
| [gateway-pipelines](gateway-pipelines.md) | When is a pipeline one query, and what bounds its memory? |
| [small-requests](small-requests.md) | Why does a small request take over twice Redis's CPU? |
| [mixed-batches](mixed-batches.md) | How can reads and writes that alternate share a batch, and keep their order? |
| [batches](batches.md) | How does a connection keep its commands whole and in order, with few rules? |
| [cluster-mode](cluster-mode.md) | How do clients of Redis Cluster connect, and what may an operator see of clients? |
| [one-router](one-router.md) | How do a gateway's threads share one router, and stay fast? |

## Speed, scale and overload

| entry | the question |
|---|---|
| [speed](speed.md) | Where did the time go? |
| [cost-of-a-message](cost-of-a-message.md) | Where does a query's CPU go, and how cheap can one more visit be? |
| [keys-and-bytes](keys-and-bytes.md) | What do each key and each byte of a read cost? |
| [the-gateways-share](the-gateways-share.md) | Where does a gateway's time go, under real traffic? |
| [the-main-jobs-rate](the-main-jobs-rate.md) | What limits the main job on one machine, and is 0.8 slower than 0.7? |
| [server-shell](server-shell.md) | How does a server use threads and sockets? |
| [reading-threads](reading-threads.md) | How do reads use every core, and never wait for the disk? |
| [bulk](bulk.md) | How do pings and short replies get past long frames? |
| [the-servers-share](the-servers-share.md) | Where does the servers' CPU go, and what do the slowest queries wait for? |
| [the-tail-of-bazaar](the-tail-of-bazaar.md) | Why did queries wait 200 ms on a cluster that was nearly idle? |
| [handshakes](handshakes.md) | Why did TLS swamp a large cluster? |
| [scale](scale.md) | What broke on the way to a thousand servers? |
| [full-network](full-network.md) | Why do answers collapse when the network is offered more than it carries? |
| [overload](overload.md) | How do gateways and routers stay useful when they are offered too much? |
| [measured-waits](measured-waits.md) | Can routers steer by the waits that servers measure? |
| [cutoffs](cutoffs.md) | Can servers decide what to refuse? |
| [checks-in-a-surge](checks-in-a-surge.md) | Should a router with a backlog use witnesses or checks? |

## Checks and bugs

| entry | the question |
|---|---|
| [bugs/](bugs/README.md) | What has been broken since 0.4, how was each bug fixed, and what did that cost? |
| [bugs](bugs.md) | What did the checks find before 0.4? |
| [reviews](reviews.md) | What did reading the source find that the checks had missed? |
| [one-full-leader](one-full-leader.md) | What stops 399 servers now? |
| [large-run](large-run.md) | How can a collapse of 399 servers be seen on one machine? |
| [simulation](simulation.md) | Do the promises hold under 200,000 seeds of faults? |
| [simulated-recoveries](simulated-recoveries.md) | Does a recovery lose only what its plan printed? |
| [audit](audit.md) | Do the promises hold on real processes, and why is there only one audit? |
| [independent-audit](independent-audit.md) | Do the promises hold in a check that was written without reading the code, and through real power cuts? |
| [crashing-the-store](crashing-the-store.md) | Does the real store survive a crash at every file operation, and keep a last copy? |
| [fuzzing](fuzzing.md) | What does junk do to each parser? |
| [one-harness](one-harness.md) | What do the checks on real processes share, and how do we know that sharing changed no case? |
| [ci](ci.md) | How does CI fail for every lost write, and take a third of the time? |
| [advisories](advisories.md) | Which known advisories apply to the dependencies, and why do they stay? |

## The code, the manual and the releases

| entry | the question |
|---|---|
| [walks](walks.md) | Which files did a query, a write or a move pass in 0.6? |
| [layout](layout.md) | How are the files grouped, and which doubles were deleted? |
| [assumptions](assumptions.md) | Which losses can no system prevent, and why are they no longer listed as bugs? |
| [manual](manual.md) | How did the manual lose a third of its words, and where did its details go? |
| [first-version](first-version.md) | What did 0.1.0 show? |
| [earlier-releases](earlier-releases.md) | What did each release up to 0.5 change, and at what cost? |

## What was removed

Code that served only a past decision is in the history. To repeat its figures, check out the commit that the entry
names, or else the one below.

| what | last in | what to use now |
|---|---|---|
| the scripts *cpu_cost*, *read_path*, *router_cost* and *move_cost* | `49d9341` | `scripts/compare.py` with `--earlier`: the rows `builds` and `defaults`. `huddle status` has the measured price of a move |
| the scripts *gateway_costs*, *contended_key*, *pipelines*, *slow_server*, *rebuild* and *growth* | `49d9341` | the system `tls` or `watched` of `scripts/compare.py` for the first; nothing times the others |
| the script *idle* | `df4642b` | `scripts/background.py` |
| the script *release_figures*, which compared 0.4 with 0.3 and 0.1 | `50271ebf` | `scripts/compare.py` with `--earlier` |
| the script *loud_onset* | `50271ebf` | nothing: it showed a difference only with [a patched router](loud-onset.md#finding-it) |
| the scripts *peak* and *peak_plot*, and the earlier forms of *machines* and *bare_network* | `50271ebf` | `scripts/machines.py` |
| the examples *layouts*, *searches* and *protocol*, and the store's feature *index-alone* | `49d9341` | nothing: those designs lost |
| the rivals *groups*, *triples* and *at-once* | `49d9341` | their figures, with those that beat Huddle, stay in [placement](runs/placement.md#rivals) |
| caution in bids, and the third anchor of a split set | `6108f74` | nothing: [they were worth too little](pruning.md#what-went) |
| `huddle audit`, and its script of planted bugs | `bbd399d` | [the independent audit](audit.md#one-audit) |
