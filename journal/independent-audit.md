# An independent audit

This audit was written from the documents and the built program alone, without reading the source, but for [one request to servers](audit.md#closing-the-gaps).
It shares no code with `huddle audit`, which [it has replaced](audit.md#one-audit). Its clients record what they send and get back while the
cluster is broken under load, and its own checker judges the record.

    sudo checks/independent-audit/run.py target/release/huddle    # every scenario, side by side
    python3 -m unittest discover -s checks/independent-audit      # the checks, on known-bad records

`--only NAME` runs one scenario, and `--skip NAME` leaves one out; they are in `scenarios/`, one file a subject.
`costs.py` shows what each fault cost. For a new cluster on other machines, which you break by any means:

    checks/independent-audit/remote.py record DIR --program huddle --gateways A,B,C --pages A_HTTP,B_HTTP,C_HTTP
    checks/independent-audit/remote.py judge DIR
    checks/independent-audit/remote_founding.py huddle DIR SEEDS_1 SEEDS_2 ...    # several clusters, not yet founded

The audit of 0.4's final program comes first. [The one before it](#release-04-the-last-audit), 0.4's [earlier ones](#release-04), and those of [0.3](#release-03-the-last-audit), [0.1](#release-01) and [0.2](#release-02) follow.

# Release 0.4: the final program

The way that routers wait for copies of loud sets was changed after the last audit. So another auditor, who didn't read the source either, repeated it on `e55c095`,
and cut the power of separate machines. **170 of 175 scenarios passed, and no answer was wrong in any run.** No scenario or check was changed.

    sudo checks/independent-audit/run.py target/release/huddle --previous huddle-0.3 --at-once 18

That took 33 minutes, with 32 cores, data in memory, seed 1 and the default 150 s. It had 3,864 faults, 12,142,933 reads, 4,269,788 writes and 1,184,315 moves.
The upgrades and `thousand` passed. The load average reached at least 114, partly from the trials below. A run on `29d4e57` was stopped when `e55c095` came: 56 had passed, and `huge_writes` had failed (1,049 MiB).

## The five failures

- **`loud_sets` and `loud_sets_limited`, which passed on `d998f6b`.** Each looks once, 10 s into its load, for more than 6 copies at one gateway, and each found 6.
  All their other checks passed, through 67 faults, with 13.7 million keys answered from copies.
- **`dead_pipelines`,** [as before](#the-three-failures), and with one more breach: 4,000 `SET`s to a frozen cell took two deadlines (5.9 s). To a dead cell they took one. We didn't find out why.
- **`huge_writes`,** as before: a gateway took 1,087 MiB of the 1,024 allowed.
- **`huge_writes_and_faults`,** as before: a paused leader was not ready again within 60 s, so the scenario's other faults weren't tried.

The first two don't seem to come from the change. We repeated the start of `loud_sets_limited` by hand on both builds, side by side, and watched `huddle_copies` for 25 s.
`--only loud_sets_limited --seconds 1` prints the figure at 10 s, as "copies before the faults".

| build | trials | copies at 10 s: least, median, most | trials with 6 or fewer | trials that had 16 or more by then |
|---|---|---|---|---|
| `d998f6b` | 13 | 6, 26, 65 | 3 | all |
| `e55c095` | 13 | 3, 54, 132 | 2 | all |

So on both builds **a gateway can lose the copies of a set that is still loud,** and stay without them for up to 14 s (`d998f6b`) or 9 s (`e55c095`). We didn't find out why.
With the default read limit, as in `loud_sets`, one trial of each build never had more than 12 copies, and a set has 20 keys. On so busy a machine, that scenario may not get a whole set copied before its faults.

## Power cuts on separate machines

Nine servers ran on six virtual machines with one core each: three machines had one server, and three had two, of different cells. A seventh, with four cores, had three gateways and the clients.
A cut kills the processes and drops all unsynced writes. Each of the first two runs had about 140 s of faults, with one partition. Between them they had 21 cuts:
4 of one server, 2 of a machine with two, 4 of one cell's machines, 4 of two cells', and 7 of all servers (once 5 s into a recovery).

| `remote.py record` | cuts | reads | writes | items moved | also | verdict |
|---|---|---|---|---|---|---|
| every kind of command; servers had `--read-limit 3000` | 11 | 135,061 | 52,770 | 68,574 | 8 cells drained and added, and 120 backups; the last 4 cuts on disks held to 1,000 operations a second | **kept** |
| `--together` | 10 | 123,913 | 38,778 | 8,199 | 53 million keys from copies, 9,561 revocations, and 1.9 million refusals for overload | **kept** |
| the control: `--no-drains`, and syncs did nothing for the last 8 s before the cut | 1 | 13,478 | 5,420 | | 8 keys weren't linearizable, and two cells never came back | failed, as it must |

The control's clients couldn't finish, so only its plain strings were judged.

**Not covered:** on separate machines, founding, mirrors, TLS, upgrades, locks and windows, and cuts of a gateway. Otherwise, [as in the last audit](#what-the-last-audit-left-out).
No scenario was added for the change itself, so how long a read waits for a first copy wasn't judged.

# Release 0.4: the last audit

A further auditor, who didn't read the source either, ran the whole audit on `d998f6b`, and then added 11 scenarios.
**All 164 earlier scenarios passed, and no answer was wrong in any run. Three of the new ones fail:** two on time, and one on memory.
They are left in the audit, so a whole run fails until the program changes.

## The three failures

    sudo checks/independent-audit/run.py target/release/huddle --only dead_pipelines huge_writes huge_writes_and_faults --at-once 1

- **`dead_pipelines`: a pipeline can wait many deadlines for a cell that is down.** The guide says that commands on different keys run side by side,
  and that a read or a write takes at most 3 s. A frozen cell and a dead one gave the same times. The last three rows have no promised time as a whole,
  but the last fails the scenario, whose client gives up after 15 s of silence. Tried by hand, 0.3 took as long for the last row.

  | one pipeline, all for that cell | time until its last error |
  |---|---|
  | 200 or 4,000 `GET`s or `SET`s; 200 `MGET`s, `HUDDLE.FETCH`es, `INCR`s or transactions | 3 s |
  | 200 keys, with `GET` and `SET` in turn; 200 `GETDEL`s; 200 scripts | **20.6 s:** a deadline for each 32 |
  | 20,000 `GET`s | 15 s: a deadline for each part |
  | `SET` and `GET` of each of 200 keys | **77 s** |
  | `SET` and `GET` of one key, ten times | **59 s,** and 47 s until its first (by hand) |

  By hand, a `GET` of a healthy key in front of five such pairs was answered only after 29 s, on both releases.
- **`huge_writes_and_faults`: a server doesn't catch up during a flood of writes.** 32 clients sent `MSET`s of up to 30 MiB without pause, to six servers.
  A leader was paused for 3.5 s, and was not ready again within the audit's 60 s. The run ended there, so its other faults were never tried.
  In a repeat by hand, that server was copying the table at about 6 MB a second, began a second copy after 135 s, and was still not ready after 150 s. It was ready 3 s after the flood stopped.
  So was 0.3's. Meanwhile the cell has only two sound servers; in all three runs it also held an election with no further fault.
- **`huge_writes`: a gateway took 1,041 MiB** under the same flood with no fault. The scenario allows 1,024, after [the advice](../docs/sizing.md#gateways) to allow 1 GB.
  Only 59 of 730 `MSET`s were written whole: 228 got `UNKNOWN`, 312 `UNAVAILABLE` and 131 `ERR`. Of the ordinary writes beside them, 61 of 6,433 failed. Nobody was elected, and all recovered within 3 s.
  Two trials of 40 s had passed before: 477 MiB with 8 clients, whose `MSET`s were all written, and 954 MiB with 32.

## The runs of the last audit

One machine with 32 cores, data in memory, seed 1, and the default 150 s. The whole audit took 34 minutes, of which `thousand` took 7. The load average reached at least 130,
partly from short trials of the new scenarios. Each scenario has one run at full length. 0.3 is `a543db7`.

    sudo checks/independent-audit/run.py target/release/huddle --previous huddle-0.3

| commit | scenarios | faults | reads | writes | items moved | failed |
|---|---|---|---|---|---|---|
| **`d998f6b`** | **the 164 earlier ones** | 3,678 | 12,150,483 | 4,378,649 | 1,183,873 | **none** |
| `d998f6b` | the 11 new ones | 216 | 384,731 | 65,103 | 26,142 | the three above |

Reads and writes count the recorded clients of plain strings only, and include the controls. A cell served again at most 0.73 s after losing a server,
and with two down its keys failed within 2.95 s. A paused holder delayed its keys by at most 0.41 s. The audit's own timer was at worst 0.5 s late.

| what had to happen | scenarios | what shows it |
|---|---|---|
| Reads were refused for overload | the `surges` and `together` ones, `upgrade_in_a_surge` | 21.6 million by gateways' metrics, and 190,388 in the record |
| A busy cell shed sets | `shed_sets`, `shed_sets_when_full` (new) | 24 sets were piled on a cell that was 35% or 93% busy. None left in 25 s with the read limit off. With `auto`, 36 and 43 left, as they were piled up again under faults |
| Copies and mirrors answered | the `loud_`, `together` and `written_set` ones, and others | 108 million keys from copies, 961,439 revocations, and 1.5 million keys from mirrors |
| Scripts ran | 17 of them | 127,969 recorded appends by script |
| An upgrade from 0.3 | the seven `upgrade` ones | nothing was lost; by the guide, no request failed |
| 1,000 servers | `thousand` | 233,801 reads and 122,872 writes; the fan-out of 4,148 queries equalled the capture's |
| A loud set was written while its leader failed | the three `written_set` ones | 114 faults; before them no write failed, and the longest took 0.31 s |
| Very many gateways held copies of written keys | `many_holders`, `more_holders`, `many_mirrored` (new) | 59 to 95 holders, all asked at once after a write, through 132 faults of leaders, followers and holders |
| Writes waited behind scripts' turns | the three `script_turns` ones (new) | no plain write failed, and nobody was elected |

A plain write behind scripts waited up to 0.4 s with 10 gateways, and 1.5 s with 96: the guide's 50 ms is for one turn. With 60 or more, a write to another key
waited up to 0.5 s; we didn't find out why. A script took up to 4.3 s, although the deadline is 3 s.

No earlier scenario's load or check was changed. The `written_set` ones gained a count of how long their servers waited for a core.

## What the last audit left out

- Separate machines, real disks, and clocks that run at different rates. Real clients of Redis Cluster. `strange_folders` had no build of an earlier format.
- These have no scenario: most of [the times that a failure costs](../docs/promises.md#what-a-failure-costs), beyond the 2 s and the deadline; the hand-over when one gateway can't reach a leader;
  that a gateway gets no copies for 20 s after three pauses; that reads stay in their zone; that a slow server is avoided; and how much an overloaded gateway still answers.
- `hot_cell` never had its cell over 60% busy, since its three servers share one core, and it doesn't check that anything is shed.
- Two owners at one instant, or an excess of capacity between two samples, still can't be seen unless an answer goes wrong.

# Release 0.4

Another auditor, who didn't read the source either, added 30 scenarios for what is new in 0.4.
**On `cff34f3`, no scenario found a promise broken.** Only 22 scenarios were repeated with the next fix (`3c41a14`).
[Two faults that others found](#still-not-audited) were missed.

## What was broken

| build | what happened | shown by | outcome |
|---|---|---|---|
| `783fc91` | A script that ran out of memory inside `pcall` still saved its writes. The guide says that it changes nothing. | `refusals` | fixed in `30710ec` |
| `c716093` | Keys that nobody read were moved to other cells, although there was room. No value was wrong. With `--placement hash`, and on 0.3, they stayed, so no order had run late. | `move_orders` | fixed in `79592a6`; the scenario is unchanged |
| `783fc91` | Through a gateway of 0.3, a transaction that passes the size limit is partly applied, even once every server runs 0.4. | `upgrade` | stays: an upgrade [is under way](../docs/promises.md#expiry-and-scans) until the gateways have it too. The scenarios no longer send that transaction during an upgrade |

## The runs

One machine with 32 cores, data in memory, and over 20 scenarios at a time, at a load average of over 150.

    sudo checks/independent-audit/run.py target/release/huddle --previous huddle-0.3 --seconds 50 --seed 2 --at-once 26

| commit | seed | `--seconds` | scenarios | faults | reads | writes | items moved | failed |
|---|---|---|---|---|---|---|---|---|
| `c716093` | 2 | 400 | `tangles`, `power_tangles`, `leaderless_reads` | 187 | 1,275,519 | 38,916 | | none |
| `fda1b1d` | 1 | 90 | all but `thousand`: 133 | 1,926 | 5,444,341 | 1,782,205 | 624,597 | `sabotaged_scripts`, by its own mistake |
| `2f56e59` | 2 | 60 | 52; stopped when a later build came | | | | | none |
| **`cff34f3`** | 2 | 50 | **all but `thousand`: 133** | 1,266 | 3,985,661 | 1,301,640 | 540,327 | **none** |
| `3c41a14` | 3 | 25 | 22, with restarts, bad disks, deaths and replacements | 109 | 388,127 | 125,244 | 28,426 | none |
| `14e7572` | default | 30 | 25, with copies, fan-out, bad disks and deaths; run by the author of the last fixes | 176 | 721,565 | 181,082 | 45,715 | none |

Reads and writes count the recorded clients of plain strings only. The totals include the controls, which break the rules on purpose.
On `cff34f3` a cell served again at most 0.82 s after losing a server, and with two down its keys failed within 2.95 s. A paused holder
delayed its keys by at most 0.39 s, and others by 0.03 s. The busiest minute had 67,482 ordered moves, of a budget of 67,500. The fan-out of 54,708
queries equalled the capture's. The audit's own timer was once 0.8 s late.

## What was added

| promise | scenarios | how it is judged |
|---|---|---|
| Scripts, `WATCH` and transactions are atomic, at most once, and whole or nothing | the four `scripts_` ones, `refusals` | each adds a token to one string, whose last value orders them all; watched keys are changed and changed back |
| Each script has its own time, by its leader's clock; a time to live that is written back stays (added in 0.5) | the four `skewed_` ones | servers' times of day differ; each script returns its time and its place on its key |
| A lock is never held twice; a window expires on time; a set loses nothing | the same, `travelling_sets` | the times for which each was certainly held; each member leaves once |
| Cluster mode refuses writes to two keys of one tag | `refusals` | the keys are unchanged |
| 2. No old value from a copy or a mirror of a loud set | `loud_sets`, `loud_sets_limited`, `loud_mirrors`, `loud_crowd` | linearizability, with servers on two cores; metrics show the hits and revocations |
| A paused holder delays only its keys, by at most 0.6 s | `paused_holder` | timed writes |
| 4, 5. Mirrors' copies fit; fan-out with copies and mirrors | `full_mirrors`, `loud_fanout`, `mirror_fanout` | servers' metrics; a capture of one gateway's packets |
| Overload refuses only reads, as `UNAVAILABLE`; elects nobody; and ends | `surges`, `gateway_surges`, `write_surges`, `surges_and_faults` | clients that never wait; terms; no failure from 3 s after a surge |
| 2, 6. Reads without a leader, beside old and empty disks | `leaderless_reads`, `tangles`, `power_tangles` | linearizability, under up to eight overlapping faults in one cell |
| 1. A saved write is on two disks | `two_disks` | a slow or hung disk, a power cut, and then any one disk is emptied |
| A death or a pause during a catch-up; written-off cells that boot first | `deaths_in_catch_up`, `interrupted_copies`, `written_off_boots_first` | the cell serves again; linearizability |
| 4. The automatic budget, through a drain and growth | `auto_budget` | orders use it up; their replies are counted |
| An upgrade from 0.3 fails no request and loses nothing | `upgrade`, `upgrade_with_faults`, `upgrade_when_loud` | every check, with old and new gateways |

## Mistakes in the new scenarios, and changes to old ones

- Four old scenarios expected what 0.3 documented, and now expect what 0.4 does. `limits` watches two keys, since one is allowed.
  `few_copies` counts copies for the gateway, not each thread. `imports` skips a sorted set, not a set. The `foreign_` ones expect the automatic budget.
- `sabotaged_scripts` copied its disks at different instants. That left a moving key with no owner, and it stopped before its checks. It now copies them at one instant.
- At first no *recorded* read was refused in `surges`, and mirrors hardly answered in `mirror_fanout`. Both failed for that, and their loads were changed.
  A reviewer found that this had also eased `loud_fanout`, which has its first load back. A reviewer couldn't tell whether `surges` was as strict as before. We later found its first load
  in an abandoned commit, and it was not: the first streams of commands also ran between surges, and had 6 keys whose order is checked, not 90. They now run beside the later ones,
  and all four scenarios pass. Alone they still fail only for want of a recorded refusal.
- `brief_chaos` first failed with a gateway cut off: the capture saw fewer servers than were reported, probably since TCP held requests back. It then counted no fan-out under the
  three cuts of gateways' links. A reviewer found that **less strict**. It now [counts it from socket writes too](audit.md#closing-the-gaps).
- `drill_follower_reads` missed its planted bug in 1 of 3 runs, since it depends on a race. Six times as long, it caught the bug in 6 of 6, but still by chance. It now [delays the news of the commit](audit.md#closing-the-gaps).

## Still not audited

- **This audit missed two faults that others found.** `interrupted_copies` was written after a review had found that two transfers of a table
  could be joined, and five runs on a build with that bug didn't show it. And no scenario restores an old disk beside a replaced server that hasn't heard
  of it, which [can lose writes](../docs/promises.md#what-the-promises-assume).
- `thousand` had no verdict until [the last audit](#the-runs-of-the-last-audit): its one run, on `cff34f3`, was stopped after four minutes for want of time.
- Separate machines, real disks, and clocks that run at different rates. Scripts, mirrors and upgrades under TLS. Real clients of Redis Cluster.
- No metric counts the copies that are sent after a write, so those were provoked but not counted. Nor was it shown that busy cells gave sets away.
- Whether an overloaded gateway answers at about its capacity. Only its answers were judged.

# Release 0.3: the last audit

Another auditor, who didn't read the source either, added 28 scenarios and cut the power of separate machines.
**On the release, `224c335`, no promise was found broken.** On the builds just before it, a power cut could leave a
cluster stuck. No wrong answer was seen on any build.

## What a power cut broke

| build | what happened | shown by | fixed in |
|---|---|---|---|
| `a2839e2` | All nine machines lost power 7 s after a cell was drained and added again. Every disk was sound, but the coordinator and the new cell never came back, so that cell's acknowledged writes were out of reach (promises 1 and 6). | the first run on separate machines; then `power_after_changes`, `power_after_orders` | `4182fca` |
| `4182fca` | The coordinator's hosts moved to new addresses, one at a time, and then all power failed. They called each other only at the old ones, and the coordinator stayed down. Cells served. | `power_after_relocation` | `560ce31` |

Both had one cause: the `map` file was renamed into place without a sync. On the machines it came back ten versions
old on every server, while the deletion of the disks that it still named had been saved. `power_cuts` had missed
this since it never changed the map. Also, ext4 by default saves a file that is renamed over another. The new
scenarios with power cuts turn that off (`noauto_da_alloc`).

## The runs

**One machine,** with 32 cores and data in memory: every scenario once, at the default 150 s, with seed 1 and
`--earlier` naming a build of 0.2. It takes 25 minutes, of which `thousand` takes 8. The load average reached 220.

| commit | scenarios | faults | reads | writes | items moved | failed |
|---|---|---|---|---|---|---|
| `1a1ed07` | 85 | 2,001 | 5,905,966 | 2,049,903 | 594,578 | `cold_gateways`, [by its own mistake](#mistakes-in-the-new-scenarios-and-changes-to-old-ones) |
| **`224c335`** | **85** | 2,014 | 6,233,555 | 2,227,232 | 616,841 | **none** |

Reads and writes count the clients of plain strings only. The totals include three controls, which break the rules on
purpose. On `224c335` a cell served again at most 0.82 s after losing a server (1.81 s on `1a1ed07`, beside other work),
and with two down its keys failed within 2.95 s. The fan-out of 23,953 queries equalled the capture's, 3,783 of
them on 1,000 servers. The audit's own timer was once 1.6 s late.

**Separate machines:** nine virtual machines with one core and one server each, one for three gateways, and one for
the clients. A power cut kills the processes and drops all unsynced writes. `remote.py` ran every kind of command,
forced moves and backups, with copies in use, and drained and added a cell about every 20 s. Disks were held to 1,000
operations a second for half of plan A and all of plan B. Expiries were allowed 0.25 s for the machines' clocks.

- Plan A: 20 cuts (10 of one server, 6 of a cell, 4 of all), and 12 partitions, some one-way or between gateways and servers.
- Plan B: 35 cuts (3, 10 and 22), and 5 partitions.
- Founding: ten clusters on the same machines, founded 0.7 s apart on slow disks, through 4 cuts.

| commit | run | reads | writes | items moved | verdict |
|---|---|---|---|---|---|
| `a2839e2` | founding | | 12,164 | | kept |
| `a2839e2` | A | 149,750 | 64,048 | 65,843 | **stuck,** as above; every answer was right |
| `4182fca`, a debug build | B | 204,554 | 85,364 | 98,385 | kept, but for the fixed items, which [the audit itself flushed](#mistakes-in-the-new-scenarios-and-changes-to-old-ones) |
| `1a1ed07` | founding | | 14,409 | | kept |
| `1a1ed07` | A | 242,032 | 104,359 | 109,447 | kept; 4 cuts met a drain, and all 20 met open moves |
| **`224c335`** | founding | | 13,945 | | **kept** |
| **`224c335`** | B | 178,180 | 76,295 | 85,116 | **kept;** 7 cuts met a drain, and all 35 met open moves |

Plan A and the control below weren't repeated on `224c335`, for want of time on the machines.


## What was added

| promise | scenarios |
|---|---|
| 1. A write waits for two syncs; a failed sync stops its server with code 1 | `bad_syncs`, `beside_hung_syncs` |
| 1, 6. Power cuts during founding, drains and bulk writes, and after orders | `power_founding`, `power_drains`, `power_bulk`, the three `power_after_` ones |
| 2. No old value from a reading thread, an ended lease, or a full table of copies | `frozen_threads`, `leases`, `few_copies` |
| 2, 6. Old or zeroed pages in a running table; a foreign `synced-map` | `live_old_pages`, `foreign_synced_map` |
| 6. A shortage of files or memory, or a read-only disk, is not damage; a folder in use is refused | `starved` |
| 6. A second fault during a graceful stop, or while a seat of the coordinator moves | `graceful_stops`, `moving_seats` |
| An expired key never comes back, whatever the time of day does | `commands_clocks` |
| The remaining commands on keys, RESP3, `--reads leader`, `--threads 1` | `commands_rarer` |
| `import`; a backup whose own disk fills or loses power; a restore to a smaller cluster | `imports`, `backup_files` |
| The guide: domains, the override, lost identities, a write-off during a drain | `zones`, `overrides`, `lost_identities`, `lost_while_draining` |
| The defaults, settings through faults, the operator's password, `--strict-multi` | `settings`, `hot_cell`, `gateway_options` |

## The checks can fail

- With `fsync` doing nothing, one cut of the nine machines broke 1,042 of 1,566 keys on `1a1ed07`. The checks of counters,
  expiry, pipelines and the replay on Redis objected too. On one machine it broke 1,269 of 1,427.
- **The usual load may be too busy to show a lease that lasts too long.** A server that is cut off soon holds up a read of
  a key that was being written, and routers then avoid it. So `leases` writes nothing until the cut. `sabotaged_leases`
  does the same with that process's clock stopped, and must see old values in each of five cases. It saw 82 to 917.

## Mistakes in the new scenarios, and changes to old ones

- **`cold_gateways` failed on `1a1ed07`.** Its prober couldn't connect for the first write of 20 keys. They always read as
  absent, rightly, but the checker wanted them read back, and only written keys were. Now every key that was used is
  (`f85f045`). Nothing else changed, and somebody else checked that and the next.
- In plan B, the client that flushes went on to the next database after each unknown outcome, and reached the one with
  half of the fixed items. It now has eight others (`1d26cfc`).
- `graceful_stops` expected a cell to serve after a `SIGTERM` just after a death. `224c335` withdrew that promise, so the
  expectation went too (`a873dad`). The fault, and the checks of every answer, stayed.
- While they were being written, `starved`, `hot_cell`, `leases` and `power_after_orders` each failed by an error of their own,
  and `sabotaged_leases` first didn't stop the right clock. `commands_clocks` once lost a paused server just as the shell that had
  started the audit ended; a paused `sleep` gets a `SIGHUP` in the same way. Start the audit with `setsid` if its shell may end.
- **Default copies in place of `--copies 200` were less strict.** No scenario that counts copies reached 2,000, while 200
  can be reached: in `leases`, two threads' tables stay full. One gateway has 200 again, and `few_copies` requires full tables.
- **Running `thousand` only if named was less strict:** it had never been run on 0.3. It now runs by default, last and alone.

## Still not audited

- Shedding under `--read-limit auto`: `hot_cell` never got a cell over 60% busy. Shedding under fixed limits was in force.
  Nor whether the measured price is *good*; it was measured, and stayed within its bounds.
- Real disks, torn sectors and read errors. Clocks that run at different rates. TLS on separate machines.
- Upgrades between releases, the packages and their units, and the client library except through `huddle bench`.
- Tables beyond some tens of megabytes, and how much disk or memory a process uses. Expiries in the wrong unit in `TTL`'s reply.
- Counts of moves from outside are lower bounds. Two owners at one instant, or an excess of capacity between two samples,
  can't be seen unless an answer goes wrong. The records weren't kept, and no run is deterministic.

# Release 0.3: the first audit

## What was run

Clients read overlapping, drifting sets, and write unique values, while items move by themselves and by
force. Each command picks one of three gateways: two have the default options, and one makes quorum reads.
Servers have three reading threads (one in `large_values`), and default options unless a scenario is about
one. At the end every key is read back through each gateway. It all ran on one machine with 32 cores, with
data in memory, and a load average of up to 110 from other work.

| commit | scenarios | seed | `--seconds` | faults | reads | writes | items moved | failed |
|---|---|---|---|---|---|---|---|---|
| `af00092` | all but `thousand`, `power_cuts` and `sabotaged_syncs`, as they were written | 1 | 30 to 50 | 553 | 1,954,888 | 816,489 | 195,721 | 6, [below](#what-was-broken); and [two by mistake](#mistakes-in-the-audit) |
| `af00092` | `single_files`, `racing_inits`, `dead_and_restarted`, `drains`, `replace_orders`, `commands_drains`, `backups` | 2 | 150 | 211 | 531,075 | 180,489 | 78,126 | none |
| `60ab494` | the six that had failed, `power_cuts` and `sabotaged_syncs` | 1 | 30 to 45 | 64 | 197,667 | 70,692 | 14,620 | none |
| `60ab494` | `power_cuts`, `single_files`, `commands_crashes`, `commands_cuts`, `full_disks`, `restores`, `kept_disk`, `new_addresses`, and the three with a write-off | 3 | 150 | 229 | 452,427 | 133,367 | 67,464 | `restores` |
| **`41160c2`** | **all but `thousand`: 56, once each** | 4 | 60 | 717 | 2,616,522 | 1,153,977 | 243,303 | **`live_damage`** |
| `05ab81f` | `racing_inits`, `chaos`, `init_again`, `new_addresses`, `foreign_map`; stopped when a later build came | 4 | 30 | 41 | | | | none |
| **`2273f36`**, the last build | `live_damage`, exactly as it had failed | 4 | 60 | 11 | 77,674 | 38,653 | 6,566 | none |
| **`2273f36`** | the other 55, once each | 4 | 30 | 451 | 1,889,311 | 863,504 | 168,640 | none |

## What was broken

**One wrong answer: stale reads from a leader whose files were damaged while it ran.** On `41160c2`,
`live_damage` flipped a few bits in the files of a cell's leader, 0.1 s after a write to one key was acknowledged.
From 3.2 s later, six quorum reads in a row returned that key's *previous* value. Reads through the other two gateways
were right. The server logged nothing. It ended after a second, when the scenario restarted that server and its
check at start found the damage. No write was lost. It happened in one of 20 such faults.

The developers traced it to a flipped key, which hid the old record from the overwrite, so that the server's cache
kept the old value's location. `2273f36` fixes that, with a test that reproduces it. This scenario then passed, which
shows little by itself, since the fault is rare.

    sudo checks/independent-audit/run.py target/release/huddle --only live_damage --seconds 60 --seed 4   # not deterministic

The first pass found four faults in `af00092`. None gave a wrong answer or lost a write. The system was fixed,
and no scenario that had shown one was eased.

| what happened | shown by | fixed in |
|---|---|---|
| One server had its own identity, but the `cell-N` folder of another cluster of the same name. Its whole cell stopped serving, although two disks were sound. | `foreign_groups` | `684e6c5` |
| One server had that cluster's `map` file. Every process adopted the map and its settings, and the coordinator stayed down even after that server was emptied. | `foreign_map` | `684e6c5` |
| Two of the coordinator's hosts moved to new addresses, one at a time, as the guide allows. After a restart they called each other only at the old ones, and the coordinator stayed down. | `new_addresses` | `e16ab52` |
| For a minute after `rebuild-coordinator`, the status showed more moves than the budget: 62,696 of 60,000, when about 2,700 had happened. | `init_again`, `lost_cell_and_coordinator`, `old_coordinator_returns` | `684e6c5` |

On `60ab494`, `restores` found that a backup or restore gave up if the gateway restarted just as it began. `41160c2`
fixed that.

The guide also said that nothing moves for a minute after a rebuild, but cells spend the permits that they hold.
The three `foreign_` scenarios began as one, which failed on the `map` file, and was split to tell the causes apart.

## The promises

On `2273f36` no promise was found broken. On `41160c2`, whose runs were twice as long, every promise below was kept
except for promise 2 in `live_damage`. There, a cell served again at most 0.80 s
after losing a server, and with two down its keys failed within 2.95 s. The reported fan-out of 17,431 queries equalled the capture's.
The audit's own timer was never over 0.2 s late, so the machine's load explains no verdict.

| promise | scenarios | how it is judged |
|---|---|---|
| 1. Acknowledged writes survive crashes, also in the middle of a move | `chaos`, `pipelines`, `large_values`, `mixed_sizes`, `every_size`, `storm` | linearizability of each key, and reading all back |
| 1. They survive a power cut to one server, a cell or all | `power_cuts` | the same, on ext4 images that are shut down without a flush |
| 1. A lone server, or a full disk, acknowledges nothing | `two_down`, `full_disks` | the same; a full disk's server exits with code 1 |
| 2. Reads return the latest value; each key is returned or named; "absent" is true | all with load; `cut_off`, `overload`, `saturation` | the same; every byte is compared |
| 2. A mirror is never stale | `failing_mirrors`, `mirror_leases`; `sabotaged_mirror_leases` must be noticed | the same |
| `UNAVAILABLE` and `FULL` change nothing; `UNKNOWN` applies at most once | all with load | part of linearizability |
| 3. One owner; a move's reply is true | all with load; `move_orders` | a census at rest; mid-move, only through linearizability |
| 4. Capacity, budget and inbound rate, also while they are changed | `tight`, `steering`, `capacities`, `ebb`, `budgets`, `storm` | statuses, servers' metrics, and changes of owner seen from outside |
| 5. Fan-out is what an observer counts | `fanout`, `fanout_with_copies`, `fanout_with_mirrors`, `fanout_of_pipelines`, `cold_gateways`, `overload` | a packet capture |
| 6. Old, empty and damaged disks heal by themselves | `chaos`, `live_damage`, `single_files` | every process is ready again, and no answer is wrong |
| 6. Foreign and strange folders are refused and kept | `foreign_folders`, `foreign_map`, `foreign_groups`, `strange_folders` | fixed items and settings are unchanged |
| Only `init` founds, once; a gateway stays with its cluster | `racing_inits`, `init_again`, the three `foreign_` ones | the ids printed; errors rather than nil |
| Two empty disks make a cell wait; the override uses a kept disk | `empty_disks`, `two_down`, `kept_disk` | fixed items |
| One server down: served within 2 s. Two down: their keys fail within 3 s | `one_down`, `two_down` | timed probes |
| One dead and one restarted: the cell serves | `dead_and_restarted` | also with disks from before, and from during, an exclusion |
| Drains end, and can be cancelled; drained servers host nothing | `growth`, `growth_with_copies`, `drains` | down to one cell, with the rest switched off |
| Spares, `REPLACE`, a second machine with one id, new addresses | `replacement`, `replace_orders`, `new_addresses` | linearizability; everything is ready again |
| A write-off loses only that cell's items; a rebuilt coordinator loses none | `lost_cells`, `lost_cell_and_coordinator`, `written_off_returns`, `old_coordinator_returns` | fixed items, by their owners before the loss |
| An increment counts at most once; `MULTI` is atomic for each key | the four `commands_` ones | each addition has a token, or a unique result |
| A key expires on time and never comes back | the same | reads around each expiry, which `PERSIST` and `PEXPIREAT` race |
| `SCAN`, `KEYS`, `DBSIZE` and `FLUSHDB` | the same | fixed keys that keep moving; each page from any gateway |
| Pipelines, transactions, hashes and databases behave as in Redis | the same; `pipelines` | the record is replayed on a real Redis |
| A backup has each lasting key once, with a value that it had; a restore brings all back | `backups`, `restores` | the file is parsed, and joins the record as one long read |
| A rolling restart or a change of certificates fails no read or write | `rolling`, `new_certificates` | no error in the record |
| Strangers are kept out; the gateway's limits | `secured`, `limits` | refusals |

**The checks can fail.** `sabotage` rolls back every disk of a real cluster at once, and writes one key
unrecorded. The checks of linearizability, counters, scans and the replay on Redis must all object.
`sabotaged_syncs` makes `fsync` do nothing: one power cut then broke 1,271 of 1,484 keys. Each check
also has known-bad records in the two test files, and the linearizability checker agrees with a brute-force
search on 3,000 random histories.

## Mistakes in the audit

- `sabotage` first showed that the replay on Redis missed a rollback: a client gave up *all* its keys after one
  unknown outcome, which is just when it matters. It now gives up only the keys of that batch.
- `overload` first failed to read back: it asked for 10 MB at once from a gateway whose threads had 4 MiB each,
  and was refused as documented. Every scenario now reads back 40 keys at a time, and still reads them all.
- `limits` expected `SET ... EX` and `MULTI` to be refused, as in 0.2. It now tries `MSETNX`, `WATCH`, and an
  `APPEND` and a hash beyond 1 MiB.

## Not covered then

- Real disks. A power cut here drops what the kernel hadn't written, but tears no sector. Syncs that hang
  weren't tried, and failed ones only in the moment before a power cut.
- Separate machines; clocks that differ, jump or stop; more than 18 servers (`thousand` wasn't run, and only runs
  if it is named); tables beyond some tens of megabytes; how much disk or memory a server uses.
- Upgrades between releases, `import`, RESP3, `--strict-multi`, `--domain`, the operator's own password, and the
  client library except through `huddle bench`. Whether the measured price and the automatic read limit are
  *good*: they were on, and only answers were judged.
- The default of 150 s of faults for every scenario. On an idle machine with 32 cores that should take about
  ten minutes, which is an estimate.
- In the three scenarios with a write-off, each key of the load may be lost once; only the fixed items are held
  to "exactly that cell's". Counts of moves from outside are lower bounds. Two owners at one instant, or an
  excess of capacity between two samples, can't be seen unless an answer goes wrong.

# Release 0.1

No promise was found broken. The files named here and under 0.2 have since been arranged by subject.

## What was run

Clients read overlapping, drifting sets with shared keys, and write unique values with `SET` (plain,
`NX`, `XX`, `IFEQ`), `MSET` and `DEL`, several to a key. Items move by themselves and by force. Every
command picks one of three gateways: two keep copies, and one makes quorum reads. At the end every
key is read back through each.

| where | commit | seed | faults | reads | writes | items moved |
|---|---|---|---|---|---|---|
| 15 virtual machines | `61f0ea4` | 1 | 29 | 1,035,775 | 476,929 | 79,794 |
| one machine, the first 5 scenarios to be written | `61f0ea4` | 1 | 154 | 658,541 | 273,500 | 56,371 |
| one machine, all but `tight`, some for 300 s | `389b7e7` | 2 | 361 | 1,486,682 | 596,122 | 163,960 |
| one machine, all 11 | `9eb1050` | 2 | 289 | 1,214,480 | 496,640 | 117,355 |

**Separate machines:** 12 servers and 2 spares, with a core each, and a machine for the clients and
gateways. Power cuts that drop unsynced writes hit a follower, two leaders, three whole cells, and
all servers seven times (once during recovery, once on slowed disks). There were eight partitions
(three one-way), slow disks, a full disk, a cell of full disks, a lossy network, jumps in the time of
day, and a machine lost for good. The record was checked where it was made, and not kept.

**One machine,** with data in memory and a load average of 35 to 390 from other work: the 19 faults
in `faults.py` (kills, pauses, and empty, old, truncated or corrupt disks, on servers, coordinator
hosts and gateways), also with full cells, a budget of 300, growth, and values of 1 MiB.

**The checks can fail.** The checker rejects 15 known-bad histories, and agrees with a brute-force
search on 3,000 random ones. With `fsync` stubbed out, one power cut broke 1,592 of 2,435 keys.

## The promises

| promise | evidence | verdict |
|---|---|---|
| 1. Acknowledged writes survive crashes, moves and power cuts | linearizability, and reading all back | kept |
| 1. A lone server, or a full disk, acknowledges nothing | `two_down`; servers with full disks stopped, and nothing was lost | kept |
| 2. Reads return the latest value, from leader, follower or copy | linearizability; every byte compared | kept |
| 2. Every key is returned or named; "absent" is true | each reply's form; `MISSING` and nil count as reads | kept |
| `UNAVAILABLE` and `FULL` change nothing; `UNKNOWN` applies at most once; an `MSET`'s unnamed keys are written | part of linearizability | kept |
| 3. One owner | at rest, gateways agree and each cell counts exactly its own; mid-move, only through linearizability | kept, as far as it shows |
| 4. Capacity | reported bytes, sampled, peaked at 99.8%; also summed from the values at the end | kept |
| 4. Budget | at most 246 observed changes of owner a minute, of 300: a lower bound | kept |
| 5. Fan-out is what an observer counts | 44,957 queries, 17 of them failed, against a packet capture: no difference | kept |
| 6. Faults cost time, never a right answer; a server with a bad disk returns by itself | all of the above; every process ready again | kept |
| Damage found while running restarts the server | `live_damage`: 54 faults, no process died; 10 of one run's 27 restarted themselves | kept |
| Two or three empty disks make a cell wait | `empty_disks` | kept |
| The override serves again | `two_down` | kept |
| One server down: served within 2 s | `one_down`: at worst 0.83 s | kept |
| Two down: exactly their keys fail, within 3 s | `two_down`: 2.95 s; `61f0ea4` took up to 3.011 s | kept |
| Coordinator down: reads and writes go on | killing its three hosts failed no read | kept |
| A dead gateway's copies hold writes for up to 0.6 s | at worst 0.46 s, in one run's four kills | kept |
| A rolling restart fails no request | `rolling`, 48 restarts | kept |
| A spare takes a lost seat | the lost machine; `replacement`, with the old server returning | kept |
| Adding and draining cells finishes | `growth`, 41 of each, under faults | kept |

## Other findings

- **A gateway restarted during growth may keep no copies.** On `9eb1050` one kept none for over 35 s
  while its twin did. `--only growth --seed 2` ended with 0 copy hits, and with 19 on `389b7e7`;
  `61f0ea4` had 111,591, on seed 1. It costs fan-out only, but those two runs hardly tested copies.
- A write already sent to a leader that falls silent waits its whole 3 s for `UNKNOWN`, although the
  cell serves again within a second. A client with one connection is stalled that long.
- If *every* disk is emptied, the servers found a new cluster under the old name, and running
  gateways then report the old keys as absent. That is outside the stated assumptions.

## Runs that gave no verdict

They aren't counted above.

- The first version of the owner check compared a cell's item count with its live keys, and was off
  by up to 8 when the budget was spent. Each excess was less than that cell's deleted keys, so
  tombstones probably count. The check now re-creates every deleted key, and demands equality.
- In that same first round, two frozen servers got a SIGHUP as the shell that had launched the audit
  ended. The round was repeated, detached from the shell, with the same seed.
- On `389b7e7`, `tight` lost a restarting server's port to another cluster. Its record was
  linearizable up to there, but that cell stayed down, so nothing was read back. It passed on `9eb1050`, with the same seed.

## Not covered

Power cuts and partitions after `61f0ea4`. Clocks that run at different rates, or stop. TLS and
passwords. Pipelines, the client library, and the gateway's limits. Changing the budget, or lowering
the capacity. More than four cells, or saturating load: it was 1,000 to 3,000 commands a second.
The fan-out of queries served from copies wasn't aimed at. Two owners at one instant, or an excess
of capacity between two samples, can't be seen from outside unless an answer goes wrong.

# Release 0.2

A second auditor checked `4167404`, and added scenarios. A third checked release 0.2, and added
more. Neither read the source. This part supersedes the list above.

**On the release, `9d25702`, no promise was found broken,** nor on `0b89cd0` just before it. Each
scenario was run once on each.

| where | commit | seed | faults | reads | writes | items moved |
|---|---|---|---|---|---|---|
| one machine, all 31 scenarios, about 16 at a time | `0b89cd0` | 21 | 841 | 3,739,153 | 1,611,563 | 361,963 |
| 16 virtual machines | `0b89cd0` | 22 | 20 | 363,177 | 167,346 | 43,965 |
| one machine, the same | `9d25702` | 31 | 852 | 3,839,035 | 1,665,897 | 368,141 |
| 16 virtual machines | `9d25702` | 32 | 20 | 350,686 | 161,150 | 39,119 |

The figures below are for `9d25702`.

**One machine** had 32 cores, a load average of 30 to 80, and data in memory. Each scenario had a
network of its own, and `strange_folders` was given `--earlier`, a build of `4167404`.

**Separate machines:** 15 servers, one to a machine, with mutual TLS. Follower reads, copies, moves and
pipelines were on. Eleven power cuts dropped unsynced writes: three single servers, a cell's three servers four times
(one on slowed disks), and all servers four times (once 3 s into a recovery). There were six partitions
(two one-way), a cell of full disks, and a lossy network. Meanwhile a cell was drained 13 times and
added 12 times, and the capacity was changed 17 times. Records weren't kept.

**The checks can fail.** On those machines with `fsync` stubbed out, one power cut broke 1,459 of 1,938
keys. `test_checks.py` has known-bad histories for the checks of limits and of moves' replies too.

## The checks were too lenient

- Moves were held to the *highest* budget ever shown, so a lowered budget wasn't checked at all.
  Now every minute is held to what was promised as it ended (`bounds.py`).
- Bytes were compared only with the capacity in the same status. Now a confirmed capacity also binds
  everything that any server has reported before it, in a status or in its own metrics.
- A command that was never answered passed, as did `FULL` for a delete, and a failure later than 3 s
  with two servers down. Nothing looked at an error from `HUDDLE.MOVE`.

## Verdicts

The counts are from the one machine.

| promise | evidence | verdict |
|---|---|---|
| 1. Acknowledged writes survive crashes, moves and power cuts | linearizability, and reading all back; also on separate machines | kept |
| 1. A lone server, or a full disk, acknowledges nothing | `two_down`; two machines with full disks stopped, and nothing was lost | kept |
| 2. Reads return the latest value; every key is returned or named | the same; 675,722 copy hits in the runs that count them | kept |
| `UNAVAILABLE` and `FULL` change nothing; `UNKNOWN` applies at most once; a delete always fits | 2,305, 10,651 and 2,519 such writes | kept |
| 3. One owner | a census at rest; mid-move, only through linearizability | kept, as far as it shows |
| 4. Capacity, while it is raised and lowered | `capacities`, `steering`: 181 figures accepted and 99 refused, under faults; 99.4% full at most | kept |
| 4. No capacity is confirmed below what an absent disk holds | `ebb`: refused with that server down, paused, rolled back, rebuilt, replaced, and drained | kept |
| 4. Budget, while it is raised and lowered; `PENDING` ends | `budgets`: lowered three times, once while a cell was frozen for 68 s; at most 89% of it seen used | kept |
| 4. A storm passes neither the capacity nor the inbound rate | `storm`: 99.9% of the one, and 94% of the other over 10 s | kept |
| 5. Fan-out is what an observer counts | 37,401 queries, 89 of them failed, against a capture; with copies, overload and restarted gateways: no difference | kept |
| 6. Faults cost time, never a right answer; bad disks heal by themselves | all of the above; `cut_off` adds partitions under TLS | kept |
| All six, on 1,000 servers | `thousand`: 80 kills and 80 pauses in 150 s, a census, and 2,990 captured queries; 9 reads were `UNAVAILABLE`, all while two servers of one cell were down | kept |
| Overload is refused, never answered wrongly | `overload`: 4,502 reads and 1,760 writes were `UNAVAILABLE`, from load or faults; `saturation` | kept |
| `HUDDLE.MOVE` counts truly, and nothing has moved after `UNAVAILABLE` | `move_orders`: 12,070 orders followed up | kept |
| Any key and value within the limits comes back whole | `every_size`: each size below 8,400 bytes and some up to 1 MiB, rewritten, moved and damaged; `mixed_sizes`, `large_values` | kept |
| A folder of another server, cluster or format is refused and untouched | `strange_folders` | kept |
| One server down: served within 2 s; two down: exactly their keys fail, within 3 s | at worst 0.81 s; 2.95 s | kept |
| A gateway may be restarted at any time | `cold_gateways`, also with 1 KiB of hints | kept |
| A pipeline is ordered by key | 613,596 pipelined commands, under faults | kept |
| Adding and draining cells finishes | 20 of each, under faults | kept |
| A rolling restart, or a change of certificates, fails no read or write | `rolling`, `new_certificates`; a gateway's own restart breaks its connections | kept |
| Strangers and old certificates are kept out; no password in a log; limits on commands | `secured`, `new_certificates`, `limits` | kept |
| Live damage, empty disks, the override, spares | their scenarios | kept |

## What was broken on earlier commits

- **A rolling restart failed some requests.** The guide said that none fails. On `7aa1857` (`rolling`,
  seed 15), five `HUDDLE.MOVE`s got `UNKNOWN` in 24 restarts, and so did four on `9d25702`. The system
  wasn't changed: the guide now promises this only of reads and writes. Nothing else was found on
  `5ac8800`, `b901397` or `7aa1857`, in 28 runs.
- **Promise 4, after lowering the capacity.** On `df95fa0` (`steering`, seed 3), a server that was
  replaying its log held 282,099 bytes, under a capacity of 277,214. For `4167404` the promise was
  narrowed, and the check loosened to match. Both were undone: [the system was fixed](lowering-limits.md).
- **Damage could kill a running server.** On `df83bd0`, 2 of 159 such faults killed one, where it should
  restart by itself. No answer was wrong. `4167404` restarts on a memory fault, and none died in 552.
- **On `4167404`,** `HUDDLE.MOVE` said `UNAVAILABLE` when items might have moved; it now says `UNKNOWN`.
  A restarted gateway could get no copies among three cells. `growth`, which showed it, now ends with
  70,601 copy hits, though it doesn't assert that.

## Runs that gave no verdict

On `5ac8800`, the first runs of `capacities`, `ebb`, `budgets`, `move_orders` and `storm` crashed the
checker: `moves_last_minute` can be null. Their records were judged again with that mended, and showed no
breach, but the scenarios' own expectations were lost. The first `storm` reached only half its inbound
rate, and copies eased the first `overload`, so both were made harder.

## Still not covered

Clocks that run at different rates, or stop. A machine lost for good, since `61f0ea4`. The operator's own
password, the gateway's limit on clients, RESP3, and servers with different wire versions. The client
library was judged only by `huddle bench`'s own check. Tables were tens of megabytes at most, so nothing
here tests a cold cache or a long rebuild,
nor the one constant that changed after `0b89cd0`, which matters only for tables over 8 GiB. The 1,000 servers held 11,508 keys, under a light load.
Counts of moves from outside are lower bounds, so a small excess over the budget or the inbound rate could
pass. Two owners at one instant, or an excess of capacity between two samples, still can't be seen
unless an answer goes wrong.
