# 109. A coordinator that was rebuilt on cut-off servers undoes their write-off

**Closed in 0.6** (see the end). **Fixed in part in 0.5:** during an upgrade to 0.5 [some of it stays](#during-an-upgrade). Found by the fault simulation.

**How it showed.** In the fault simulation, and then in a test. A cell was cut off. The coordinator was rebuilt on its servers, against the guide, while the true one wrote that cell off.
When the cut ended, every server took the rebuilt map, which had the cell again. A second write-off then never ended, and no order could end it.

**Cause.** A rebuilt map has the higher version, whatever it lacks. The second recovery got the serial of the first, which the cells had finished, so they took no step.

**Fix.** A server refuses a rebuilt map that lacks a write-off or an override which every cell had taken up, and sends its own to that coordinator. The rebuild [begins again](../recovery.md#a-lost-coordinator) from that map,
so it also keeps the cells that were added since. No cell vouches for an overridden one whose map is later than its own.

A write-off that had only reached its first step is not brought back, since its cell may have served ever since. The cells that logged it report its serial, the coordinator numbers the next above it, and their leaders say which cell must be written off again.
If the rebuilt side has written off *all* the other's cells, its map stands, as the operator ordered.

A setting that the true coordinator confirmed during the cut was also forgotten, since nothing in the two maps said whose was the later. The map now counts such changes, and a rebuild takes the settings of any map with a higher count,
until its own map is spread (`crates/wire/src/settings_serial.rs`). A pause, a price and a read limit are now confirmed only once they are spread, as the two limits were.

**Test.** `crates/node/tests/cluster/stray_rebuilds.rs`.

**Cost.** The coordinator stays on the servers of the stray rebuild, and moves pause for a minute. Gateways that took the stray map fail on some keys until it has begun again, or, if its hosts have stopped, until they are restarted.
No new message.
Until a rebuilt coordinator has reached two servers of every cell, it refuses a new capacity and grants no permit, and what it answered with `PENDING` may give way to the old one's settings.
`pause`, `resume`, a price and a read limit wait for a sync in every cell, and are `PENDING` after 3 s while one has two servers down.
In format 7, `capacity_serial` rises with every setting, so each costs one entry in every cell's log. A rebuild's version has one more bit set.

**What failed.** Refusing every setting until the rebuilt map is spread left an operator without a budget while the old hosts' cell was down. A count alone would let orders that were never confirmed undo later ones that were.
A new host at first kept later settings aside, in memory, so a restart lost them. It now refuses the order, and the operator runs the rebuild again (`nor_is_a_setting_forgotten_…`, `nor_one_that_only_the_last_…`).
It has any only if they were confirmed in the moment between the rebuild's question and its order.

**Review.** A review found two holes, both mended. One server showed the stray rebuild its map, and the cut went on. A cell that was added afterwards was forgotten when the cut ended, with its items (`nor_does_one_that_has_heard_…`).
And if that map was from the middle of the recovery, which the cells then finished, the coordinator waited for their steps for ever (`a_recovery_ends_though_…`). It now begins a new recovery, which pauses moves for 10 s more.
A second review found the same endless wait if that map was from the *first* step of a later recovery: a cell that had ended it reported what one does that hasn't begun.
It now reports the last step (`so_does_a_second_one_of_which_…`).

## During an upgrade

A tester of this fix found that below format 7 the written-off cell came back, gave old values for 3 s, and confirmed writes that were lost. The refusal was off in those formats.

**Fix.** An upgraded server now refuses a strayed map in every format. An earlier program can't, and vouches from that map. So below format 7 a gateway also refuses the rebuild while more cells are silent than answer.
It refuses too while the old coordinator may be at work: one of its hosts is silent, and fewer than two refuse connections, as a machine does whose server has stopped.
If those really are lost, the operator says so with `--others-are-stopped`, so no upgrade waits for a coordinator that can't be rebuilt.

**Test.** `a_stray_rebuild_undoes_no_write_off_among_upgraded_servers` in `crates/node/tests/cluster/write_offs_in_upgrades.rs`, and the unit tests in `crates/client/src/rebuilding.rs`.

**Cost.** Those refusals, and the option, which is needed whenever the old hosts' machines are off. If a stray rebuild's hosts run an earlier release, upgraded servers keep their own map until those hosts are stopped or upgraded.
Until then orders and rebuilds are refused.

**A regression.** A tester of this fix found that nothing explained that wait: orders said "run rebuild-coordinator", which was refused, and the status showed the stray map without a `waits`.
The wait stays. A server that refuses such a map from a host of an earlier release now says "stop or upgrade servers 6, 7 and 8" in its log, in the status and in its refusal of a rebuild, until 10 s after the last offer.
The refusal of an order points to the status, which now also asks the servers that are behind a rebuilt map. The test is `a_stray_rebuild_on_earlier_hosts_names_the_way_out`.
The same tester found that `write_off_beside_a_stray_rebuild` checked nothing in the first 3 s after the cut, where the old values were read. It does again.

**What stays,** each with a test that is expected to fail, in the same file:

- Beside servers of 0.4 or 0.3, the write-off is still undone if the rebuild gets past the gateway: on a false word, behind a firewall that rejects connections to the old hosts, while those are stopped and start again out of reach, or through an earlier gateway onto earlier hosts.
  Those servers take any map with a higher version, and the cut-off side gets the same messages as if the others were dead.
  The old values need a real earlier program: `stray_rebuild_beside_0_3_undoes_a_write_off`, in `checks/faults/0.4/restoring.py`, reads one.
- A setting that the old coordinator confirms after such a rebuild can be forgotten, also among upgraded servers. Earlier programs don't count changes of settings, so nothing says whose is the later.
  Left to try: counting them below format 7 where both coordinators are upgraded. A rebuild would then have to keep the serial, which brings bug 36 back if an earlier program comes to lead it.

**Closed.** What was left needed a cluster that runs below format 7. That can no longer arise, since 0.6 [speaks only format 8](../no-mixed-releases.md), and exchanges nothing with an earlier program. The tests that mixed releases are gone.
