# Reviews of the source

Tests find only what their authors thought of. So an independent review read the source for ways to lose saved
data, give a wrong answer or stop a cell, and took this journal's arguments as claims to be attacked. Each finding was
first reproduced by a test that failed. [The list of bugs](bugs.md) names the tests.

## Founding, folders, rejoining and the operator's procedures

**What it read.** Founding and identity (`node`); the data folder, the log, salvage, and the table's writer, packs and
index (`server`, `store`); rejoining, exclusion and fencing (`replica`); seats, drains, write-off, rebuilding and
upgrades (`coordinator`); and `docs/operating.md` and `docs/promises.md`, followed with an operator's likely slips.

**What it found.** Nothing in the store, or in exclusion under the stated assumptions. Every way to a wrong answer
began with an operator, whom the simulation models only as giving orders: it never uses the override, and never gives
two machines one id. `crates/node/tests/cluster/operator_errors.rs` now has such scripts.

| finding | effect | fix |
|---|---|---|
| two machines with one id | old values were read | one address for each id; [a case remains](../docs/promises.md#what-the-promises-assume) |
| the override left on | another server's empty disk lost writes | it lapses once the group serves |
| a server that missed the override returns with its folder | writes saved *after* the override were undone | the override skips 2^20 terms |
| the override on an old coordinator | the map forgot a cell | such a leader decides nothing, and is rebuilt |
| `init` with the override on one cell | other cells started empty | no group starts beside a kept disk |
| a foreign spare's folder | `/ready` passed | it must hear from a member |
| an idle gateway, and a leader that was cut off | `UNKNOWN`, up to 10 s later | a quiet leader is asked first |
| all addresses change | a gateway failed until restarted | it asks its seeds again |
| all addresses change, and saved maps are lost | the hosts never met | an old map doesn't displace `--coordinators` |

**Choices.**

- *Two machines with one id.* Letting the later one win would stop a sound server because of a slip elsewhere, and
  under a supervisor the two would take turns. Banning a displaced process for good would close the remaining case, but a
  host that seldom hears the real server could then ban it for a stray. So the one that is heard stays.
- *The idle gateway.* Probing every leader each second would find the failure sooner, but costs each of a thousand
  gateways a message to every cell. Asking only before a write costs an idle one a round trip. The first version just
  waited for the answer, and a leader that was cut off from gateways alone then blocked writes for 3.2 s: the wait must
  count as a silence, and be reported. The second took the leader's feed for a sign of life. It passed the scripted test and
  failed `checks/check_guide.sh PROGRAM 3`, which drops only what a host *receives*. Only an answer counts now.

**Seen, and left.** Neither was reproduced.

- After a start, an outdated address in `--coordinators` outranks the map's, until the next map or a call from that server.
- The map is saved without a sync. `rebuild-coordinator` just after a power cut to every server may start from an older one.

**What it didn't get to.** The table's check at start (`inspect`, `tree`), giving a snapshot, the arithmetic of leases and
permits, a real upgrade between two releases, TLS, and backups. It read the recovery from a lost cell, but wrote no new test
of it. The override and duplicated ids still aren't among the simulation's random faults.

## Moves, the read path, items and the gateway

**What it read.** The move protocol (`cell`: `state`, `leader`, `round`, `mail`), with handovers and recovery; the read
path (`cell/src/reading`, the data port, the reading threads, and the table's index, packs, tree and `unsafe` blocks);
expiry, copies, hashes and scans; the router's queries and batches; the gateway's rounds and `MULTI`; and the sender of a rebuild.

**What it found.** No way to lose a saved write, read an old value, have two owners, or pass the capacity or the budget.
All six findings are missing bounds. The simulation can't meet them: its values are small, its tables are in memory,
and it has no gateway.

| finding | effect | fix |
|---|---|---|
| a paused router kept its parked reads' places | the server refused all reads from the disk | a place is free when the fetch ends |
| items grew after their move was cut to size | a frame of up to 128 MiB | each try is cut again |
| a transaction's results had no limit | a gateway held gigabytes | the batch stops sending |
| floats beyond a double's range | one entry outlasted the lease on every replica | they count as more work |
| a pattern of megabytes | a gateway's thread stopped | at most 1,024 bytes |
| a server trusted routers to limit projections | replies of hundreds of MB | it checks too |

**Seen, and left.** None was reproduced.

- `HSCAN` with a hostile pattern over one field name of 1 MiB can still take a gateway's thread a billion steps.
- A request is decoded before its limits are checked, so a hostile frame of 16 MiB briefly takes about 30 times that.
- Pipelined writes to one key have one outcome. So in a full cell, a `DEL` that is followed at once by a larger `SET`
  fails with it, though a delete alone always fits. The replies are true.
- After the override on an old disk, a cell numbers its moves again from an earlier point. Their sources take them
  for decided, so they are cancelled until the numbers have caught up. If the earlier move is still open at its source,
  its verdict is applied to other items, which then have two owners.
- A target trusts a source's directory to fit the room that was reserved for it.

**What it didn't get to.** The coordinator's permits, placement, hints and the feed, the RESP parser, and the table's
check at start. It ran no real cluster.

## The read path and the gateway again, before the release

**What it read.** The table, but for its check at start: layers, frozen states, the location cache, packs, lending and fetching. The
reading threads, and what they share with leases and pending writes. Every `unsafe` block in `crates/`. All of the router, and the
gateway's connections, chunks, sessions, commands and protocol.

**What it ran.** The README and the operator's guide as written, with the files in `deploy/`: founding under TLS, steering,
growing, draining, restarting in turn, import, backup and restore. And readers that checked every value of 20 bytes to 270 KB
beside writes, moves and paused servers, once with the tables evicted from the kernel's cache three times a second.

**What it found.** Nothing in the store, the server or the router. Every finding is in the gateway, which the simulation leaves out.

| finding | effect | fix |
|---|---|---|
| `MGET` in a transaction whose results pass 8 MiB | an existing key was shown as absent | it fails |
| unread values, and an open transaction's arguments, were slices of large buffers | 2.2 GB, where the budget counted 10 MB | they are copied if they have to wait |
| replies that need no server weren't counted | 1.6 GB from 270 KB of commands | they count |
| a pipeline with writes read too much | it failed at every retry | the connection forgets its estimate |
| `RESET` on an old connection | it was closed before it could log in | it gets the time again |
| `AUTH` in a transaction | any number of guesses | the limit holds there too |

**Seen, and left.**

- Pipelined writes to one key share one limit of 8 MiB, toward which `SETRANGE`'s padding counts. So the ninth
  `SETRANGE` at an offset of 1 MB, each after a `DEL`, gets an error that it wouldn't get alone.
- A list of tiny fields takes several times the memory that it counts as. The values of an unfinished query keep their
  receive buffers until its deadline. Neither was measured.
- In one of about fifty restarts, a server had ended soon after it was started. Its log had no panic and no event of level
  `ERROR`, and was deleted before the rest was read. Three replays of the same steps didn't repeat it.

**The changes that came meanwhile.** It read those to the store, the server, the router and the gateway, and found nothing.
The checksums of pages could do most harm by a false alarm, so a new test changes the tree's depth by several levels in one commit.
It also read the fault tests that changed since `2557c3d`. None checks less than before, but two have another workload:

- `an_uncounted_redirect_is_caught` now runs without hints. It shows that the audit's observer can see the bug, and no longer
  that a short audit with the default options does.
- In the independent audit, one of the three gateways now has room for 200 copies. Another still has the default options.

**What it didn't get to.** The packages under systemd, the override, writing off a cell, the dashboard's scripts, and the new
rules for rejoining in [seats](seats.md).

## The move protocol, again

A reviewer who had written none of it, and hadn't read the reviews above, read it last thing before the release.

**What it read.** Nearly all of `crates/cell`, and its messages; permits, limits, drains, write-off and upgrades in `coordinator`;
the router's redirects, proofs and copies; scans and flushes; founding; the data folder; `tools/backup`; and the operator's guide. It
didn't read the table, the log, Raft's leases, the gateway, or most of `placement`.

**What it found.** Nothing in Stage, Release, Settle, Repoint or Close themselves. The first two findings lay where a move meets something
that the fault simulation leaves out: the loss of a cell, and large directories. [The list of bugs](bugs.md) names their tests.

| finding | effect | fix |
|---|---|---|
| a copy of a staged item, whose source is then written off | a router answered with an old value for ever | staged items aren't copied |
| a round that grew while the log refused it | an entry larger than a frame, which no follower receives | it goes in several entries |
| a write-off that no server had synced | after a power cut and a rebuilt coordinator, the recovery never ended | such maps are synced |

It read the code that saved the map without a sync, and **missed** that a power cut could then stop the coordinator for good. The
independent audit found that, and the third finding is a gap in its fix.

It also read what changed in `cell`, `coordinator`, `replica` and `node` from `2557c3d` to `4182fca`. It found no way to lose a write
in [the new rules for rejoining](seats.md), by argument only. The simulation became stricter, since it no longer excuses a coordinator
that waits, and loses unsynced maps. The audit's test of an uncounted redirect now runs without hints. That makes the planted bug
easier to meet, and the verdict asked for is the same.

**What it tried in vain.** The model with two handovers, which is now among its larger bounds (`cargo test -p huddle-cell --
--include-ignored`); with two moves as well, it didn't finish. Throwaway scripts mixed write-offs with drains, growth, expiry, tight
capacities and budgets, and late or repeated messages. Others imported, backed up during two drains, and restored the longest
keys and the hash with the most fields.

**Seen, and left.** None was reproduced.

- One Close can drop the pointers of 2,048 moves, after a home has been down for long. It isn't split, nor are its records fetched first.
- A backup replaces, without keeping it, an earlier file whose first frame it can't read, such as one from a later release.
- A read that waits for an expired item's delete judges its other items by the time at which it came.

## The fault tests that 0.3 changed

A fault test that fails is never loosened, and one that is wrong is replaced by one as strict. An independent review
judged each change since 0.2 from its diff.

| change | judgement |
|---|---|
| `f7dc5fd`: an order ends with the leader that took it | Sound. The owner is now asserted for each step, and a second order must finish the move. The check of one owner and the model's bounds are as before, and the model also stages offers twice. |
| `c604410`: a move to a dead cell answers 0 | Sound. `UNKNOWN` is still tested, by killing the source. |
| `a1dcace`, `1587d0b`: the capacity is raised at the end of a drain | Sound. It follows the old checks, and needs an item that fits nowhere, or cells that are 90% full. |
| `7918893`: no host's disk is spoilt while a coordinator's seat is to move | **Weaker, and restored.** See below. |
| `a0743a2`: the crash model sees plain writes | Sound. The model had missed bytes that were really written. |
| `c9e400a`, `bea5706`, `993f150`: names, formats, and a bug that needs real files | Sound. The crash test catches that bug. |
| `d56d15c` to `41c5121`, `0bf8fe0`: founding, upgrades and exclusion in the simulation | Sound. No limit changed, but 15 kinds of fault now share the seeds that 12 had. |
| `b33813f`: another planted bug for format versions | It replaced a new one that no seed caught. So the simulation doesn't show that the check of a sender's version is needed. |
| `4b3454d`, `91ba0dd`: more workloads | They only add. |
| `216cf6d`, `b95806b`, `0644482`: stalls and rebuilds | As strict or stricter. The deleted test of a rebuild at Tallow's size was arithmetic on a mechanism that is gone; a small group now tests the same. |
| `75d8bef`: the market gets 5,000 rounds of wild reports | **Weaker, and restored** to 20,000, which pass. |
| `75d8bef`: the worst case for one item is 9.3 times the optimum, from 5.25 | No fault test, but a weaker guarantee: [the policy changed](remaining-gain.md). A plentiful budget is tested with half the bids, since it is now spent evenly. |
| the placement simulation's `--copies 0` and `--read-limit off` | Sound. They were the defaults, and no bound changed. |

`7918893` followed four failed seeds, and took the fault away for as long as a seat was waiting to move. The test was right: one
wiped disk at that moment stops the coordinator until an operator acts, which is [a limit of the system](drains.md). The
fault is back, under every check of safety. Only a run in which the coordinator really ends with two bad disks needn't come to
rest, and its cells must still answer rightly for every key. The limit itself remains. At `e15c44f`,
`cargo run --profile checked -p huddle-fault-sim -- --first 8000 --seeds 16000 --probes` injected the fault 42 times. Two runs
ended with the coordinator waiting, and none broke a promise.

### The excuse for two bad coordinator disks

The review that restored that fault (`b7024d5`) also wrote its excuse, so another independent review judged it.
**It hid no wrong answer,** since every check of safety and the last read of every key still ran. **But it was wider than
the assumption that it stands for,** in two ways, and both are now closed.

| it excused | it could have hidden | now |
|---|---|---|
| any run that had *once* lost a disk while a seat was to move, and ended with fewer than two hosts caught up | a later, unrelated failure of two or three hosts to catch up | that very disk must never have caught up since, the second must be a host that was seated afterwards, and the third must be current |
| every reason for not coming to rest | a move left open, staged bytes, a dead server, an unready replica of a cell, an unanswered operation, or an expired item left behind | only what needs the coordinator is excused: its hosts' readiness, the map's version, permits, upgrades, a lower capacity, drains, and the start of a new cell |

An excused run therefore has an old or empty disk and a new holder's empty one at the same time, which
[the promises](../docs/promises.md#what-the-promises-assume) rule out. The excuse still doesn't ask whether the coordinator
*should* have moved the seat, because a change that was rightly proposed can commit much later. A scripted test does:
with the check of the other hosts' answers taken out, `a_drain_moves_the_seat_of_a_dead_host_of_the_coordinator_first` fails.

With the narrower excuse (`d92ce3a`), the same command for 16,000 seeds injected the fault 43 times. Two runs ended with the
coordinator waiting, and none broke a promise.

The case is rare, so the review also tried 2,000 seeds with an uncommitted change that wipes a host at once whenever a seat is
to move. The coordinator ended with two bad disks in 19, and 17 of those passed the narrower excuse and the last read. The other
two are *not* excused, before this change or after it: the coordinator stopped within seconds of the founding, before one of
the first cells had been told to start, so that cell's keys stayed unreachable. That is the same limit, and no answer was wrong.

The limit has since been [closed](seats.md), and the excuse is gone.

## The last changes to tests, and the last two fixes

An independent review judged each test that was changed late in 0.3: was the old one wrong, and is the new one as strict?

| change | judgement |
|---|---|
| `b7024d5`, `d92ce3a`: the excuse for two bad coordinator disks | Sound. It needs exactly those two disks to be behind, and applies only after the whole wait. Every check of safety and the last read still run, and no check of an ordinary run was lost. An excused run skips the wait for drains, and the limit itself remains. |
| `782770f`: the fuzzer's store writes its log once more | Sound. The old target demanded the last commit of a table while ignoring the log, which still covers it. The assertions are the same, and the failing input is a test. No target covers that fall-back followed by a replay of the log. |
| `abaa3d8`: the audit reads back 40 keys at a time, not 200 | Sound. Values of 70,000 bytes passed a limit that `docs/gateway.md` already gave. Every key is still read through every gateway, and an unread key is still a breach. The load and the faults are unchanged. |
| `bb91918`: stock clients ran with `--copies 0` | **Weaker, and restored** to default options, with which `.ci/stock/run PROGRAM Clients` passes since `64f3d78`. The check for ioredis also stopped asking that the keys lie in one cell. With that put back it failed in three runs of three: nothing moved in 20 s, and a query touched 0.33 servers, which only copies allow. So ioredis now runs twice: by default for at most one server a query, and without copies, where that takes moves. |
| `910a988`: giant sets are tested at a price of 4 | **Weaker, and partly restored.** The test was right: at the default price they gather more slowly than in 0.2, [as journalled](remaining-gain.md), and that remains. Nothing then tested that they gather at all at that price. A trace of three hours, not two, now must reach 1.1. |

It also read the last two fixes.

- `684e6c5`, the cluster's id in each disk and the map, **had a gap**: a foreign disk that the server had no seat for was
  deleted. That is [fixed](bugs.md). `--trust-own-disk` still adopts a kept disk whoever made it, on purpose.
- `e16ab52`, trying two addresses in turn, had no mistake that the review could find. Its test covers only old configured
  addresses beside a good map.

## Can a stranger find their way?

An independent review began with only the README, the architecture, and the openings of `placement`, `replica`, `cell`
and `router`. It gave two accounts from those, and then compared them with the code.

**How an item comes to move.** Each query names a cell where it should gather. The leader of each cell that it touches adds up,
for each item, the visits that the item would have saved elsewhere. When the saving for each read, times the reads still
expected, passes the price of a move, the item bids for a permit. With one, its owner offers it, the target stores it unserved,
and the owner gives it up in its own log if nobody has written it since. The target and the home are told afterwards.

*That was right, but incomplete.* The openings didn't say that a bid is lowered while an item has had few reads, that one read
is never enough, or that an item which keeps moving must wait. "Evicts" read as "deletes", and means "moves away".

**Why a follower's read is safe.** Its lease ends no later than the leader's, and no other leader can be elected until then.
The leader applies no write until every follower with a lease holds it. So such a follower knows of every write that anybody can
have seen. It sends readers of those that it hasn't applied to the leader, and answers for the other keys.

*That was right but for one detail.* An entry turns readers away only once the follower has acknowledged it, and not while it is
being synced. The review also had to guess which crate does that, since `replica` knows no keys.

**Five changes.** For each, it named a file from the documents and the folders' listings, before any search.

| change | the file that it named | right at |
|---|---|---|
| add `GETBIT` | `crates/gateway/src/command/table.rs`, with `strings.rs` | the first try, from the listing alone |
| how long move steps wait for the log | `crates/cell/src/round.rs` | the first try |
| when a router avoids a slow server | `crates/router/src/slowness.rs` | the first try |
| the bounds on the measured price | `crates/placement/src/costs/mod.rs` | the first try, with doubt: `price.rs` and `crates/wire/src/move_price.rs` each bound the price in force, with the same two numbers |
| one more check of the data folder at start | `crates/server/src/folder` | the first try, with doubt: `crates/store/src/folder.rs` checks each replica's disk inside it |

It only found the places, and made none of the five changes.

**What it mended.**

- The architecture used home, hint, anchor, ledger, report, source and target before it defined them. Its glossary lacked
  set, price, budget, table, domain and drain, and now gives the standard term beside each word.
- It gave the limit on open moves as 1,024, which is 8,192. It put `sampling.rs` in the wrong folder, had the router sample
  "a few keys" where it samples one home, and left `xtask` and the independent audit out of its table.
- "Set" meant both items that are read together and Redis's type, on one page of the README. "The prices" meant more than the price.
- The user documents spoke of cells, seats, homes, permits and hints without defining them. Each but `docs/sizing.md` now defines its own.
- The guide explained the automatic read limit twice.

[The journal's index](README.md) listed every entry.

## The changes to the independent audit's own scenarios

A reviewer who hadn't written them read `abaa3d8` and `56a72c1`, briefly and without running them. The smaller read-back and the
new refusals in `limits` are as strict as before, and `cut_off` is broader. Six scenarios had lost the low read limit that makes cells
shed sets. It is back, and on `2273f36` they pass with it:

    sudo checks/independent-audit/run.py target/release/huddle --seconds 30 \
        --only capacities saturation steering overload mixed_sizes cold_gateways

Two changes remain that weren't shown to be as strict: gateways have the default copies instead of `--copies 200`, and
`thousand` runs only if it is named.

## The test of an uncounted redirect runs without hints

Two reviewers noted that since `919147c` this test no longer shows that the audit catches the bug with default hints. That is so, and
the audit doesn't do it reliably. On a busy machine, 12-second runs with default hints missed it 3 times of 6 before that commit, and 2 of 4
after it. Without hints, 5 runs of 5 found 35 breaches or more ([the command](bugs.md)).

With hints, a query is redirected only if it comes between a move and the feed's news of it, which is sent within 40 ms.
`cut-feeds` holds the news back, but it also cuts the answers that `HUDDLE.MOVE` needs, so no watcher can begin a move meanwhile.
Reading at once after the move wasn't tried. It would race the feed, and it would drop the pause that keeps the move's own requests from
being counted against the query. A reliable check needs a new drill, which cuts one gateway's feed and moves a key through another.
The next review built it, as `--faults stale-hints`, and a second test uses it with default hints. It caught the bug in 6 runs of 6, with 17
breaches or more, and found none in 3 runs without the bug. It runs only if it is named, so that the default audit's faults stay as they were.
That audit still says little about whether redirects are counted.

## The late rules for rejoining, and the tests that changed with them

An independent review attacked `299e6c4`, `a949d9f` and the synced map (`4182fca`, `560ce31`, `1a1ed07`), by argument and with scripts.
It found three things. [The list of bugs](bugs.md) has the sequences.

| finding | effect | fix |
|---|---|---|
| a later term passed for the entry that moved a seat | after two elections and an old disk, the coordinator lost that entry, and had to be rebuilt | a log must contain it |
| a peer remembered a graceful stop across an override | an old disk could then lose saved writes | the rule for graceful stops is removed |
| empty disks of a written-off cell are kept | those servers are no spares until their folders are emptied again | [fixed in 0.4](bugs.md#empty-disks-of-a-written-off-cell-were-never-deleted) |

The reviewer wrote both fixes. With the rule went the tests that a graceful restart goes on beside a death: the script now demands that it
waits, and the test on real processes brings the dead server back. The scripts in which it had to wait remain.

It found nothing in the answer beside hung syncs, in the proof that a successor is its seat's first incarnation, or in the synced map. Those
three it only read. At `1a1ed07`, 4,000 seeds of the simulation (`--first 5000000`) break no promise.

It also judged each fault test that changed since `2557c3d`.

| change | judgement |
|---|---|
| `a949d9f`: the former holder's disk isn't spoilt while another host's is bad | Stricter overall. The old rules allowed that case only in the window that they excused, and a counter found it in none of 4,000 seeds. It is beyond the promises. A script in `seats.rs` now checks that the coordinator then waits, cells serve, and a rebuild works. |
| `4182fca`: power losses drop unsynced maps; two tests remove the synced map too | Stricter, and as strict. |
| `299e6c4`: the seeded group test | The two old variants draw the same faults. The new one never gives a handover an old disk, so it couldn't meet the first finding. |
| `c713559`: a key that rotted in the tree | As strict. The old test needed a commit over damage to succeed, which is now refused. The damage and the last assertion are the same, and it also demands the refusal. |
| `8918466`: the independent audit ignores the order of a hash, and exact expiries | As strict. That applies only to eight commands that it never sent before, and `PEXPIRETIME` is still exact. It wouldn't notice a `TTL` in the wrong unit. Only the new scenario that sets clocks has a wider margin. `thousand` and `--copies 200` are back. |
| `919147c`: the uncounted redirect | **Weaker, and restored** by the drill above. |
| `41ca775`, renamed probes and metrics, shared helpers | The same faults and assertions. |

## The replicas, copies and routers of 0.4

A reviewer who wrote none of it read all that changed since `a543db7` in `replica`, `node`, `cell`, `router`, `coordinator`, `server`, `wire`
and `item`, and looked mostly at how the new parts meet. It found three faults, showed each with a failing test, and fixed them.
A [late answer from before a restart](bugs.md#an-answer-from-before-a-restart-vouched-for-a-stale-read) could vouch for a stale read, and a
[candidate that had been paused](bugs.md#a-candidate-that-had-been-paused-waited-twice-as-long-again) could leave its cell without a leader for twice as long again.
The first led to an older one of the same kind: a table could be [pieced together from two transfers](bugs.md#a-table-was-pieced-together-from-two-transfers).
The simulation had met none of them. Its faults last 5 s at most, and each needs one particular message to be late or lost. After the fixes,
2,800 runs of 100 s, with faults of 12 s and 65 s added by hand to `fault_span`, broke no promise.

It found nothing in the leader's late syncs, applying before a sync, former holders, roll calls, waiting writes, refills, mirrors, relays, refusals,
the automatic budget, or what is sent and applied beside 0.3. Those it only read, and then ran in a mix that no test uses: 7,000 seeds break no promise.

    cargo run --profile checked -p huddle-fault-sim -- --mirrors --death --reading-threads --first 800000 --seeds 4000
    cargo run --profile checked -p huddle-fault-sim -- --mirrors --death --reading-threads --workload scripts --first 700000 --seeds 3000

It also ran 12,000 more seeds of the replicas' `no_read_without_a_lease_is_stale`, with handovers that name no entry, as a cell's don't. Two failed, with
the usual handovers too (`HUDDLE_SEEDS=11757..11758`, `18002..18003` at `3dc498b`). In the first, a server comes back with an
old disk and meets only a replaced server that hasn't heard so, while the third is excluded. Together they answer a stale read. That is two old disks,
which [the promises](../docs/promises.md#what-the-promises-assume) don't cover. In the second, a replica asks for one more turn at once, which the test takes for spinning.
The check and the turn were then [mended](bugs.md#an-old-disk-and-a-replaced-server-vouched-for-each-other). That those two servers can elect a leader, as in 0.3, was [mended later](former-holders.md).

Left as it is: a query that waits only for a mirror or a refill doesn't count toward its router's limit on running queries.

It also judged each fault test that changed.

| change | judgement |
|---|---|
| a follower's first read of a pending key may wait | As strict: both that read and the next must be sent to the leader. |
| the replicas' checker | Stricter: an unapplied entry counts only if readers are kept from its keys. |
| proposals share one write | It had moved from the leader's disk to a follower's. It now checks both. |
| a server on a foreign folder may have a later map | The old check was wrong. The new one allowed any map of the earlier cluster; it must now also be the one in that server's table. |
| `Survival` excuses two disks that haven't caught up | Right: that is the wait that the promises name. |
| a surge must answer 70% of capacity | **Lowered from 80% after a failure, and restored.** All of 900 seeds pass. |
| four expectations of the independent audit | As exact. Each follows a documented change. |
| the audit's loud sets are written less often while fan-out is counted | The same faults and assertions. More of the counted queries now reach mirrors, and fewer meet a write. |
| the drills for syncs and for hints | Stricter, and as strict. |
| the short audit counts no fan-out while a gateway's link is cut | A capture can't see what TCP holds back, so the old check was wrong. But **nothing there replaces it**, so `huddle audit`, whose proxies can, has to stay. |

## Before 0.4: the gateway, scripts, items and backups

A reviewer who wrote none of it read what had changed since `a543db7` in the gateway, the script runner, the item crate, the client library and the backup tools,
and tried its suspicions on real clusters, beside Redis 7.0.

What it found was in scripts and transactions, and [the list of bugs](bugs.md) has each. Limits that Redis doesn't have could leave a script half applied, and one of them
left a set deleted. `unpack` could write beyond Lua's stack. A reply of a RESP3 type came back as an empty list. Scripts' replies were outside every budget. A transaction ran without a script
that was too large, and an aborted one changed a setting. The reviewer wrote the fixes, and nobody else has read them. Its first changed the words of one error, which the comparison with Redis caught.

It found nothing in 73,000 pipelined commands that mixed scripts, transactions, watches, sets and moves, compared with Redis. Nor did it in 90,000 increments by script,
transaction and watch, while leaders were paused, a cell was drained and clients were killed: none was lost, doubled or out of order. No password showed in `MONITOR`, the slow log,
`INFO` or the gateway's log. Sets survived a backup, a restore and an import, and each mixture of 0.3's and 0.4's gateways, clusters and tools either worked or failed with an error.
Overload refusals beside transactions, and scripts on copied or mirrored keys, it only read.

Three things were left. While an upgrade from 0.3 is under way, a command on a set makes the reads or writes that are pipelined with it `UNAVAILABLE` too. `SRANDMEMBER` with a large negative count
built its reply before it was charged: 100 such connections took a gateway to 1 GB at its peak. That is [now bounded](bugs.md#repeated-random-members-took-a-gigabyte). And Lua 5.1 is old C in a child process with few limits, which may hold more faults like that of `unpack`:
run a gateway as an unprivileged user.

It also ran the independent audit's short run: all 15 controls passed, and all 15 planted cases broke the promise named. That doesn't replace `huddle audit`, which alone asks every server
whether it owns a key, delays packets, and counts fan-out while a gateway's link is cut.

## Before 0.4: transactions and reads, where they meet the rest

A reviewer who wrote none of it followed transactions, watches, scripts and sets from the gateway to the cell's state, beside moves, expiry, copies, refills, mirrors, shedding and
the formats of 0.3. It also read the reads without a leader, and `9d0b5ec`, `381c843` and `7ab1322`, and found nothing in those. It showed four faults with failing tests, and fixed them. Nobody else has read the fixes.

| finding | effect |
|---|---|
| [a held read used an old clock](bugs.md#a-read-saw-a-write-by-a-clock-from-before-it), whose effect the independent audit had seen | a `PTTL` above any that was set |
| [a stall between two readings of the clock](bugs.md#a-stall-between-two-readings-of-the-clock-cut-times-to-live-short) | a lock could expire early |
| [pipelined transactions on one key](bugs.md#pipelined-transactions-on-one-key-timed-out-on-a-healthy-cluster) | `UNAVAILABLE` from a healthy cluster |
| [scripts' items](bugs.md#scripts-items-were-outside-every-budget) | a gateway's memory had no bound; such a burst now gets more refusals |

It read past a [copy that was listed under the wrong key](bugs.md), which somebody else found at the same time.

Throwaway clients then appended unique words to shared keys, by pipelined commands, transactions, watches and scripts, while others read much-written keys from copies and mirrors. One run had kills,
pauses and moves, one ten drains, and one an upgrade from `a543db7` with gateways of both releases. No word was lost, doubled or out of order, none that was refused was applied, and no read was stale. Nothing was shed in those runs, so shedding was only read.

Suspected, and not shown: a write that waits over 0.5 s for scripts' turns makes its router take the leader for silent, and hold other writes back. And a pipeline that alternates reads and writes of a key in a dead cell
waits one deadline for each. It didn't read the Lua sandbox, `cjson`, the parser, relays, hints, the store, or the rest of `replica`.

## Before 0.4: operators' orders, and a fault during another's repair

A reviewer who wrote none of it read the coordinator but for its accounting; the node's maps, seats, roll calls and rebuilding; a cell's recovery, handovers and draining;
the replica, with the new rule for [former holders](former-holders.md) and the numbering of transfers; how a server opens and deletes disks; and flush, backup and restore.

| finding | effect | fix |
|---|---|---|
| a coordinator is rebuilt during a recovery, while an empty cell drains | the cell was removed with writes that it had taken | [it doesn't seal itself meanwhile](bugs.md#a-drained-cell-was-removed-with-its-items) |
| a rebuilt host's replica lacked the format version | it didn't wait for a former holder | [it is given the version](bugs.md#a-rebuilt-coordinators-host-didnt-wait-for-a-former-holder) |
| the override on an old disk forgets spent permits | 120 items moved in a minute, at a budget of 60 | none: the promises now say so |

All three came from reading. Random runs found nothing, and didn't meet the first. They order drains, growth, replacements and new limits, often twice, while cells and coordinators are lost and repaired:

    DISASTER_SEEDS=1200 cargo test -p huddle-node --test cluster disasters::

That search is coarse: a coordinator that skips the wait for announcements fails only 2 of its first 120 seeds.
Nine throwaway runs on eleven real servers, in which orders met kills and pauses under checked load, found nothing either. In six, servers also went back and forth
between 0.3 and 0.4. Three also ran about 230 rounds of backup, flush and restore.

**Seen, and left.** None was reproduced.

- A rebuild from a map that lacks the last changes can reuse a cell's number or a capacity's serial, or repeat a recovery's step that a cell has left behind. The promises assume the last map.
- A paused server's mirror keeps its expired copies in memory, whatever capacity is confirmed meanwhile.

**What it didn't get to.** Import, the backup's file, the pages of a transfer, the table, the market's use of the automatic budget, and the gateway's side of orders.

## Before 0.4: one audit, and the last fault tests that changed

A reviewer who wrote none of it compared each fault and verdict of `huddle audit` with the short run's, and found that it **may be retired.**
The three things that earlier reviewers had missed are there: servers are asked who owns a key, packets are delayed, and fan-out is counted during a gateway's cut.

    cargo build && sudo checks/independent-audit/short.py target/debug/huddle

All 44 cases ended as they should, in each of two runs; the second had two cores, and ran two cases at a time. Each of the 14 bugs broke the promise that it attacks. `DropStagedOnTimeout` shows as items that
nobody owns, which then can't be read back; `brief_crashes` catches it too. The six cases of `cargo test` also passed on two cores without root.

- With the default hints, `brief_chaos` missed `UncountedRedirect`, which only the drills must catch. Its count isn't empty, though: with
  `HUDDLE_HINT_BYTES=0` both observers objected to 586 queries, and to none of the sound build's.
- Without root, `cargo test` no longer cuts or delays a link, and no longer audits hashes, expiry or scans. Without Python 3.11 or x86-64 Linux it audits nothing.
- No planted bug makes two owners on real processes. Only `brief_sabotage` shows that this check can fail.
- The cases mostly wait, for half an hour in all. So two now run at a time even on two cores.

| change | judgement |
|---|---|
| the replicas' random tests start a crashed former holder at the end | The old test was wrong: it demanded progress where that could [lose writes](former-holders.md). The new one withholds that demand in 8 of 1,603 runs. But any exclusion excused the wait; now only another seat's does. Seeds 0 to 3,999 pass. |
| three scripts change a seat at 0.3's format version | **Weaker, and restored.** The former holder stayed at that version, so it made no read check, and a replica that vouched without a leader went unnoticed. The upgrade now ends once the spare has joined, and that mistake fails the test. |
| `brief_chaos` | Stricter than the loosened one. The capture may show too few servers during a cut, but socket writes must be exact then too. |
| `brief_bad_disks`, `drill_follower_reads`, `drill_two_down`, the merged cuts | As strict or stricter. The old drill of follower reads still runs. |
| `brief_overlaps` orders moves from a second client | The first version had counted nothing during its cut. The faults and assertions are the same, and more queries are counted. |
| the surges' streams | As strict as the first version: its streams are back, beside heavier ones. Judged by reading. |
| a third of the simulation's seeds batch revocations; the routers' fake cluster refills every key | As strict. No draw or check changed, two more probes are required, and the fake now does what a leader does. Judged by reading. |
| the simulation gives a removed cell only one old disk | Right: two are outside the promises. |

## Before 0.4: batches of revocations, and the last fixes

A reviewer who wrote none of it read the changes for a loud set that is written (`384baac..2e13d9d`), and seven earlier fixes that nobody had reviewed.
It found no wrong answer and no reordered write, but two waits that were too long. Both are fixed: [a batch could be put off again and again](bugs.md#other-revocations-put-a-batch-off),
and [one key's readers could keep all others out](bugs.md#the-readers-of-one-unapplied-write-kept-all-others-out). The simulation had seen neither.
With both fixes (`baf1184`) these seeds pass, as do the first 600 with `--workload scripts` or `--mirrors`, and the first 300 with `--workload commands`:

    cargo run --profile checked -p huddle-fault-sim -- --first 7000000 --seeds 3000

No changed test is less strict. But the routers' fake cluster used to drop fills, and so happened to test what follows. `a_fill_that_is_lost_is_asked_for_again` now does.

Seen by reading, and left:

- A read may now wait at a follower for longer than a router's delay before a hedge. A router that hears nothing else from that follower takes it for stalled until
  the reply comes, within about 0.3 s. If the leader is dead too, that router's reads of the cell's other keys may wait as long.
- Each turn of a follower goes through all its waiting reads, and there may now be over a thousand.
- A leader doesn't hand over for one gateway's broken link while writes wait for revocations. With batches, that may be most of the time.

## Before 0.5: fences, and where moves, copies and expiry meet the new waits

A reviewer who wrote none of it read the router's writes, fences and windows, the gateway's doubts and charges, and the cell's moves, copies and expiry beside read checks, passes and countersigning.
It found no write that is reordered or doubled, and no charge that leaks. It showed three faults with failing tests, and fixed them: bugs [123](bugs/123-moves-with-a-history-left-behind.md),
[118](bugs/118-copies-of-a-history-left-behind.md) and [119](bugs/119-dropped-sibling-leaves-doubts.md). In the first two, a history that an override had ended was trusted by somebody who knew better. Nobody else has read the fixes.

**Seen, and left.** Neither was reproduced.

- A report names no history. So until such servers get the map, the coordinator takes theirs, and may ignore the new history's for a few seconds if its log is shorter.
- A router never lowers a cell's term. If a whole cell is restored to an earlier one beside a running gateway, that gateway's fences don't outlast a change of leader.
