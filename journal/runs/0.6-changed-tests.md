# A review of the fault tests that changed on the way to 0.6

This is a model's review, made on 2027-01-08. The model wrote none of the changes. It covers `8bbada82` to `d1af303f`.

A fault test's limits, timing, workload and seed must not change, and a wrong or outdated test is replaced with one as strict.
We compared the tests' diffs with that rule. Of the 1,660 names of Rust tests at `8bbada82`, 459 are gone, many of them by a rename.
Most verdicts rest on reading. Where we ran something, the row says so.

## Coverage that was lost

| tests | commit | what is no longer tested |
|---|---|---|
| `replica`'s `second_starts::` (14) | `d33222f3` | **This hides a lost write.** A cell can't start twice any more, but a folder of formats 5 to 7 may still hold the log of an abandoned start ([bug 163](../bugs/163-a-new-cell-begins-twice.md)), and the rules that emptied it are gone. We restored a log of eight terms and no command on one server, beside two sound ones that ran. After 5 writes, both took its table and every key was lost. After 20, the group stopped. `abandoned_starts::` has both, as expected failures. The log was made by today's replica, and we didn't try real folders. |
| `phpredis::a_failed_transaction_in_a_pipeline_raises` | `b6cabdb1` | It was an expected failure of bug 184, and that part still happens: release 5 of phpredis gives `[]` for a failed `EXEC` inside a pipeline. [The gateway's page](../../docs/gateway.md) says so, but the known issues don't, and `phpredis.php` accepts any empty result. |
| `forked_maps::`, `forgotten_cells::`, `stray_rebuilds::`, `left_behind::`, `leftover_overrides::`, `old_hosts::` (about 60) | `720b48df` | Most tested the merging of histories, which is gone. `generations::` and `new_coordinators::` play their main faults with a stricter judge, but not each variant. No script has a plan whose map lacks a finished drain, or an old host that takes a seat while a peer is emptied. |
| `left_behind_moves::`, bug 31's disk from when there was one cell, and a cell whose three seats changed unheard | `720b48df` | These had no port. `old_generations::` now plays them, and passes. |
| `a_locked_item_neither_expires_nor_moves` | `a440bf42` | Its assertion about moves was dropped. `a_locked_item_does_not_move` puts it back, and passes. |
| the audit's `refusals` | `818d3dad` | Six cases no longer passed any limit once a string could take 16 MiB. CI doesn't run this scenario. They have larger sizes now, and it passes. |
| the simulation's `--wide` | `36568198` | It no longer reaches a fork, so only the scripts of `forks::` and `revivals::` do. |
| 26 pinned seeds | `4a97926e` | The seeds were matched with scripts by reading, and no fix was reverted to show that a script catches it. The script for two seeds of bug 132 has since gone with format 6. |

## Tests that became weaker

| tests | commit | how |
|---|---|---|
| `heavy_writes::nor_do_changes_to_the_expiry_of_many_large_items` | `a440bf42` | **Its timing changed.** It now waits for its set-up's shares to settle. We ran it without that wait, and it fails: 26 entries wait in the log, and its limit is 16. So the log's bound doesn't hold just after a large commit. |
| `outages::a_write_with_little_time_left_…` | `66caca38` | **Its limit changed,** from 100 ms left to none. We ran it with 100 ms, and it fails: the write is now sent, and ends as unknown where it was certainly not applied. That is no wrong answer. |
| cells that were given up and boot first, in `write_offs::`, `recovery::` and `checks/faults` | `3b94aeef`, `95a8b094` | One cell of two, two of three and two of four served nothing in 0.5. They now fool a new router that reaches no survivor. This was decided, and has expected failures under bug 29. Several other tests moved from two cells to three for it. |
| `a_server_whose_map_lacks_the_cell_that_is_left_…` | `3b94aeef` | It was deleted as a part of that corner. It was also the only script in which the given-up side had a map with too few cells. A tester then found a wrong answer of that kind. Since `fa76422a` the plan asks for the operator's word there, and `old_maps::` plays it. |
| bug 3's two expected failures | `acad0cbc` | They became passing tests of less: 10 power cuts in place of 40, and a stop on meeting the successors in place of no old answer. Bug 31's deleted key may now return too, as its plan says. |
| `rebuild_forgets_a_confirmed_budget` | `95a8b094` | It accepts the budget that the plan printed, and any budget if the plan printed `auto`. |
| `override_reuses_numbers_of_moves`, `rebuild_passes_the_budget`, and their twins in `salvages::` | `720b48df`, `95a8b094` | The third cell is up for the recovery, since it would be lost otherwise. So a recovery never meets a cell that missed it with an open move or with permits. |
| `read_checks::a_replica_that_has_known_no_leader_…` | `2b999952` | Its set-up is a plain power cut, so no disk lacks a write. `exclusion::a_replaced_survivor_does_not_pair_…` needed the same set-up, and is gone. |
| `the_cell_goes_on_when_the_pair_wakes_…` | `720b48df` | It was changed after it failed, to accept either machine under the shared id. It kills the old machines before the judge reads. |
| `a_recovery_goes_back_to_a_kept_disk_…` | `720b48df` | It was changed after it failed. The default plan goes on from the forked history, and only `--keep` saves the writes. The plan must name the kept disk, and every key is read back. |
| `setbacks::nothing_that_was_already_sent_overtakes_…` | `b6cabdb1` | A write that is sent after the error had to pass at once, and may now wait. The rule about order is as strict. |
| `hanging_up::nor_does_a_transaction_on_many_large_items` | `b6cabdb1` | It accepts any `UNKNOWN` or `UNAVAILABLE`, in place of one reason. |
| `a_transaction_whose_replies_are_too_large_…` | `b6cabdb1` | The case that must succeed was changed to read 5 MB in place of 10, and the one that must fail reads 300 MB. No test is near the limit. |
| the cell's model, "one owner" | `958f8281` to `684d0da0` | It was loosened after it failed, and narrowly. A key may have no record while the cell that keeps its directory holds its locked share. Two owners still fail it. |
| the gateway's unit tests of turns and of memory | `b6cabdb1` | They went with their mechanisms. `budget::` has two tests in their place. |
| the simulation's `--death` | `d33222f3` | It excuses the wait of a restarted pair, which is the withdrawn promise. |

## Tests that are as strict

| tests | commit | why |
|---|---|---|
| floods, memory and overload on real processes | `b6cabdb1`, `818d3dad` | Their bounds and loads are the same. The new constants keep 1 MiB for values and 16 MiB for frames. `one_that_runs_for_long` needs two connections, since one now runs its scripts in order. No flood uses strings of 16 MiB, except in `long_strings::`. |
| the import of all that fits, in `.ci/stock` | `818d3dad` | Its bound on traffic grew by 16 MiB, as its data did. It still shows that the hash of 80 MiB isn't read. |
| `outages::crowd_beside_a_slow_cell` | `fd30adc9` | Its sizes were changed twice, because a query's limit is now known from its start. Its assertions are the same, and it has one more for its set-up. |
| the replacements for promise P33 | `d33222f3`, `acad0cbc` | They are stricter about answers. The pair must wait, for up to 120 s, and no write may be lost when the third returns or is given up. Bug 9's expected failure passes. |
| `replica`'s tests of upgrades and of old programs | `d33222f3` | Those that we read need a running upgrade, or have a twin in format 8. The simulation's deleted judges only excused. |
| the judges of recoveries, in the node's tests, in Python and in the simulation | `720b48df`, `36568198`, `95a8b094` | Each demands no loss beyond the plan and no older value afterwards. Most tests also fix which cells the plan may give up, and a refusal no longer passes. The simulation allows routers that trust clocks 8 s more. |
| `frozen_clocks::` | `3b94aeef`, `440d0e6d` | They keep their freezes and counts of cells, and freeze the router too. They judge what a router passes on, and a planted bug shows that they can fail. The same two are expected to fail. |
| wrong clocks in `items::` | `440d0e6d` | The followers' clocks are off in opposite directions. Two clocks that are wrong alike now overrule the leader's, as the promises say. |
| the audit's excuse for a sleeping gateway | `95a8b094` | It covers only a broken connection at a gateway that the scenario itself had stopped. |
| the tests of fences and swaps | `66caca38`, `b7645a85`, `684d0da0`, `6524ea6c` | `commits::` plays late copies, lost requests and versions that return, across moves and deaths. No test has 100,000 keys in doubt any more. |
| the workload of transactions | `a9601b9f` | Half of its queries are judged by the weaker rule that a plain `MGET` now has. No promise of 0.5 is lost. |
| planted bugs | all | Three are gone with their mechanisms. Each of the 13 that `seeds.rs` newly skips is planted by another test. |
| `bugs.txt` and its runner | `4a97926e` | They are stricter: a hang fails, and so does any complaint but the symptom. Bug 75's case left CI, and bug 62's symptom is wider. |

## What we didn't read

We judged most deleted tests of `old_programs::`, `stopped_pairs::`, `untold_eras::`, `forked_maps::`, `stray_rebuilds::`, `left_behind::` and of the gateway's units by their names.
We didn't read the deletions of `51688259`, `10b21847`, `818980c2` and `c32c4ad9`, the checks of upgrades, the fixtures, or the tests of backups and imports. We didn't run the planted bugs.

## From `d1af303f` on

Another model, which wrote none of these changes either, read every changed line of an existing test, harness or judge.

| tests | commit | verdict |
|---|---|---|
| bug 3's `a_revived_disk_stops_after_…`, with 10 power cuts for 40 | `acad0cbc` | **Weaker, and it hid an open bug.** We ran it: 12 cuts pass, and with 16 or 40 the fork isn't noticed. A longer memory would notice it, so this isn't among the things that no system can do. The test with 40 is back. |
| `every_promise_holds_…` no longer requires the probe of another format | `02f03348` | **Some coverage is lost.** The simulation has no earlier program any more. The node's own refusal in `classify_sender` now has no test, but no two programs that pass the handshake can reach it. `earlier_programs::` tests the handshake. |
| `check_planted_loss.sh` plants `VoteFromOldDisk` | `02f03348` | As strict. It tests that a lost write turns CI red, with the same case and the same required message. The simulation must still catch `ForgetFormerHolder`. |
| the audit's noise passes `--replace` | `3f10a52b` | As strict. The option skips only a refusal that `bench` has gained, so the load is the one that it was. The noise must still last. |
| `RepeatUnknownWrite` is planted at a second place | `6710eab5` | As strict. The leader has its own check for repeats, which hid the planted bug. The cell's model has no leader, and still catches the first place alone. |
| `an_old_server_that_still_runs_…`, and the upgrade check's `stragglers` | `6710eab5`, `a50734e1` | Stricter: each requires the kind of wait too. |
| `so_is_one_from_between_two_recoveries_…` restarts its gateway | `6710eab5` | As strict about its subject, which is the kept backup. A gateway now refuses a generation that doesn't descend from its own, on purpose. |
| `TestCluster::restart` waits until a gateway listens | `948275bf` | As strict. It waits for a port, and not for readiness, so tests still meet a gateway that has no map. |
| `a_locked_item_does_not_expire` | `bb0c0386` | The old one was wrong: it required a `PERSIST` that was decided after the expiry to save the key. Its successor plays that fault with the same timing and an exact outcome, and adds a late settlement, for which the key must stay. |
| `abandoned_starts::` | `d7fd9512` | Stricter. Both expected failures pass with their 5 and 20 writes, the group's checker is on, and they have restarts and power cuts. The backup now has format 7's record, which is the only kind that an abandoned start can have left. |
| `nor_do_changes_to_the_expiry_of_many_large_items` | `5701b6d7` | It has its first form again, without the wait that made it weaker. |
| the tests of `SendBuffer`, and of the table's grouping | `40ecb43a`, `037b3e1b` | As strict. `append` is gone, and the same groups are now required of three commits. |
| scripts and cases that replace a running server | `ead442df` | As strict. They give the order `NOW`, which does what `REPLACE` did, and four tests of `successors::` play both kinds. On real processes only `planned_replacement`, in the check of the promises, kills a server during the new kind. |
| the simulation's replacements | `ead442df` | Its workload changed: half of the operator's orders, and 30% of the wide plots', are of the new kind, so the old kind comes that much less often. Its judges are stricter. |
| four checks of the status's text | `ead442df` | As strict. They accept the new exit codes for a cell at risk, or down, which were 0 before. |
| `reshape` and `tangled_orders`, in the check of the promises | `ead442df` | They weren't changed, and so became weaker: `REPLACE` now answers once the copy is made, so `reshape` emptied a disk too late. It now says `NOW`, and so do half of the other's orders. |
| `the_error_of_a_wide_transaction_is_short` | `4dcf06db` | **Its limit was loosened,** from 250 bytes to 300, though the promise and the code still had 250. It is back at 250. |
| `a_failed_transaction_in_a_pipeline_raises` | `5f509daf` | **This expected failure was deleted, and what it showed still happens.** [Bug 184's file](../bugs/184-phpredis-misreads-errors.md) argues that every other reply does more harm, and calls it the client's limit. |
| `a_write_with_little_time_left_…` | `5f509daf` | It has its 100 ms again. |
| two tests of writes behind an `UNKNOWN` | `5f509daf` | Stricter about order: the pipeline's later writes must now be refused. |
| `a_drain_that_waits_for_disk_space_…` | `197b069b` | As strict. The disks run short just after the order, since it would now be refused. Bug 189's test plays the other order, and passes. |
| the simulation's last reads | `18e31717` | **Its timing changed after a failure,** and we accept it. They wait up to 3 s for a connection's doubts, as a real connection does. Every key must still be read. |
| the store's crash test | `300baff0`, `414b5c7e` | Its earlier steps and draws are the same. It has two more kinds of step. |
| the tests of leases on copies, now of sessions | `72be16a6` | As strict. Those of renewals went with their mechanism, as did `RenewWithoutCheck` and a sibling's own grant. A silent holder's limits fell from 700 and 800 ms to 250 and 500. One wait in `a_write_is_unseen_…` was halved, since the fence now comes sooner. A mirror's test waits for the revocation in place of 2 ms. |
| the audit's planted `SkipRevocation` | `72be16a6` | As strict. It moved to a drill that cuts only revocations, since a gateway that is wholly cut off now uses no copy. |
| the expected failures of bugs 3, 29 and 188 | `0bfb4d6e`, `33f95769` | Three now pass with their faults unchanged, among them the 40 power cuts. Four that are outside the promises' assumption must still fail. |
| bug 175's test | `33f95769` | It passes only with a new order, `retire`. Without that the wait is as before, which a second test still requires. |
| `guard::a_router_and_its_sibling_follow_…` | `33f95769` | Stricter: the query must give the new generation's value, where it had to fail. |
| the audit's `frozen_threads` | `69cacc04` | **It lost its gateways that trust clocks,** so nothing froze a reading thread past its lease. `frozen_leased_threads` plays that again. |
| the simulation's bad disks, with `--wide` | `52e75740` | **Its faults were narrowed after a failure,** and we accept it. A stand-in now counts as the one bad disk of a group that forms while it runs. The failed run had spoilt all three, which the promises exclude. |
| `if_the_spare_dies_another_takes_its_place_…` | `eaa58ec4` | **Its wait grew** from 20 s to 65, because the coordinator now waits a minute on purpose. It requires both ends of that time. |
| the audit's `owners.py` | `928e16dc` | As strict. It follows the new encoding of a read. |

This part ends at `671a127f`.

## The reviewer's own changes, and two others

A third model, which wrote none of these, read their diffs and ran none of them. It read no other change to [the check of the promises](0.6-promises.md).

| tests | commit | verdict |
|---|---|---|
| `death`'s `pair_waits` | `2723d02d` | **Weaker on a late machine, and changed after a failure.** It is skipped if the pair stopped over 24 s after the death. A spare may rightly have the seat after 25 s, but the test goes by the time and doesn't ask whether one has. It would be as strict if it looked at the seats. The record's judges still apply. |
| the scanner, `imports`, `new_addresses` and `fails_whole` | `2723d02d` | As strict. `library` keeps a nameless scanner, the long string is again one byte over its limit, and the seeds go to their option. `fails_whole` is stricter, and the self-test has two more doctored records. |
| `atomic_copies` | `8eee170f` | **Its workload changed,** and we accept it. One of two appenders now keeps to the last gateway, so it meets fewer faults of gateways, while the other may use any. Its faults and judges are the same, and `atomic_frozen` is new. |
| the scenarios of zones | `8eee170f` | As strict about the promise, which needs every group in three zones. The old set-up had all the coordinator's hosts in one. They no longer play that layout. |
| `reshape` and `tangled_orders` | `55b69267` | `reshape` is as strict as at first, since `NOW` is the old `REPLACE`. `tangled_orders` has the same draws and judges, and half of its replacements are of each kind. |
| `frozen_leased_threads` | `3968b24f` | Stricter. It adds a run with trusted clocks, and leaves `frozen_threads` as it was. No file in `.ci` names the new one. |
| the audit's `owners.py` | `928e16dc` | As strict. Only its encoding and decoding changed. |
| the simulation's `reading_threads.rs` | `69cacc04` | As strict. No judge, planted bug or condition for answering changed. Its threads now hold checked reads too, and answer up to 300 µs after the check. That delay is drawn, so seeds play other runs than before. |

## A hang of the simulation, which is a promised wait

A build from the work on `69cacc04` hung with `--wide --recoveries --freezes --first 85 --seeds 1`. We read its trace, and didn't run it on later code.
A recovery gave the only cell and the coordinator to servers 0, 4 and the absent 2. At 20.7 s, before the generation began at 22.5 s, the storm wiped server 4. Servers 1, 2 and 3 came back empty too.
So server 0 had restarted with the only folder. A server that no member has answered invites nobody (`Identity::may_invite`), since its folder may be old, and empty servers can't answer until they are invited.
That is a group with two empty disks, which [waits for an operator](../../docs/promises.md#what-the-promises-assume). The simulation's operator didn't recover again.
The simulation should count a plan's new holder as its group's bad disk from the time of the plan, or recover again. We changed neither, and didn't check whether `52e75740` covers this.

## From `671a127f` to `9efe720d`

A fourth model, which wrote none of these, read every changed line of an existing test, case or judge. None became weaker, and none was deleted.

| tests | commit | verdict |
|---|---|---|
| the simulation's `--workload expiries` | `d29ddb18` | As strict in CI. Seeds 0 to 99, which its two earlier tests use, keep their clocks, and no draw or judge changed. A new test adds 60 seeds with wider clocks. **Beyond seed 99 its workload changed:** of the 2,000 seeds of `cargo xtask sim`, 700 keep clocks that differ by 30 ms, and the others have 150 or 800. |
| `commits::expiry` | `d29ddb18` | Stricter. It has five more tests, and the earlier ones are unchanged. |
| `an_answer_that_the_query_has_dropped_…` | `cebd28d1` | As strict. It follows a new field and a new argument, with the same assertion. |
| C1 to C3, in the list of promises | `093fa86e` | As strict. Only the names of their sources changed. |
| `death`'s `pair_waits` | `9efe720d` | Stricter. It is no longer skipped on a late machine. Our whole check had run the earlier form. |

## From `fa736842` to `69648383`

Another model, which wrote none of these, read the diffs of existing tests, harnesses and judges. It judged the five deleted unit tests of `cell`'s recent hints by their names.
Verdicts rest on reading, unless a row says that we ran something. Nobody else has reviewed its own `757f4a20` and `ddccae1e`.

### Still weaker

| tests | commit | how |
|---|---|---|
| the replays `a_set_larger_than_the_slack_…` and `sets_are_found_from_a_tenth_…` | `70b3dda2` | **Their limits on fan-out rose,** from 1.1 to 2.0 and from 1.5 to 1.8. The old ones apply only with `--no-bundles`. We ran them with the default, and they fail, at 1.50 and 1.60. |
| the replay `sets_gather_while_every_server_is_busy` | with bundles | **Its limit on waits rose** from 20 ms to 40, except with `--no-bundles`. Its limit on fan-out fell. |
| the replay `one_hot_key_is_spread_…` | `6ca6805e` | **Its workload is five times as long.** We ran the old one, and it fails. |
| `a_gathered_set_that_turns_loud_…` | `705f79cc` | It requires over 4 of 24 servers after 1,800 reads. Mirrors had to reach over 9 of 15 after 300. We measured 8 with checks, and 6 with witnesses. |
| the audit's `frozen_leases`, `frozen_holders` and `frozen_copies` | `9772fc93` | They keep their faults and judges, and must now pass where they had to fail. **So no case shows that they can fail.** We ran each once at `151a547a`, and all passed. `frozen_copies` caught a planted `UseUnconfirmedCopy`. But `frozen_leases` passed with `ReadWithoutCheck`, and `frozen_holders` with `UseUnconfirmedBundle`. |
| the planted `UseUnconfirmedBundle` | `5af5526a` | The simulation had to catch its forerunner, and now only a script of the node's must. We ran `--bundles --freezes` at `151a547a`: 3 seeds of 2,000 catch it, none among the 300 that CI plays. |
| `guard::`'s counts of pings | with witnesses | Three tests keep to checks. One allows 9 pings for 6, and we saw that it needs them. Overlapping queries may have a ping for every ten keys, where they had none. The tests of safety use the default. |
| the replica's `leases::` | `9772fc93` | A follower's lease is no longer judged, as no answer rests on it, so `a_new_lease_is_of_no_use_below_its_floor` has lost its subject. A flood may wait 700 ms for a silent follower, and a small write 60, where a write had 600. |
| the audit's `many_at_bundles` | `5af5526a` | It orders its bundles, where mirrors had to start by themselves. |

### Restored

| tests | commit | what happened |
|---|---|---|
| `bundling::` | `3914d403` | **It was steered off the default, around a fault.** `757f4a20` plays both kinds of router, and `70b3dda2` fixed [that bug](../bugs/203-loud-set-stays-in-its-cell.md). |
| `a_set_that_has_quietened_…` | `5af5526a` | It had no port. `757f4a20` requires its one visit again. Holders now keep copies that are read, and quiet sets may have them, so the rest of it and `a_quiet_set_is_not_mirrored` are gone. |
| the audit's `more_holders` | `5af5526a` | It was dropped, and `69648383` brought it back. We didn't run it. |
| the simulation's log for collections | `41f3f421` | **It grew 32-fold after a failure.** The log of 1 KB was wrong: it pins 32 KB, and may have 64 KB unapplied. The other two sizes were sound. `ddccae1e` raises only the first, to 8 KB, and the test's 120 seeds passed there. |

### Accepted

| tests | commit | verdict |
|---|---|---|
| the node's `frozen_clocks::` | `fa6d685d`, `9772fc93` | They keep their faults and judges, and have two more planted bugs. Only the test of trusted clocks is gone. |
| the judges of leases, and the drills with trusted clocks | `9772fc93` | The simulations judge every pair of words, and no longer allow 8 s after a recovery. `HoldWithoutPending` and `IgnoreLeaseHolders` went with their mechanisms. Only the replica's tests still plant `ReadOnExpiredLease`. Each deleted drill has a twin with the same faults. |
| `VouchWithoutPending` is planted elsewhere | `5ee2f216` | As strict. It is the same mistake, and the same run must catch it. |
| ambushes lose a fence's heralds | `938c34f3` | Stricter: it adds a fault. |
| the fault tests of mirrors, now `bundles::` | `5af5526a` | They keep their faults and limits, with one ordered holder. The simulation orders bundles too, and raises its budget in three seeds of four. |
| the simulation's record of a dead router's commit | `86b216ca` | As strict. The recorder was wrong, and the judge is the same. |
| `small_writes_to_a_large_set_…` | `8d104ef3` | **Its workload changed after a failure.** The old set keeps its limit on other keys' waits, and loses that of 16 entries, since its changes are now light. A set of long members has both. |
| sizes, unknown commands, readers of backups, signs, and twice the `--evidence-bytes` | several | They follow the product. |

## From `50271ebf` to `aa54f6e9`

Another model, which wrote none of these, read the diffs of existing tests, harnesses and judges, and three earlier commits. It ran no test.
No judge of answers or of lost writes became weaker. Of the ten new scenarios in the check of the promises, it read only the four in `bounds.py`.

### Weaker, or not shown

| tests | commit | how |
|---|---|---|
| bug 189's expected failure | `e7ee1147` | **Nothing bounds a draining cell's growth any more.** The old test asked for a cure that was undone. Its successor has the same set-up, and requires that a cancel brings the slots back. But only the source is short in it, where the bug had both cells short, and it writes no new key after the cancel. A draining cell may still answer `FULL`. That had left the manual, and we put it back. |
| bug 62, now a limit | `e7ee1147` | **That is inferred.** The new test shows five syncs in a model. They explain the 67 s only if each took 13 s, where 3 to 13 were seen, and the flood wasn't run again. Its cases are unchanged, and `bugs.txt` still has one as open. The limits say "over a minute" again. |
| bug 161, now a limit | `e7ee1147` | **It is a chosen trade-off.** Its three tests are unchanged, and must still fail. Giving the seat to a spare wasn't tried. The limits say again how long it lasts. |
| promise N6 | `10ded3f9` | **The manual was narrowed after its new check failed.** The check and the list keep the 2%, so `placeholders` can fail, and no known issue says so. |
| `some_reads_are_answered_however_many_are_old` | `faf762c5` | **It requires one old read in 64, for one in 16.** The product changed on purpose, and the test is as exact. |
| the node's `fuzzing::` | `bd867275` | Its workload changed. Moves are 5 of 16 orders, where they were half, to make room for backups, channels and copies. Its judge is the same. |
| `fuzz_connections` | `bd867275` | It excuses missing replies after eight wrong passwords, or a `CLIENT KILL` with a word `no`. Both rightly close a connection, but the second doesn't require that the kill matched its sender. |
| the users of `Gateway::without_cluster` | `12574592` | They keep their assertions, but their gateway now knows its users. So nothing fuzzes one that has just started. Four new tests play that, and bug 207's still does. |

Every known issue has its file, and the journal's index agrees. Bugs 74, 155, 184 and 208 have a test that must fail. Those of 75, 78 and 125 may pass, and CI doesn't run that of 75.
They play only a part of their rows: not the thousand servers, the floods of scripts, or the refusals under a light load. Bug 213 has no test, as the page says.

### As strict

| tests | commit | why |
|---|---|---|
| the shared harness | `363c6910`, `5e8323e1`, `ceba5a97`, `90526915` | Cases, limits, draws and judges are the same. Each check keeps its sync's lag, whether that comes before or after the sync, and its clients' timeouts. Three broken set-ups of `known.py` and `admitted.py` no longer say that they are such, but match no symptom, and so still fail. |
| the list of promises | `26828f4a` | Stricter. By a script's comparison, its 125 rows have all 317 patterns of the former 180. A limit fell from 0.6 s to 0.5. |
| bug 34's expected failure | `e7ee1147` | The old one was wrong, since a restarted cluster looks the same. Its successor has the same fault and timing, and a test on real processes requires the gateway's refusal. |
| the audit's `zones` and `power_founding` | `fb098e55` | Their gateways take any id, since these found clusters anew. The second still compares the founders' ids. |
| reads of a revoked copy | `4ea735e4` | The old assertions hold after 16 more reads, as the product now intends, and a new test has the first reads. Half of the simulation's servers keep the old wait, so both paths meet faults. |
| the router's scenarios | those on overload and silent zones | No existing test changed. |
| `check_planted_loss.sh` | `d0f3ead6` | **Its case changed after a failure,** and we accept it. It plants the same bug and requires the same symptom, and the old case still runs. But that one missed the planted bug in two of its author's four loaded runs, so it guards bug 1 only in part. |
| the simulation's reading threads | `343a9505` | They call the product's new condition with the server's own clock, as real threads do. No judge changed. |
| expected messages, first leaders, passwords' files, and the port of Redis's suite | `d25b2ddc`, `54135492`, `6e276f85` | They follow the product, or only its set-up. Two messages must now name the id. |
| the move model | `ca315754` | Its code only moved. |
| `a_large_layer_is_never_freed_…` | `97834789` | Its other half went with retired layers. A layer is now large from 256 changes, for 8,192. |
| the test of the manual's table of commands | | Stricter. Its successor in `redis` covers every command. |
| `cargo xtask sim` | `cb8152d3` | Stricter. Its three modes with recoveries can now start. |
| `bundling::` | `757f4a20` | Stricter. It adds a kind of router, and one test. |
| the simulation's log for collections | `ddccae1e` | Stricter: 8 KB, 16 KB and 1 MB, for 32 KB, 512 KB and 32 MB. |
| the promises' sampler of disks | `d4ad5791` | Its lock can delay a remount or a client's start by one walk of a folder, but not the power cut. Its cause was inferred. |
