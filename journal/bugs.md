# Every bug that a check found

*[Since removed](README.md#what-was-removed), and last in `49d9341`: `cpu_cost.py`.*

Each entry gives the check, the symptom, the cause and the fix. Seeds replay only on the commit
before the fix.

## A cell hoarded permits

Found by the fault simulation's check that the cluster comes to rest (seeds 66, 261 and 269). A
full cell asked for 16 permits a second to evict items, had none that it could evict, and kept them
all: each new grant restarted the timer after which unused permits go back. In an hour it would
have held the whole budget. The timer now runs from when the cell last began a move.

## A handover that could never fit

Found by the same check (seed 1984). A handover reserved a fixed 256 bytes beyond its directory,
which was more than a tiny cell's whole capacity, so it was offered and declined for ever. The
slack now shrinks with the capacity, and a refused handover rests for longer.

## A wiped server never heard of its new peers

Found by the replica's seeded test, which waits for the group to settle (seed 78). Both other seats
had changed hands, and the wiped server's map named only their former holders. It ignored the real
leader as an outsider, and the leader saw no reason to greet it again. An outsider's message is now
turned away aloud, which makes the sender say hello with the newer seats.

## Replaced servers revived their old group

Found by the replica's seeded test, as lost writes and as two leaders in one term (seeds 649, 6088,
10197, 11280 and 15310). A server lost its record of a change of seats, and was itself replaced
before it came back. Replicas ignored former holders, so it never learnt. When the last of the old
three later started from a bad disk and an old map, it answered that server, and the two former
holders elected a leader of their own. Replicas now answer a former holder with the newer seats,
and it retires. `coming-back.md` says what is left of this.

## An unseated server could witness a quorum read

Found by reading the code, not by a test. A quorum read counted if the leader and a witness gave the
same term. A server that had lost its seat without knowing it could thus vouch for a leader that had
been replaced. Replies now carry a stamp of both the term and the seats, and those must agree.

## A paused coordinator replaced a healthy server

Found by the scenario `a_new_leader_takes_nobody_for_silent`. A leader that was paused together with
its followers woke up still leading, and counted its own pause as the servers' silence. Silence now
counts only while the other two servers of the group are heard all through it.

## Permits for items with nowhere to go

Found by the fault simulation's check that the cluster comes to rest (seeds 135 and 233 at
`86a4c8d`). A cell asked for permits to send items home, found their home draining, gave the permits
back, and asked again at once, for as long as the drain lasted. It now rests, as after a refusal.

## A new cell that lost two seats never began

Found by the fault simulation's check that the cluster comes to rest (seed 5822). Two servers of a
new cell had just elected a leader when an operator replaced both, which is allowed because a new
cell holds nothing. One of them came back in another seat with the leader's empty first entry. The
three logs weren't all empty, and no two disks were trusted, so the cell waited for ever. A group
may now begin whenever no disk holds a *command*, and the coordinator calls a cell active only once
two of its present holders have joined.

## A damaged frame could poison a log

Found by `fuzz_what_servers_send_each_other`, in its first second. A follower writes the commands
that it is sent without reading them. One byte changed on the way, which TCP's 16-bit checksum can
miss, left a command in the log that stopped the server when it was read, or one that it would have
applied differently from its peers. Frames between servers now end with a 64-bit checksum.

## A damaged log file could stop a server for good

Found by `fuzz_logs`. No checksum covers the alignment in a log file's header, and the engine
allocates as much as it says: one input asked for a terabyte, and the process aborted. It would have
done so at every start, instead of setting the disk aside. The header is now checked first.

## Forged moves could stop a cell

Found by `fuzz_what_servers_send_each_other`, twice in ten million inputs. A move with the highest
possible epoch made the next one overflow, and a cell's index was left naming an item that had gone.
No real server sends either. Such epochs are now refused, and a new home that drops a record also
takes it out of its indexes.

## Under TLS, a write could be sent twice

Found by reading the code, and shown by `a_frame_that_arrived_is_never_still_queued`. A router sends
a write again if its bytes are still queued when the connection fails. But one TLS write sends
several records, and reports an error even if the first went out. A server could then have applied a
write that was sent again, undoing a later one, or that was reported as certainly not applied. After
such an error the bytes now count as sent, so the outcome is unknown. Plain sockets were never affected.

## A crowded slot lost its home for good

Found by reading the code, and shown by `a_slot_whose_directory_fits_in_no_frame_keeps_its_home`.
The old home gave a slot up, and then couldn't send its directory, which was longer than a frame.
The slot had no home from then on. A slot whose keys count for more than 7 MiB now keeps its home,
and the others are handed over around it. Sending a directory in pages would lift that limit.

## One busy key held up a drain for ever

Found by reading the code, and shown by
`a_key_that_is_written_without_a_break_does_not_hold_up_a_drain`. An item that is written during its
move stays, so one that is written every millisecond never left. Once a draining cell has failed to
move items, it now turns their writes away while they move, for up to 0.5 s. Routers send them again.

## A cell could ignore a lower capacity

Found by reading the code. The coordinator judged a new capacity by reports that may be a second old.
A cell that had passed it meanwhile kept its old capacity, and went on filling up to that. Our first
fix only stopped it growing. Such a capacity is now refused:
`a_capacity_that_a_cell_has_passed_since_its_last_report_is_refused`.

## A server could hold more than a capacity that had been lowered

Found by the independent audit's `steering` (seed 3): a server that was replaying its log held 282,099
bytes of 277,214. A capacity was judged by what the leaders held at that moment, and a server that is
down or behind holds what they held earlier. At first we narrowed the promise, which was the wrong way
round. A capacity below the most that any cell has ever held is now refused
([lowering-limits](lowering-limits.md)).

## A lower budget was shown before it held

Known from the design, and once listed among the assumptions. Permits that were already out could
pass it. It is now pending until they can't ([lowering-limits](lowering-limits.md)).

## A move that may have happened was called `UNAVAILABLE`

Found by reading the code, and shown by `a_move_that_fails_says_whether_it_may_have_happened`. That
word promises that nothing was changed, but the client library used one error for "nobody was asked"
and "nobody answered". The second is now `UNKNOWN`, as is any failure after some items have moved.
Operators' orders had the same fault.

## A drain offered any number of bytes at once

Found by reading the code, and shown by `a_cell_of_large_values_is_drained_a_few_at_a_time`. Moves
on offer were bounded by items only, so with 1 MiB values a leader could copy 512 MiB in one turn,
for a link that queues 16. No move now begins while 8 MiB are on offer.

## Pages of hints could go on for ever

Found by reading the code, and shown by `pages_of_hints_end_though_thousands_of_keys_share_a_hash`.
Keys with one hash are easy to make. With more than a page of them, the next page began where the
last had. A page now names each hash once.

## A pipeline of writes to one key timed out

Found by reading the code, and shown by sending `SET k v` 3,000 times in one pipeline, with each
sync slowed by 2 ms (`strace -f -e inject=fdatasync,fsync:delay_enter=2000 huddle up ...`). Writes to
one key go one after another, and 2,048 commands shared one deadline, so a healthy cluster answered
1,839 of them `UNAVAILABLE`. The gateway now starts a new round after 16 writes to one key.

## A crash as a log file was created lost the disk at the second restart

Found from outside, by killing servers as they rotated their logs, and shown by
`a_log_file_left_without_a_header_survives_two_restarts`. raft-engine gives a file that has no header
the shorter header of its first version. The next restart read the first record as the header's
alignment, and called the disk corrupt. Replicas rotate at the same write, so all three could be lost
together. The store now writes the missing header itself (`store/src/log_files.rs`).

## A second give-up deleted the last copy

Found from outside, and shown by `the_override_uses_a_disk_that_was_given_up`. A damaged disk was set aside
over the one before it, and a crash while its replacement was being made counted as damage too. The override
could use neither. [Now](crashing-the-store.md#the-last-copy) the first is kept, and the override uses it.

## Bytes and names that were read before they were durable

Found by [the crash test](crashing-the-store.md#what-it-found). A life that followed a kill or a failed sync
relied on what it read from the kernel's cache: log records, the name of a log file, a renamed disk, or the
identity. A power loss then took those away, with acknowledged writes. Every start now makes them durable.

## A failed sync was a panic, and a full disk could be SIGBUS

Shown by the crash test, and by `the_file_that_lmdb_writes_through_a_map_has_no_holes`. Nothing was lost.
The server now [stops with the reason](crashing-the-store.md#stopping-clearly).

## Damage to a running server's table killed it without a word

Found by the independent audit's `live_damage` (seed 4, one fault of 27). Bits flipped in the live
files, and the server died with nothing in its log, where the guide says that it restarts by itself.
No answer was wrong, and the same command brought it back. LMDB trusts its pages, so a bad one can
fault before our checksum is compared. A memory fault now logs a line and starts the server again,
which checks the whole file.

## A starved router chased a hot item past its deadline

Found by `scripts/cpu_cost.py` with more clusters than the machine could run. With no fault, reads
failed with "couldn't reach" one key. No answer was wrong. The router's record showed each hop taking
most of a second, and a best-seller having moved on meanwhile. Each move doubles the rent for the next,
but a best-seller pays any rent in milliseconds. An item now rests for 1 s after its second move in a
row, and for 3 s after each later one: see `an_item_that_keeps_moving_must_rest_however_fast_it_pays`.

That is only part of a cure. From the redirects we had guessed at five moves in 3 s. Polling
`HUDDLE.LOCATE` for the keys that had failed showed at most three, and two with the rest. The main cause
was the starvation, and on a machine that is starved enough, reads still miss their deadline.

## Large moves never got their turn under a low inbound rate

Found by reading the code, and shown by
`moves_go_on_though_each_takes_longer_at_the_inbound_rate_than_a_source_waits`. No answer was wrong. A
source asks for 6 s, and a value of 1 MB takes 10 s at 100 KB a second. The next move joined an empty
queue and gave up before its turn. That unused turn put the one after it off by another 10 s, and so
on. A move now joins only if its turn is less than a second away.

## An error named a key that had been written

Found from outside, and shown by `a_key_that_a_command_repeats_has_one_outcome`. The writes of a key
that one `MSET` repeats went one round trip at a time, and the reply named the key if any of them
failed. So 20,000 repeats ran out of time and said `UNAVAILABLE`, and a small value followed by a
large one said `FULL`, both after writing. A command now keeps only its last change to each key. The
router and the client library give each change its own outcome, and never had the fault.

## A refused `SELECT` let writes land in database 0

Found from outside, and shown by `after_a_refused_select_no_key_is_touched_until_one_succeeds`. Some
clients log the error and carry on. Such a connection now has no database, and gets an error for
every command on keys until a `SELECT` succeeds.
## `simulate` read any file as a trace

Found by giving it a `MONITOR` capture, as a new user would. It took each time, address and command
name for a key, and printed figures that meant nothing; so it did for CSV. It now detects the format,
says how it understood the input, and refuses files of other kinds (the trace crate's `tests/inputs.rs`).

## A miss read both its neighbours' values

Found from outside, with one `DEL` of 65,536 absent keys beside values of 1 MiB, and shown by
`a_miss_does_not_read_the_large_values_beside_it`. No answer was wrong. A key counts as absent only if
its two neighbours in the tree are sound, and their one checksum covered key and value together. So each
miss hashed 2 MiB, and the command held the server's thread for many seconds. A large value now lies
[outside the tree's leaves](packs.md), behind a short locator with a checksum of its own, and a miss checks that.
## A handover read every value

Found from outside: a cell with large values and a cold cache took no write for up to 53 s. Shown by
`a_handover_reads_no_value`. Scans of a cell's records now see headers only ([drains](drains.md)).

## A drain never ended beside a full cell

Found from outside, and then by the simulation's new check that drains end (seeds 226, 262 and 1762).
Slots were shared evenly, and had to go to a cell that had no room for their directory. Slots and items
now go where there is room: see `a_drain_fills_cells_by_their_room`.

## A drained cell's servers still hosted the coordinator

Found from outside, by switching them off as the guide said. The seats now move before the cell is
removed: see `the_servers_of_a_drained_cell_can_be_switched_off_though_they_hosted_the_coordinator`.

## `REPLACE` trusted the heartbeat of a dead server

For 3 s after one server died, another of its group could be replaced, which left one disk. Only
heartbeats from after the order count now: see
`a_server_is_not_replaced_just_after_another_of_its_group_has_died`.

## Empty servers founded a second cluster

Found from outside, and shown by `servers_found_nothing_and_store_nothing_without_init` and
`emptied_first_hosts_never_start_again_empty_even_if_init_is_run`. The coordinator's first three hosts,
started on empty folders, founded a cluster before the real one had called them. Saved keys read as
absent, and acknowledged writes went to the wrong cluster. Only `huddle init` [founds one](founding.md) now.

## One foreign disk overwrote two good ones

Found from outside, and shown by `a_folder_of_another_cluster_changes_nothing_and_is_kept`. A folder
from an earlier cluster of the same name had a higher term, so its server became the leader. Clusters
now have a random id, on every folder and in every handshake.

## `init` didn't listen for long enough

Found by reading the new code, and shown by
`init_listens_for_long_enough_when_the_first_hosts_have_become_spares`. A spare could go seven seconds
without a call from its cluster, and `init` listened for five. The coordinator now greets silent
servers every second, and `init` listens for six.

## `init` founded an empty cluster beside disks that had lost their identity

Found by reading the new code, and shown by `init_founds_nothing_over_disks_that_only_lost_their_identity`.
Servers without an `identity` file set their disks aside and count as empty. If none still had the
cluster's id, `init` founded a new one, and saved keys read as absent. It now refuses, unless the
override is set.

## Refused offers kept a cell's permits for ever

Found by the simulation, on the [new move protocol](cheap-moves.md). A nearly full cell offered one
eviction a second, and its target refused each. Every offer reset the timer after which idle permits go
back, so the budget never saw them again. Only a Release resets it now.

## A key that was written without a break held up a drain again

Found by `a_key_that_is_written_without_a_break_does_not_hold_up_a_drain`. Begin used to follow the
key's last write through the log. Without it, the offer carried a version that a write in the log was
about to change. Such an offer now waits until the log has been applied.
## One dead server and one restart stopped a cell

Found from outside. Shown by `either_survivor_or_both_may_restart_again_and_again`. The other two now
[exclude](exclusion.md) a dead server.

## Four faults of one server stopped writes for over 2 s

Found from outside, and by `scripts/stalls.py`; [stalls](stalls.md) has the causes. A leader cut off from the
gateways: `a_leader_that_routers_cannot_reach_hands_over`. A write that waited for a former leader:
`a_write_to_a_paused_or_partitioned_leader_does_not_hold_its_client_until_the_deadline`. Hung syncs:
`a_follower_whose_disk_hangs_does_not_slow_a_flood_of_writes` and `a_leader_whose_log_stalls_gives_way`.

## A rebuild filled its giver's disk

Found by the largest run of 0.2. Shown by `a_slow_transfer_keeps_no_old_view_of_the_table`. See
[transfers](transfers.md).

## Clients that never read took a gateway far past its limits

Found from outside, and shown by `many_clients_that_never_read_large_values_stay_within_the_budget`. Each
round could keep 4 MiB of values without asking the budget, so 800 clients took 3 GiB. Every value is now
charged as it comes. [The journal](gateway-pipelines.md#memory) has the three other causes behind that one.

## A command after `MSET` in a transaction got the wrong reply

Found by the comparison with Redis (`.ci/stock/differential.py`) in its first run, before the code was
merged. `MSET`'s reply needs none of its keys' results, so it left them for the commands after it.
`a_transaction_replies_as_in_redis` now has the case.
## The status lagged behind an order that had been confirmed

Found by the test of refilling a lost cell, in 2 of 7 runs. The status came from the gateway's own map, so
a backup begun just after a write-off learned of it only at its end, and failed. The same lag at a backup's
end could have hidden a write-off. Shown by `the_status_shows_an_order_as_soon_as_it_is_confirmed`. The
status now uses the newest map of any server that answers.

## Two machines with one id gave old values

Found by [a review](reviews.md), and shown by `a_second_machine_with_the_id_of_a_running_server_is_ignored` and
`a_machine_that_returns_after_another_took_over_its_id_is_ignored`. Each fenced the other in turn, and neither
rejoined, so one seat had two voters and a read returned an overwritten value. A server now listens to one
address for each id, until that one has been silent for 3 s.

## An override that was left on lost writes through another server

Found by a review, and shown by `an_override_that_is_left_on_does_not_let_another_server_lose_writes`. For as
long as `--trust-own-disk` ran on one server, a peer with an empty disk rejoined on that server's answer alone,
even while the only copy of a write was down. It now lapses once the group serves, and covers only the disks that
the server started with.

## A server that had missed an override undid later writes

Found by a review, and shown by `a_server_that_missed_the_override_returns_with_its_folder_and_undoes_no_later_write`.
The guide said to empty its folder, but a repaired machine starts by itself. Its log had terms that the overridden
cell used again, and reads returned values from before the override. An override now raises the term by 2^20.

## An override took the coordinator back in time

Found by a review, and shown by `a_coordinator_that_an_override_took_back_in_time_decides_nothing_until_it_is_rebuilt`.
An old coordinator confirmed orders that had no effect, until its map's version passed the real one. Every server
then took a map that lacked a cell. A leader that hears of a later map than its own now decides nothing.

## `init` started a cell empty beside its kept disks

Found by a review, and shown by `an_override_for_one_cell_does_not_start_another_empty_over_its_kept_disks`. With
every identity file and the coordinator lost, the override on one server let `init` go on. The other cells started
empty, their keys read as absent, and their kept disks were marked as safe to delete. No server now starts a group
from nothing while it keeps a disk of it.

## A server on a foreign folder could be ready

Found by a review, and shown by `a_server_on_the_folder_of_another_clusters_spare_is_not_ready`. If the folder was a
spare's, `/ready` passed, and a rolling restart would have gone on to the cell's next server. It now takes a message
from another member.

## An idle gateway's first write was lost to a leader that had long been cut off

Found by `checks/check_guide.sh`, and shown by
`the_first_write_of_an_idle_router_is_not_lost_to_a_leader_that_was_cut_off_long_before`. For up to 10 s the write
went to the dead connection, and ended as `UNKNOWN`. A router now asks a leader that has answered nothing for a second
whether it leads, before it sends a write. That costs such a write one more round trip.

## A gateway never asked its seeds again

Found by reading the code, and shown by `a_gateway_asks_its_seeds_again_once_no_address_in_its_map_works`. If every
server's address changed, it failed until it was restarted. It now asks every second while it can reach no cell.
## A cell that was paused as a whole excluded both its followers

Found by reading, in 0.3's own new code. A leader that woke after 6 s missed both followers, and had each
exclude the other. They were readmitted, but the cell had no quorum for several syncs. Shown by
`a_group_that_was_paused_as_a_whole_excludes_nobody`. A leader now says that it misses one follower only
while it hears the other.

## Hosts at new addresses never found each other

Found by a review, and shown by `hosts_find_each_other_at_new_addresses_though_their_saved_maps_are_lost`. Any later
map, even the one in a host's own table, replaced the addresses in `--coordinators` with those from before the move.
They are now kept until the coordinator has answered.

## A router that stopped reading made a server refuse everybody's reads from the disk

Found by an independent review, in 0.3's own new code, as are the next five. A parked read kept its place until it
was answered, and a connection with unread replies is not served. So one paused gateway could hold all 256 places
for as long as its connection lasted. Shown by `a_router_that_stops_reading_keeps_no_other_routers_reads_from_being_parked`.
A place is now free once the fetch has ended, and parked reads count toward their connection's memory.

## An offer had no bound if its items grew

A move was cut to 32 KB when it began, but its values were read again for each try. 128 items that had grown
meanwhile made a frame of up to 128 MiB, which closes the link that it is sent on. Shown by
`an_offer_stays_small_though_its_items_grow_before_it_is_repeated`. Each try is now cut by the same rule.

## A transaction could make a gateway hold any amount

Reads are limited by a gateway's memory, but the results of writes weren't, and a transaction's reads of a key
that it also writes are such results: up to 8 MiB for each of 65,536 keys. Shown by
`a_batch_whose_results_fill_the_routers_memory_sends_no_more_changes`. The changes that are left are now not sent.

## A pipeline of huge floats stopped all three replicas at once

Adding 1e4900 takes 300 times as long as adding 1.5, and counted as little more. One entry of 1,500 such took
longer to apply than a lease lasts. Shown by `one_run_adds_few_floats_that_take_long_to_read_or_print`. A float that is very
long, or beyond a double's range, now counts 128 times as much toward an entry's work.

## A long pattern stopped a gateway's thread

Matching takes the pattern's length times the text's, and a pattern could be 32 MiB long. Shown by
`a_pattern_that_would_take_hours_to_match_is_refused_before_any_round`. The limit is now 1,024 bytes.

## A server evaluated any number of projections

Only routers checked the limit, so any other caller could have a server build a reply of hundreds of MB.
Shown by `a_read_with_more_projections_than_a_router_may_send_is_refused`.

## A map or a cell's disk from another cluster was believed

Found by the independent audit, and shown by `a_disk_or_a_map_from_another_cluster_is_never_used`. Only a
folder's `identity` file had the cluster's id. Beside it, another cluster's `map` was adopted by every server,
and its `cell-N` folder stopped the whole cell. The map and each disk's manifest now carry the id. Such a map
is ignored. A server refuses to run on such a disk, since it can't know which of its files are the right ones.

## The status showed the budget as passed after a coordinator was rebuilt

Found by the independent audit. A new coordinator takes the last minute's budget as spent, and showed that as
moves. It now shows only what cells have reported.

## Hosts that had moved never met after a restart

Found by the independent audit, and shown by
`a_cluster_restarts_though_its_hosts_have_left_the_addresses_that_it_was_given`. The addresses of
`--coordinators` outranked the saved map until the coordinator answered, which it then never could. Either
may be out of date, so a server now tries them in turn.

## The log's folder grew without limit

Found in a [large cell](separate-machines.md), whose logs had up to 740 MB of files for a few MB of entries, and shown by
`entries_that_a_purge_copied_leave_the_disk_once_they_are_discarded`. 0.2 purged in the same way. A purge copies live
entries to a second sequence of files, which raft-engine purges once it has counted 60% of them as discarded. Opened with that
sequence empty, it counts in the wrong place, and never does. Once those files alone were enough to cause a purge, much
of the log was copied, and kept until a restart. The store now orders that purge by its own count.

## A backup gave up if its gateway was restarting as it began

Found by the independent audit, and shown by `a_backup_that_begins_while_its_gateway_restarts_succeeds`.
Every exchange was tried again but the first, so that a wrong address failed at once. It is now tried for 8 s.
## Another cluster's disk was deleted by a server that had no seat for it

Found by an independent review, and shown by `a_disk_from_another_cluster_is_kept_by_a_server_that_has_no_use_for_it`.
A disk's owner was checked only when it was opened. One in the folder of a server without that seat was never opened, and
the coordinator had it deleted as a leftover. It is now kept, with a warning.

## A drain waited for minutes with an item that one cell had the capacity for

Found by seeds 1101997 and 1175254 (the second with `--reading-threads`), and shown by
`an_item_that_only_one_cell_has_the_capacity_for_goes_there_promptly`. When an item would take every cell past the 90% that a
drain aims at, it was offered in turn to its home and to a cell drawn at random, with up to 25 s between tries. So with
three other cells, one try in six reached the one that could take it. After a refusal it is now offered to the cell with the
most room. Every third try is still drawn at random, since that cell may be down.

## A late message vouched for a folder of another cluster

Found by seeds 1029094, 1059142 and 1071112 and three more at `41160c2`, and shown by
`a_late_message_from_its_former_cluster_does_not_vouch_for_a_foreign_folder`. A server passed its cluster's id on once it had
*heard* any other server with that id. One server ran on a folder of an earlier cluster and was stopped, and then another started
on a folder of the same cluster. A late message from the first reached the second, which then recruited an empty server, gave a
new router its map, or told `init` that it was done. Only an *answer* to this incarnation counts now: a replica's welcome, or
the coordinator's reply to a heartbeat. The cost: a spare that restarts while the coordinator is down gives routers no map until
it is back.

## A flipped bit in a running server's table gave stale reads

Found by the independent audit (`live_damage`, six reads of one key), and shown by
`a_value_whose_key_rotted_in_the_tree_is_not_lent_after_an_overwrite`. An overwrite didn't find the old pair, whose key was
damaged, so it left the old value's place in the location cache. That value still matched its checksum, and was served. A key that a
commit doesn't find is now dropped from the cache too. We found this cause by reading the source, and it gives what the audit
saw; we didn't trace it in the audit's own file. Our first guess, that the tree still led to the old pair, didn't fit that file.

## Lost writes and flipped counts in a running server's table gave old values and false absences

Found and shown by `damage_to_an_open_table_never_gives_a_wrong_answer`, in 68 of its 600 runs. Checksums of values can't show
that a pair is missing or old, so a page that had gone back, or had lost its last nodes, was believed until the next
start. A commit could also copy such a page, or miss a key behind it. Every page of the tree now has
[a checksum in memory](storage-engines.md#damage-while-the-table-is-open).

## A move was refused just after the cluster was ready

Found by CI, where a test failed now and then with "there is no cell 1 that takes items". Every server was ready, but the
gateway's map, which can be a second old, still called that cell new. The source's leader could have an old map too, and then
answered that nothing had moved. The same could follow `add-cell` and `cancel-drain`. Making "ready" wait for every map would not
have covered those. Now a client asks the servers for their newest map before it refuses, and a leader keeps the order until
its own map has had time to arrive.
## `MGET` in a transaction showed an existing key as absent

Found by a review (`a_multi_get_whose_results_are_too_large_fails_and_shows_no_key_as_absent`). A transaction's results for a key
that it writes stop at 8 MiB, and later reads yield an error. `MGET` showed every error as nil, as it must for a hash. It now fails.

## Unread replies kept other clients' buffers

Found by a review (`small_unread_values_dont_keep_the_buffers_of_other_clients_large_replies`). A value waiting in a gateway's outbox
was a slice of a receive buffer, which is sized for the router's largest recent replies. Beside reads of 240 KB, two clients that
sent `GET`s of 1 KB and didn't read took 2.2 GB, while the budget counted 10 MB. What a socket doesn't take at once is now copied, as in a server.
So are the arguments of a transaction that stays open, which kept their input buffers in the same way
(`an_open_transaction_doesnt_keep_the_buffers_that_its_commands_came_in`).

## Replies that need no server weren't counted

Found by a review (`replies_that_need_no_server_stay_within_bounds`). `COMMAND`'s reply takes 50 KB as it waits, so a transaction of
270 KB took 1.6 GB. Such replies now count toward the limits on a transaction and on a connection's queue.

## A pipeline that read too much failed every time

Found by a review (`a_pipeline_with_writes_that_read_too_much_succeeds_when_it_is_sent_again`). A chunk with writes can't be cut and
sent again, so its reads fail if their values don't fit. The connection learned nothing from the dropped values, and made the same
chunk at each retry. It now forgets its estimate. The first try still fails.

## `RESET` closed the connection, and a transaction could guess passwords

Found by a review (`an_old_connection_has_time_to_log_in_again_after_a_reset`). The time to log in was counted from connecting, also
after `RESET`. And a transaction tried every `AUTH` in it, however many had been wrong.
## A copy of a staged item outlived the write-off of its source

Found by review, and shown by `no_copy_outlives_a_staged_item_whose_source_is_written_off`. A target that served a released item on a
reader's proof also granted copies of it. If the source was lost before its decision arrived, the write-off dropped the item and
revoked nothing. The key's next life began at its home, and the router went on answering with the old value for as long as it
renewed its lease. A staged item is no longer copied.

## Directories that arrived together made an entry that no follower could receive

Found by review, and shown by `large_directories_that_arrive_together_are_logged_in_entries_that_fit_in_a_frame`. One large directory
in the log makes it refuse proposals for a moment. The refused round kept taking Settles, and was then proposed whole: four
directories of 6 MB gave an entry larger than a frame. A new leader asks for all decisions at once, so it would have done the same.
At two billion items, about 15 ordinary handovers are enough. A round that has outgrown its size now goes in several entries.

## The audit often missed an uncounted redirect

Found by repeating the tests: on a busy machine the audit missed the planted bug in three runs of six, and found at most 5 breaches.
Its watched queries read whole sets, which reach most cells anyway, and were redirected only if a move fell beside a cut feed.
A watcher now reads one key alone after moving it, and the test turns hints off. Five runs then found 35 to 86 breaches:
`HUDDLE_PLANTED_BUG=UncountedRedirect cargo run -p huddle -- audit --seed 1 --clients 8 --seconds 12 --servers 9 --faults cut-feeds --hint-bytes 0`.

## A cell that was serving reads took items in at its full rate

Found by reading the source, and shown by `a_target_that_serves_many_reads_takes_items_in_at_a_quarter_of_its_rate`.
The rule compared the server's load with 10,000 items a second. `557c57b` changed that load to thousandths of the CPU, which
never pass 1,000, and no test covered the rule. So figures taken between that commit and this fix are without it. The
leader now counts its own items a second.

## The tests never ended on two cores

Found by running them under `taskset -c 0,1`. One test started a second cluster while it held the only turn that so small a
machine has, and every other test waited behind it. It now stops the first cluster first, and a second turn is a panic on any machine.

## A power cut made a rebuilt coordinator forget a write-off

Found by review, and shown by `a_coordinator_that_is_rebuilt_after_a_power_cut_remembers_a_write_off`. Servers synced only the maps
that changed their own groups. A power cut could thus take all of them back to before a write-off, or a change of settings. If
the coordinator was lost too, the new one started from that map. Writing the cell off again then never ended, since the cells had
finished that recovery already. A map that changes the losses or the settings is now synced as well.

## A host's disk was lost while another's seat moved

Found by seed 1160682 (`--reading-threads`, at `1a6d0eb`), and shown by `another_host_may_lose_its_disk_while_a_seat_moves`. A host
of the coordinator acknowledged a drain's entry, and was wiped 16 ms later. The leader took it to be caught up, and gave another
host's seat to a server with an empty disk. With two empty disks the coordinator waited for an operator, as it did if that host died.
The new holder can now [copy the former holder's disk](seats.md).

## An old disk could undo a change of the coordinator's seats

Found by reading the code for the last bug, and shown by `an_old_disk_beside_a_successor_does_not_undo_the_change_of_seats`. If one
host had missed the entry that moved a seat, and the other came back with an old disk, they and the empty new holder went on without
it. The seats now name that entry, and nobody joins with a log that ends before it. That [wasn't enough](#a-later-term-passed-for-the-entry-that-moved-a-seat).

## A hung disk kept a restarted peer out

A documented limit, shown by `a_server_restarts_beside_one_whose_syncs_hang`. The answer to a hello waited for a sync that it
didn't need. See [seats](seats.md#syncs-that-hang).

## A power cut after a drain stopped the coordinator for good

Found by the independent audit on nine machines, and shown by `every_server_may_lose_power_after_the_coordinator_has_moved`. We
had assumed that losing a map costs only time, and never synced it. Seven seconds after a drain, all nine lost power, and came
back with a map from before it. The disks that the drain had deleted stayed deleted, so the old hosts couldn't start the
coordinator, and only the coordinator had the new map. No answer was wrong, but a new cell's keys were out of reach.

A server now syncs a map before it acts on it, if it changes who sits in the coordinator or in the server's own cell, or their
addresses. Our first fix left the addresses out, and the audit's `power_after_relocation` then stopped the coordinator again. That copy has its
own file, since a later unsynced map could otherwise replace it and then be lost. Syncing every map would be simpler, but would
stop all servers' threads together each time that slots move. The simulation had missed this because its maps survived every
crash. It now loses the unsynced ones with the power.

## A later term passed for the entry that moved a seat

Found by review at `1a1ed07`, and shown by `a_later_term_does_not_pass_for_the_entry_that_changed_the_seats`. Host A proposed the entry E that
moved its seat, and was cut off. C won an election, and was cut off before its first entry reached anybody. A won the next one, and committed E with
B. B then came back with an old disk before the successor had joined. A replica asked only that some log *end* no earlier than E, and C's did, by
its term. So B, C and the successor went on without E. The coordinator noticed that servers had a later map, and stayed down until it was
rebuilt. We saw no item lost. A replica now joins only once its own log *contains* E.

## A peer remembered a graceful stop across an override

Found by the same review, and shown by `a_stop_excuses_no_incarnation_after_one_that_joined_by_the_override`. B stopped and told A, which was then
cut off but kept running. B was started with `--trust-own-disk`, on a sound disk, and saved writes with C. Then C died, B came back with an old disk,
and A was reached again. A took this B for the one that followed the stop, so the two went on, and those writes were lost. The guide advises
against letting A return like that, but the promises didn't. [The rule](seats.md#a-graceful-stop-beside-a-death) is gone: a graceful restart waits like any other.

## The checker gave no verdict on a sound history

Found by the fault simulation (seed 2127973, `--workload commands --reading-threads`), on 26 threads. A key had five writes of unknown outcome,
and is linearizable with none of them applied. The search tried them first, took 116,968 steps, and passed its limit of 30 s; alone it takes
under a second. It now searches without such writes first (224 steps), and with them only if that finds no order. The two searches share the 30 s.

## The library's `write` was `Ok` when it was refused

Found by a review, and shown by `a_write_that_is_refused_is_an_error_that_names_its_keys`. Against a full cluster, 1,000 calls of
`client.write(..).await?` succeeded, and 239 keys existed. Each refusal was an element of the `Ok` list, and `#[must_use]` doesn't reach through
a `Vec`. It is now `Error::Unsaved`, as is a failed operation; `write_each` gives the list. Likewise `fetch` called a hash absent, and now fails.
## A backup was written into a planted file

Found from outside, and shown by `a_backup_is_never_written_into_a_file_that_somebody_planted`. The file of a killed run was used again, whoever
owned it, so anyone who could write to the folder could read the next backup. Data now goes only into files that the run itself created.

## Import failed on a full Redis, and on one with few databases

Found from outside, and shown by two tests in `.ci/stock/data_in_and_out.py`. A Redis over its `maxmemory` refuses even reads inside `MULTI`;
the import now reads the expiry before and after the value there. Without `INFO` it assumed 16 databases; it now stops at the first that doesn't exist.
## Three transactions that broke their rule

Found by a review from outside, and shown by three tests in `huddle/tests/cluster/transactions.rs`.

- A refused `WATCH` aborted the next transaction only until the connection was idle, on the guess that the client had then read
  the refusal. One that wrote its commands 0.2 ms apart hadn't. Now only `UNWATCH`, `RESET` or that transaction ends it.
- `DEL` and then an `HSET` of over 1 MiB deleted the hash and stored nothing. We had treated our own limit as one of Redis's errors,
  which leave the other commands in force. But Redis has no such limit, so no application expects that. The cell now undoes the
  key's commands (`Edit::Transaction`). Pipelined commands that only happen to share a log entry still fail one by one.
- `FLUSHDB` and then `SET` let others see the key absent. The check that no key comes in two parts of a transaction looked only at
  named keys. Such a transaction is now aborted.
## A written-off cell served again when its servers booted first

Found by trying 0.3 from outside, and shown by `written_off_servers_that_boot_first_serve_nothing`. It gave old values, and acknowledged writes that
vanished once the other servers were up. After a start, a server now [asks other cells first](recovery.md#written-off-servers-that-come-back).

## Floats that lie half-way still stopped a cell

Found by a review from outside, and shown by `a_float_that_is_hard_to_round_costs_no_more_than_another_of_its_length`. We had priced a float by its
length and range. But both parsers that we called refine a guess until they know how to round, so a client could choose a number that cost
far more than its price. Raising the price would have changed how existing log entries are applied, and left us guessing
again. [The parser is now exact arithmetic](expiry.md#what-one-key-can-cost), whose time doesn't depend on the digits.

## Keys with one hash stopped backups, `KEYS` and flushes

Found by the same review, and shown in `huddle/tests/cluster/backups/colliding_keys.rs`. A listed page never ends among keys with one cursor, and
the client read or deleted each page in one call. Six values of 1 MiB, or 65,537 keys, were too much for that. It now takes a page in parts, and a
dump can end among such keys. Over 12 MiB of colliding *keys* [still stop a scan](scanning.md).

## A web page could read the dashboard

Found by the same review, and shown by `without_a_password_a_web_page_cannot_read_the_dashboard_by_rebinding_its_name`. Loopback doesn't keep out
a page whose own name resolves to it. The gateway now checks the request's `Host`.

## A write that a roll call refused was applied when its frame came again

Found by the fault simulation with `--death`, in 1 of about 80,000 seeds, and shown by
`a_write_that_was_refused_during_a_roll_call_is_not_applied_if_its_frame_is_repeated`. It was in no release. The cell remembered each connection's last write, but the new
roll call refused writes before the cell saw them. A repeated frame was then applied, and so was the router's next try. TCP repeats no frame, but
a bug in our TLS once did. The node now remembers writes before anything can refuse them.

## A full cell kept a new one from getting any slots

Found by the fault simulation, in a cluster whose cells were nearly full. A cell offers one run of slots at a time, the longest, and its target declined it for ever. The run
for a new cell waited behind it. Runs for a cell that is home to nothing now come first (`a_cell_that_is_home_to_nothing_gets_slots_first`). A full target still delays other runs.

## One death left a cell down

Five ways were found by trying 0.3 from outside, and a sixth by the tests for those, `crates/node/tests/cluster/deaths.rs`.
[Their entry](one-death.md) has the causes, and the check that the simulation lacked.

## An order stopped every server's reads while it synced

Shown by `an_order_makes_no_server_wait_for_its_disk_unless_its_own_groups_change`. Any change of a setting made every server sync its map twice, on the
thread that runs Raft, so on slow disks all leases ran out together. Another thread now syncs such maps. A server still waits for a map that changes
its own groups or writes a cell off, and for a new format version.

## On slow disks an election needed several tries

Shown by `an_election_on_slow_disks_needs_one_campaign`. A candidate counted its 0.2 s for votes from before its own sync, so with syncs of 0.35 s it gave up
twice. It now counts from the end of that sync, and adds twice its length.

## A server that was started right after SIGTERM gave up

Shown by `a_server_waits_for_its_port_for_as_long_as_a_graceful_stop_may_take`. It waited 1 s for its ports, a graceful stop may take 5.5 s, and it logged nothing.
It now waits 7 s, and logs both the wait and a failure.

## A second machine with one id took over as its peers restarted

Shown by `a_second_machine_stays_ignored_while_the_other_servers_restart_one_at_a_time`. A restarted server listened to whichever machine spoke first, and so did
a new leader of the coordinator. Both now give the address in the map 3 s to speak.

## Empty disks of a written-off cell were never deleted

Shown by `servers_that_were_started_empty_before_a_write_off_become_spares`. A server that was started on an empty folder before the write-off opened an empty disk for the
lost cell, and so was no spare. The coordinator can't tell that the disk is empty, but the server can, and now deletes it as it learns of the write-off.

## The backup test's `UNKNOWN`

One run of 0.3's backup test got an `UNKNOWN` with no fault injected. We reproduced it with the test's writes, on nine servers of a debug build that shared one core
with four busy loops. It was the *last* `HSET`, of only 9,715 fields: indexing the 200,000 before it took each replica longer than an election timeout,
so the leader was replaced with the write in its log. The answer was right. The index is now sized once, a large `HSET` no longer searches the list
32 times first, and debug builds optimise the crate `item`. The test is unchanged.

## Overload never ended

Shown by `many_streams_that_outrun_the_gateway_are_refused_and_a_waiting_client_is_not` and the simulation's `--surges`. Late requests caused hedges, and waiting
commands took the memory that their own values needed. [The journal](overload.md) has the cure.

## A long pipeline waited in a circle

Shown by `a_client_that_sends_a_long_pipeline_before_it_reads_is_answered`. The gateway stopped running commands at 8 MiB of unread replies, and stopped reading at 32 MiB of
commands, so both sides waited for a minute. It now sees that state, and lets replies pile up while it has room.

## Strangers used up the buffers

Shown by `strangers_that_dont_read_their_errors_take_nothing_from_a_client_that_has_logged_in`. 8 KB of nonsense made 200 KB of errors, which counted toward everybody's
budget. Connections that haven't logged in now have their own, and only a few of their commands are parsed at a time.
## One slow follower slowed the other two, and three slow disks stopped reads

Found by trying 0.3 from outside, and shown by `crates/replica/tests/group/slow_disks.rs`. The follower was sent 32 appends for each of its
syncs, fell behind the log, and was rebuilt, for which writes are throttled. With three slow disks, the leader took a follower's lucky
sync for a sign that its own disk was worse, and handed over again and again. [The cures](slow-disks.md).

## A new cluster refused its first transaction

Found when two tests on real processes each failed once, just after founding, and shown by `an_idle_thread_uses_the_new_formats_as_soon_as_its_gateway_has_heard_of_them`.
The gateway saw format 6 in the map that its threads share, but the thread's own router took that map over only at its next turn. It refused the write
as needing an upgrade, with `UNAVAILABLE`. A router whose map is of an older format now looks for a newer one first.

## A script could catch its limit on memory

Found by the independent audit, and shown by `a_script_that_passes_one_of_our_limits_changes_nothing_even_if_it_catches_the_error`. Under `pcall` it went on,
and its writes were kept, though Redis would have done what it skipped. `pcall` and `xpcall` now note that error.
## An answer from before a restart vouched for a stale read

Found by review, and shown by `an_answer_to_a_check_from_before_a_restart_passes_none_after_it`. Every process numbered its [read checks](reads-without-a-leader.md) from 1. A peer
can learn a new process's token before it fences the old one's messages, so it answered an old check under the new token. Delayed until the new
process had joined and lost its lease, that answer passed the check with the same number. Each process now numbers its checks from a random start.

## A candidate that had been paused waited twice as long again

Found by review, and shown by `a_candidate_that_stood_still_for_long_soon_campaigns_again`. A candidate gave its voters twice as long as its own sync had taken, without a
limit. After a pause or a hung sync of 20 s, one lost request left the cell without a leader for 40 s more. Its own sync now counts as one second at most.

## A script was left half applied by limits that Redis doesn't have

Found by review, and shown by `a_script_that_passes_one_of_our_limits_changes_nothing_even_if_it_catches_the_error`. A script that deleted a set and added 7,990
members left it deleted: the call failed as an ordinary error, after which earlier writes are kept. So did JSON that only our `cjson` refuses, and returning the error of a
command that Huddle lacks. A reply of `{map = ...}` or `{double = ...}` came back as an empty list. Each now stops the script, which changes nothing.

## `unpack` wrote beyond Lua's stack

Found by review, and shown by `unpacking_a_range_whose_length_overflows_is_an_error`. Lua 5.1.5 checks for a signed overflow after it has happened, and the compiler
drops the check. So `unpack(list, 0, 2^31 - 1)` wrote the script's own values over the runner's heap. The prelude now checks the range first.

## A transaction ran without its script, and an aborted one changed a setting

Found by review, and shown by `a_script_beyond_a_limit_aborts_its_transaction_which_then_changes_no_setting`. A script's sizes were checked only as it ran, so the rest of its
transaction ran without it. `CONFIG SET` of the slow log acted while `EXEC` was still checking. The sizes are now checked first, and that `CONFIG SET` is refused inside `MULTI`.

## Small scripts could take gigabytes

Found by review, and shown by `scripts_whose_replies_find_no_room_are_refused_and_change_nothing`. Each connection could have 32 replies of 8 MiB on their way, outside
every budget: 30 connections took a gateway to 2.2 GB. A reply's size is known before the swap, so one that finds no room is now refused. In the runner, `cjson.decode` built a
tree that Lua's limit didn't count, and sorted each object's names, so encoding it again gave another order than Redis. It now builds Lua's tables as it reads.

## A table was pieced together from two transfers

Found by review, and shown by three tests at the end of `crates/replica/tests/group/rejoining.rs`. It was there in 0.3. A page names its transfer only by a number, and two transfers could
have the same one. The first page of the earlier was then joined to the rest of the later, so **the replica kept old values for good** and served them.
The simplest way: a server is paused for 30 s just after it asks for the first page, its giver drops the transfer, and it asks again before it reads that page.
The other two need a restart of either side, and a late message. A giver now begins only rising numbers under one fencing token, each process numbers its transfers from a
random start, and a pull is given up when the giver's token changes. The first of those needs a giver of 0.4.
The first fix remembered only one number. A second reviewer saw that a late pull of the transfer before would undo that, and a fourth test shows it. The second remembered 64, and a fifth test is later than that.
A lower number may also be a new process's, so refusing it could stop that one for good. It now makes the giver draw a new token, which no late pull has.

## A paused gateway held up all of a cell's writes

Covered by `a_silent_holder_delays_no_write_to_another_item`. [The journal](loud-copies.md#a-holder-that-stutters) has the cause and the cure.

## A reversed range of slots in a report

Found by `fuzz_what_servers_send_each_other`. Counting its slots overflowed, which stopped a debug build of the coordinator. It now counts as empty.
## A cell above its share moved keys that nobody had read

Shown by `a_cell_above_its_share_evicts_cold_items_only_for_items_that_want_to_come`. The [bound on shares](shared-connections.md) counted as a lack of
room, so a cell above it evicted cold keys at once, even those that an operator had just put there. It now does so only for items that want to come.

## An old disk and a replaced server vouched for each other

Found by seed 11757 of `no_read_without_a_lease_is_stale` at `3dc498b`, and shown by `a_replica_that_has_known_no_leader_since_it_started_neither_reads_nor_vouches`.
In [the case below](#an-old-disk-revived-its-group-with-a-replaced-server), a [read check](reads-without-a-leader.md) gave a stale read at once, where 0.3 gave none unless the two stayed uninformed until they had elected a leader.
A replica now makes and answers checks only once it has known a leader since it rejoined. The seed stays in the test, but any change in messages gives it other faults, so the script is the proof.

## A first pull waited for the next turn

Found by seed 18002 of the same test, and shown by `a_rejoining_replica_sends_its_first_pull_in_the_turn_that_plans_it`. The replica asked for one more turn at once,
which did no harm. It now sends the pull in the same turn.

## The simulation gave a removed cell two old disks

A fault of the test, found by its seed 1347 (`ComingBack`). One server was restored from a backup and hadn't caught up when its cell was removed. A second was then restored too, since
the rule of one bad disk looked only at live cells. It now covers removed ones, which withholds one fault in 2,000 seeds.

## A set that was read just after a start or a bulk load never gathered

Shown by `a_set_that_no_cell_has_room_for_is_not_taken_for_shared`, and first by the stock check `test_redis_py_pipelines_are_gathered`. While no cell
offered room, the set's queries had no anchor, so its items counted as shared. Their copies then hid the reads for good. Answers were right. Such reads no
longer count as a sign of sharing. The stock check failed in 3 of 6 runs before, and in none of 24 after. The first guess, that the set had seemed loud, was wrong.

It then failed once more. The items at the set's anchor had been advised as the first part arrived, we think because their rent toward that part's cell was lost at once. An item
now gets no advice after 16 queries in a row whose anchor is its own cell. Advice was seen in 2 of 12 runs before, and in none of 48 after. No scripted test shows this second cause.
The root was that a copy taken by mistake was kept for as long as it was read. Routers now [review such advice](copy-choice.md#reviewing-advice),
as `a_set_that_was_copied_on_wrong_advice_is_gathered_all_the_same` shows.

## A restarted replica asked for the same three things without end

Found by the fault simulation with `--death` (seed 2070993 at `cff34f3`), and shown by `a_log_that_conflicts_only_after_the_sources_table_is_mended_without_a_leader`.
Its last entry conflicted with its source's, and the source had trimmed the entries that it would apply next. So it asked for the table, found that older than its
own log, and began again. A leader's next commit ends that, but beside a dead server there is none, and the cell stayed down. It now asks for the entries after that table.

## A copy was granted under another key's hash

Found by reading, and shown by `a_copy_that_is_granted_beside_the_snapshot_of_an_absent_key_is_revoked`. A leader paired a read's answers with the list of
the hashes that it had served. The snapshot of an absent key looks like a served item and isn't in that list, so each later key got its neighbour's hash.
A write then didn't revoke the copy, which could be read while it was stale. Only `Client::query` can put a snapshot and a string in one read; a gateway never
does. The hash now comes from the key itself.
## An old disk revived its group with a replaced server

Found by seed 3267 of `no_read_without_a_lease_is_stale`, and shown on whole clusters by `crates/node/tests/cluster/former_holders.rs`. It was there in 0.3.
B's seat goes to D, and B doesn't hear so. A comes back with a disk from before that, rejoins through B, and the two serve without **confirmed writes**.
That needed the third server to be excluded, or to hear of the change only after A had forgotten it. Nobody now answers D
[while B could still do this](former-holders.md). That begins once an upgrade from 0.3 has ended.

## An unfinished `replace` counted as a restart

Found by seed 2089701 of `--death` at `381c843`, and shown by `a_server_dies_beside_one_that_has_vacated_its_seat_and_the_coordinator_is_down`. A server that was told to vacate
its seat never campaigned. If the order was never finished, it reopened its replica after 10 s, and then waited for a peer that had died meanwhile. It now withdraws its
resignation instead, and does so at once if its cell has no leader.

## Pipelined transactions on one key timed out on a healthy cluster

Found by review, and shown by `a_long_pipeline_of_transactions_on_one_key_is_never_refused_for_waiting`. Since a transaction can be undone, each was a write of its own, and
waited for the sync of the one before. All shared one deadline, so of 1,000 on a wide set, 842 got `UNAVAILABLE`. On a disk with syncs of 5 ms, a counter would do the same. In 0.3 they were one write.
They are one write again, and are sent one by one only if that is undone or finds no room. Each further write then has its own deadline.

## Scripts' items were outside every budget

Found by review, and shown by `the_items_that_scripts_read_and_make_stay_within_the_budget`. A script kept its item while it waited for a runner, and a connection may have 32 waiting.
So 50 connections that read items of 1 MB took a gateway to 1.6 GB. Items now share the room of scripts' replies.
## Repeated random members took a gigabyte

Found by review, and shown by `a_reply_of_repeated_random_members_is_refused_beyond_the_usual_limit`. `SRANDMEMBER` or `HRANDFIELD` with a negative count could make a reply of 32 MiB, and a
list as large beside it, before anything was charged. Such a reply is now written as it is drawn, and refused beyond 8 MiB. That limit is ours, so it now also stops a script, which changes nothing.
## A drained cell was removed with its items

Found by review, and shown by `a_draining_cell_keeps_what_a_recovery_gives_it_though_the_coordinator_is_rebuilt_meanwhile`. It was there in 0.3. A recovery had assigned a lost cell's slots to
an empty cell, which was being drained. The coordinator was rebuilt just then, and so took that drain for final. The cell sealed itself, then became the slots' home, and took writes.
Once it had handed the slots on, it was removed, and **its disks were deleted with those writes**. A cell no longer seals itself during a recovery, and is removed only if it is empty.

## A read saw a write by a clock from before it

Found by the independent audit, where a script got a `PTTL` of 180 from a key that was given 150 ms. It was there in 0.3, and `a_read_that_waited_for_an_expiry_sees_no_later_write_by_an_earlier_clock` shows it.
A leader holds a read while it deletes an expired item, and then answered by the time of the read's arrival. The key may have been written again by then. That time now decides only which items are due.

## A stall between two readings of the clock cut times to live short

Found by review, and shown with pretended clocks by `a_pause_between_two_readings_doesnt_set_the_time_of_day_back`. It was there in 0.3. A server reads the time of day and its monotonic clock in each turn.
A stall between the two set its time of day back until the next turn, which we had thought harmless. But a lock that was taken in that turn expired early by as much. A stalled reading is now repeated.
## A rebuilt coordinator's host didn't wait for a former holder

Found by review of [that rule](former-holders.md), and shown by `a_rebuilt_coordinators_host_that_had_the_map_before_its_order_waits_for_a_former_holder`. A host that had the new map
before its order came made a replica that didn't know the format version. Until the next map, it behaved as during an upgrade. No run lost a write by it.

## Other revocations put a batch off

Found by review, and shown by `writes_that_arrive_just_as_a_batch_is_due_do_not_put_it_off`. Every revocation set the next batch's time anew. A leader handles
its inputs before its timers, so a write that came just as a batch was due went ahead of it, and put it off by up to 50 ms, again and again. A Release did the same.
Now the time is fixed once a write waits for it, and writes join the batch until it has gone out.

## The readers of one unapplied write kept all others out

Found by review, and shown by `readers_of_an_unapplied_write_leave_room_for_other_reads_once_the_leader_is_dead`. Since they may wait 300 ms, a busy key's readers
could take all of a follower's 1,024 places. Without a lease it then refused reads of every other key, though its peer would have vouched for them. Those now have places of their own.

## Open

This is how 0.4 was left. [The later list](bugs/README.md) has what became of these.

**Five scenarios of [the audit](independent-audit.md) fail,** none with a wrong answer: `dead_pipelines`, `huge_writes`, `huge_writes_and_faults`, `loud_sets` and `loud_sets_limited`.

**In a surge of five times its capacity, a simulated cluster can answer just under the 80% that the check demands.** Seed 1092840 answers 79%, and seed 2064720 with `--death` just under 80%.
Both have two routers, of which one can keep almost no hints, so that its queries cost more requests. No work is wasted: the busiest servers are full throughout, and each router's
cost stays as it was. But the dear router gets more of them in the surge than in the closed loop that measured the capacity. At `bdc983b`, counted from `--trace`:

| seed | requests for each query, cheap and dear router | queries a second, in the closed loop | in the surge |
|---|---|---|---|
| 1092840 | 2.0 and 3.0 | 320 and 198 | 85 and 322 |
| 2064720 | 10 and 24 | 119 and 43 | 52 and 77 |

Each router sets its own limit, and nothing shares full servers among routers by what their queries cost. We have changed neither that nor the check.

    cargo run --profile checked -p huddle-fault-sim -- --first 1092840 --seeds 1 --trace
