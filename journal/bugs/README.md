# The bugs of 0.4, and those found since

One file for each: how it showed, what caused it, the fix, its test and its cost. Numbers up to 80 were known when work on 0.5 began.
[The known issues](../../README.md#known-issues) has the open ones in a user's words, and [an earlier list](../bugs.md) those fixed before.
The cases that the files name are in [checks/faults](../../checks/README.md).

| bug | what happens | state |
|---|---|---|
| [1](01-old-disk-beside-a-successor.md) | One old disk during a planned `REPLACE` loses a write, and the sound copy is deleted | fixed |
| [2](02-backup-and-emptied-former-member.md) | A restored backup and an emptied former member revive their cell | fixed |
| [3](03-backup-and-two-former-members.md) | A restored backup and two former members revive their cell | fixed in part; the rest is outside the promises |
| [4](04-paused-server-and-its-stand-in.md) | A paused server and its stand-in both vote | fixed |
| [5](05-override-acts-again.md) | A lapsed `--trust-own-disk` acts again when the server restarts | fixed |
| [6](06-replace-during-an-upgrade.md) | A `REPLACE` during an upgrade splits the cell in two | fixed |
| [7](07-wiped-successor-passes-for-new.md) | A wiped successor passes for its first incarnation | fixed |
| [8](08-late-grant-after-a-reboot.md) | After a reboot, a late grant gives a lease as long as the former uptime | fixed |
| [9](09-two-old-disks.md) | Two old disks overrule a sound one, and reads alternate for good | **fixed in part** |
| [10](10-two-empty-disks-after-a-replace.md) | Two empty disks go unnoticed after a `REPLACE` | fixed |
| [11](11-flipped-bit-in-the-log.md) | A flipped bit in the log passes for a torn write | fixed |
| [12](12-kill-and-then-power-cut.md) | A kill and then a power cut leave a sound disk "damaged" | fixed |
| [13](13-script-on-a-followers-clock.md) | A script runs on any follower's clock | fixed |
| [14](14-select-in-a-transaction-that-did-not-run.md) | An `EXEC` that gave nil still applies its `SELECT` | fixed |
| [15](15-exec-error-omits-a-key.md) | `EXEC`'s error leaves out a key that wasn't written | fixed |
| [16](16-pipeline-overtakes-unknown-write.md) | A pipeline's earlier write lands last, and undoes a confirmed one | fixed |
| [17](17-transaction-cut-during-an-upgrade.md) | During an upgrade, a transaction is applied in part | fixed |
| [18](18-scripts-keep-a-key-from-expiring.md) | Scripts that keep a key's time to live keep it from expiring | fixed |
| [19](19-scripts-see-one-time.md) | A batch of scripts sees one `TIME` | fixed |
| [20](20-coroutine-hides-a-limit.md) | A coroutine hides a passed limit, so half a script is saved | fixed |
| [21](21-fetch-counts-too-few.md) | `HUDDLE.FETCH` reports too few servers | fixed |
| [22](22-last-adds-up-queries.md) | `HUDDLE.LAST` adds up separate queries | fixed |
| [23](23-count-beside-a-cut-link.md) | Beside a cut link, a query reports servers that were sent nothing | fixed |
| [24](24-what-a-script-lacks-is-not-counted.md) | What a script lacks is neither logged nor counted | fixed |
| [25](25-rebuild-forgets-a-cell.md) | `rebuild-coordinator` forgets a running cell | fixed |
| [26](26-partial-import.md) | `import` copies part of a Redis Cluster, and exits with 0 | fixed |
| [27](27-vouched-for-by-an-empty-disk.md) | A written-off cell serves again, on the word of an empty disk | fixed |
| [28](28-written-off-cells-boot-together.md) | Written-off cells serve again if many boot together, or if they stopped on 0.3 | fixed |
| [29](29-written-off-while-cut-off.md) | A written-off cell that was only cut off goes on serving | fixed in part; the rest is outside the promises |
| [30](30-override-reuses-numbers.md) | After the override, reused numbers of moves give a new key two owners | fixed |
| [31](31-override-leaves-keys-unusable.md) | After the override, a key that had moved has two owners, or can never be used again | fixed |
| [32](32-init-over-lost-identities.md) | `init` over lost identities makes saved keys absent | fixed |
| [33](33-backup-over-an-unreadable-one.md) | A backup overwrites an earlier one that it can't read | fixed |
| [34](34-reused-machines.md) | Reused machines join their old cluster, while `init` exits with 0 | fixed |
| [35](35-own-limits-ignored.md) | A server's `--capacity` and `--move-budget` are silently ignored, even at the founding | fixed |
| [36](36-capacity-after-a-rebuild.md) | After a rebuild, a confirmed capacity is passed | fixed |
| [37](37-budget-after-a-rebuild.md) | After a rebuild, the budget is passed, or a confirmed one is forgotten | fixed |
| [38](38-override-spends-permits-twice.md) | The override spends permits twice | fixed |
| [39](39-mirror-beyond-a-lower-capacity.md) | A lower capacity is confirmed while a mirror holds more | fixed |
| [40](40-two-servers-left.md) | With two old servers left, new machines can't recover the cluster | fixed |
| [41](41-quorum-scan-relies-on-a-clock.md) | Even with `--reads quorum`, a scan misses a saved key | fixed |
| [42](42-frozen-clock-gives-old-values.md) | A machine that was paused with its clock gives old values | fixed |
| [43](43-tls-hellos.md) | A stranger with no certificate stops a cell by replaying one TLS hello | fixed |
| [44](44-readable-logs.md) | Any local user can read values in the log | fixed |
| [45](45-small-items-fill-every-disk.md) | Small items fill the advised disks, and the cell's servers crash at every start | fixed |
| [46](46-gateway-memory.md) | A gateway's memory has no bound | fixed |
| [47](47-chosen-keys-stall.md) | Chosen keys stall all three replicas, or a gateway's thread | fixed |
| [48](48-colliding-keys-end-scans.md) | 13 MB of chosen keys end backups, scans and flushes | fixed |
| [49](49-crowded-slot-stops-a-drain.md) | A slot with over 7 MiB of keys keeps a drain from ending | fixed |
| [50](50-colliding-keys-read-without-a-bound.md) | With chosen keys, one `MGET` takes a server's memory without a bound | fixed |
| [51](51-patterns-hang-a-gateway.md) | A pattern hangs a gateway's thread | fixed |
| [52](52-strangers-at-a-tls-gateway.md) | Strangers at a TLS gateway escape their limits on memory and time | fixed |
| [53](53-slow-log-and-shipped-password.md) | Any client can silence the slow log; the shipped files send the clients' password over plain HTTP | fixed |
| [54](54-restart-after-damage.md) | The restart after damage fails after an upgrade, and keeps a deleted disk's space; a full disk is called broken | fixed |
| [55](55-options-without-a-limit.md) | Options that mean "no limit" panic | fixed |
| [56](56-wide-set-stops-a-cell.md) | Small writes to a wide set stop a cell's writes | fixed |
| [57](57-crash-looping-follower.md) | One follower in a quick crash loop stops all writes | fixed |
| [58](58-disk-reads-hang.md) | A leader whose disk's reads hang stops writes for good, and is called healthy | fixed |
| [59](59-exclusion-on-slow-disks.md) | On slow disks a dead server is never excluded, and a hung, idle leader excludes one for good | fixed |
| [60](60-death-while-a-seat-moves.md) | One death while a seat moves leaves the cell down | fixed |
| [61](61-replace-beside-an-unsound-server.md) | `REPLACE` is accepted beside a server that isn't sound | fixed |
| [62](62-refused-writes-go-to-followers.md) | Refused writes are sent to followers again and again | **fixed in part** |
| [63](63-rebuild-beside-small-changes.md) | Small changes to large items keep a rebuild from ending | fixed |
| [64](64-failed-watch-spoils-its-connection.md) | One failed `WATCH` spoils its connection for good | fixed |
| [65](65-one-gateway-cut-from-a-leader.md) | A gateway that can't reach a leader never writes there again, if a copied key is written | fixed |
| [66](66-pipeline-to-a-dead-cell.md) | A pipeline to a dead cell takes over a minute to fail, and holds up healthy keys | fixed |
| [67](67-dead-cell-crowds-out-queries.md) | A dead cell makes queries fail that don't need it | fixed |
| [68](68-quick-scripts-starve.md) | Quick scripts starve together, and one takes two deadlines | fixed |
| [69](69-retired-names.md) | Names of retired servers and a silent name server stop a cell's writes | fixed |
| [70](70-coordinators-in-another-order.md) | One start with `--coordinators` in another order costs the coordinator a host for good | fixed |
| [71](71-much-evidence-and-no-leader-lasts.md) | With a large `--evidence-bytes`, no leader lasts | fixed |
| [72](72-a-cell-that-no-gateway-can-reach.md) | `add-cell` gives keys to servers that no gateway can reach | fixed |
| [73](73-pipelined-commands-fail-together.md) | Pipelined commands fail on a healthy cluster, by sharing a deadline, a limit or a refusal | fixed |
| [74](74-leader-loses-packets.md) | A leader that loses large packets stops writes for up to 3.5 s | **fixed in part** |
| [75](75-starved-gateways.md) | 240 gateways that once ran short of CPU never answer again | **fixed in part** |
| [76](76-a-returned-spare-is-passed-over.md) | Two replicas share a rack beside a spare in the right one | fixed |
| [77](77-surge-share.md) | A simulated surge is answered at 62 to 80% of capacity | fixed |
| [78](78-loud-set-uncopied.md) | Two audit scenarios find a loud set uncopied | **fixed in part** |
| [79](79-damaged-header-ends-a-server.md) | Bits flipped in a running server's table make it exit with `MDB_MAP_RESIZED` | fixed |
| [80](80-loud-write-timed-out.md) | With no fault, one write to a loud set ran out of time | **fixed in part** |
| [81](81-ttl-by-a-followers-clock.md) | A `TTL` can be above what was set | fixed |
| [82](82-xpcall-handler-gets-a-string.md) | An `xpcall` handler gets a string where Redis gives a table | fixed |
| [83](83-cjson-refuses-loose-numbers.md) | `pcall(cjson.decode)` fails on numbers that Redis takes | fixed |
| [84](84-no-version-number-in-scripts.md) | `redis.REDIS_VERSION_NUM` is nil | fixed |
| [85](85-another-random-sequence.md) | `math.randomseed` gives another sequence than in Redis | fixed |
| [86](86-inline-quotes-inside-a-word.md) | An inline command keeps quotes that begin inside a word | fixed |
| [87](87-failed-watch-is-forgotten.md) | A `WATCH` that failed is forgotten if its key is watched again | fixed |
| [88](88-mirrors-late-message.md) | A mirror's late message for a server's former cell relabels what its present cell says | fixed |
| [89](89-old-giver-splices-two-transfers.md) | A giver of 0.3 splices two transfers, and an upgraded server keeps old values | fixed |
| [90](90-late-write-of-a-restore.md) | A restore's late write undoes one that was confirmed after the restore had ended | fixed |
| [91](91-damage-after-the-checksum.md) | A bit that flips just after a value's check reaches the client | fixed |
| [92](92-init-founds-a-second-cluster.md) | `init` on three emptied hosts founds a second cluster, in which saved keys are absent | fixed in part; the rest is outside the promises |
| [93](93-dbsize-while-items-move.md) | Above 20,000 keys, `DBSIZE` is wrong while items move | fixed |
| [94](94-old-gateway-calls-a-set-a-hash.md) | A gateway of 0.3 calls a set a hash | fixed |
| [95](95-rebuild-forgets-seats.md) | A rebuild forgets a change of seats, or the end of a drain | fixed |
| [96](96-capacity-beside-written-off-disk.md) | A lower capacity ignores written-off servers that are down | fixed |
| [97](97-override-leaves-two-running.md) | Two servers that were only out of reach during an override serve old values | fixed |
| [98](98-frozen-written-off-cell-serves.md) | A cell that was frozen with its clocks, and written off, serves when it thaws | fixed in part; the rest is outside the promises |
| [99](99-superseded-witness.md) | A superseded process witnesses a quorum read, which gives an old value | fixed |
| [100](100-wide-seeds-that-fail.md) | Four of 30,000 seeds of the wide simulation fail | fixed |
| [101](101-gathering-makes-its-own-room.md) | A cell that gathers quickly passes the bound on its share | fixed |
| [102](102-copied-folder-is-not-synced.md) | A power cut loses a folder that was copied shortly before, with writes that were saved since | fixed |
| [103](103-override-outlasts-its-use.md) | The override stays in force on a server that is cut off before its cell serves | fixed |
| [104](104-old-time-of-day-after-a-freeze.md) | The first write after a freeze gets the time of day from before it | fixed |
| [105](105-old-group-starts-its-cell-anew.md) | A disk of a cell that an old group started anew passes for merely old | fixed |
| [106](106-nobody-invites-two-empty-folders.md) | A restarted server invites neither an emptied peer nor an emptied successor | fixed |
| [107](107-parsing-starves-other-clients.md) | Commands that are costly to parse keep a gateway's other clients waiting for seconds | fixed |
| [108](108-late-reply-draws-heartbeats-away.md) | A late reply from the coordinator's former leader makes a sound server seem dead | fixed |
| [109](109-stray-rebuild-undoes-write-off.md) | A coordinator that was rebuilt on cut-off servers undoes their write-off | fixed |
| [110](110-unreadable-manifest.md) | A disk whose manifest can't be read is deleted, though it may be another cluster's | fixed |
| [111](111-backup-replaced-after-override.md) | A backup replaces the one from before an override | fixed |
| [112](112-backup-trusts-an-old-map.md) | A backup's last check for write-offs trusts an old map | fixed |
| [113](113-import-drops-field-expiries.md) | `import` drops the expiries of single fields, and doesn't say so | fixed |
| [114](114-unsent-fence-spins.md) | A fence that can't be sent hangs a gateway's thread | fixed |
| [115](115-superseded-former-holder.md) | A superseded machine stands in for a seat's successor, and a write is lost | fixed |
| [116](116-two-old-disks-on-an-outdated-release.md) | Two old disks go on beside the third, if they run a release that the cluster has left | fixed |
| [117](117-waits-beside-former-members.md) | A cell keeps waiting after bad disks beside its former members | fixed |
| [118](118-copies-of-a-history-left-behind.md) | A gateway that knows of an override still answers from the old history's copies | fixed |
| [119](119-dropped-sibling-leaves-doubts.md) | A sibling that is dropped after an unknown write blocks its keys for good | fixed |
| [120](120-large-results-cut-off-a-gateway.md) | Many writes that yield a large item end as `UNKNOWN`, with no fault | fixed |
| [121](121-former-holder-taken-for-a-spare.md) | A former holder is given a seat in another cell, and answers as if it had no disk | fixed |
| [122](122-kept-disk-is-not-trusted.md) | The override doesn't use a kept disk once a second seat of its cell has moved | fixed |
| [123](123-moves-with-a-history-left-behind.md) | An item that is moved to two servers that an override left behind is lost | fixed |
| [124](124-two-hosts-in-one-cell.md) | A drain puts two of the coordinator's hosts into one cell | fixed |
| [125](125-goodput-falls-in-a-surge.md) | Offered twice its capacity, a cluster answers less than two thirds of that capacity | **fixed in part** |
| [126](126-one-seat-moves-twice.md) | During an upgrade, two sound disks stop when one seat moves twice | fixed |
| [127](127-disk-that-is-behind-stops.md) | During an upgrade, a disk that is only behind stops as a fork | fixed |
| [128](128-old-host-passes-for-a-stand-in.md) | A rebuilt coordinator waits for good if a seat goes to an old host while a peer is emptied | fixed |
| [129](129-seat-moves-while-two-old-disks-start.md) | Two old disks release the last sound one, if its seat moves while they start | fixed |
| [130](130-upgrade-ends-as-a-successor-arrives.md) | A sound disk stops when the upgrade ends just as a successor arrives | fixed |
| [131](131-old-disks-go-on-in-four-seeds.md) | Two old disks ignore the third at an address that their maps lack, and go on | fixed |
| [132](132-waits-in-five-seeds.md) | A server waits for good beside an emptied former holder, in a new cell, or as an upgrade ends | fixed |
| [133](133-a-thousand-idle-servers.md) | A thousand idle servers use over ten times the CPU that they did in 0.4 | fixed |
| [134](134-django-redis-loses-increments.md) | One killed leader makes django-redis's `incr` lose increments | fixed |
| [135](135-a-delete-shares-a-refusal.md) | On a full cell, a pipelined delete is refused because of another write to its key | fixed |
| [136](136-malformed-subcommand-in-a-transaction.md) | A transaction with a malformed subcommand is run, where Redis aborts it | fixed |
| [137](137-drain-beside-a-busy-item.md) | A drain never ends while one large hash is being written | fixed |
| [138](138-sweep-falls-behind.md) | Expired values pile up under steady writes, until a nearly empty cell is full | fixed |
| [139](139-backup-hears-a-second-machine.md) | A restored server hears a second machine in place of the first, and a write is lost | fixed |
| [140](140-third-ignores-two-old-disks.md) | The third ignores two old disks at new addresses, and they go on though it is back in time | fixed |
| [141](141-old-leaders-stop-upgraded-cells.md) | An upgrade that leaves the leaders for last stops the cells that are upgraded | fixed |
| [142](142-trusted-disk-adopts-an-exclusion.md) | After an override, the trusted disk takes over the old pair's record of its exclusion | fixed |
| [143](143-script-saved-after-its-time-was-overtaken.md) | A script is saved after its key has changed and changed back, with the time from before | fixed |
| [144](144-script-chooses-its-key-by-chance.md) | A script that chooses its one key by chance or by the time is refused | fixed |
| [145](145-held-override-is-offered-late.md) | An override that waited for the upgrade is offered to a peer that has since served, and writes are lost | fixed |
| [146](146-old-pair-goes-on-without-a-successor.md) | Two old disks that gave the third's seat away go on beside it, if the successor never joins | fixed |
| [147](147-override-outlives-its-need.md) | The override stands in for a pass after its cell serves, so a write-off doesn't stop that cell | fixed |
| [148](148-upgrade-stops-a-cell-overridden-long-ago.md) | An upgrade stops a cell for 12 s, if it ever had the override under 0.4 or 0.3 | fixed |
| [149](149-waiting-reads-take-gigabytes.md) | A burst of large reads beside a write takes gigabytes of a server's memory | fixed |
| [150](150-repeated-write-off-does-not-warn.md) | A repeated `write-off` drops its warning, while the cut-off cell goes on serving | fixed |
| [151](151-stopping-drops-replies.md) | A gateway that is stopped drops the replies of writes that it has applied | fixed |
| [152](152-oversized-command-closes.md) | One oversized command makes a client repeat the writes before it | fixed |
| [153](153-pipelined-replies-share-a-limit.md) | Pipelined commands on one hash share the limit on replies | fixed |
| [154](154-slow-pipeline-is-shed.md) | Clients that each wait for one deep pipeline over a slow link are refused as overloaded | **fixed in part** |
| [155](155-restore-writes-a-key-twice.md) | After a lost reply, a restore writes a key twice, and undoes what followed the first time | **fixed in part** |
| [156](156-ready-with-a-backlog.md) | A server is ready with seconds of applying left, and is then made leader | fixed |
| [157](157-abandoned-flush.md) | A flush whose client has hung up goes on, and deletes later writes | fixed |
| [158](158-silent-pipeline.md) | A pipeline gets no reply for many deadlines, so its client sends it again | fixed in part; the rest is the client's |
| [159](159-rebuild-takes-a-started-cell-for-new.md) | After a rebuild, a cell with data is taken for a new one, and starts again empty | fixed |
| [160](160-outdated-coordinator-keeps-a-rebuild-refused.md) | An outdated coordinator keeps the rebuild refused that it asks for | fixed |
| [161](161-slow-follower-starves-writers.md) | One slow follower makes large writes fail, though the other two servers are sound | **fixed in part** |
| [162](162-import-repeats-a-key.md) | An import writes a key twice if Redis's `SCAN` repeats it | fixed |
| [163](163-a-new-cell-begins-twice.md) | A new cell begins twice, and a disk of the first start overrules the data | fixed |
| [164](164-spare-with-a-stray-disk.md) | A spare with the disk of a cell that a stray rebuild added takes the true cell down | fixed |
| [165](165-a-stopped-old-pair-stays-joined.md) | Two old disks join although they have heard the third | fixed |
| [166](166-dashboard-on-a-refused-port.md) | `huddle up` can put a dashboard on a port that browsers refuse | fixed |
| [167](167-pipeline-cannot-be-sent.md) | A slow pipeline can't be sent for many seconds, so its client sends it again | fixed |
| [168](168-scripts-stop-half-way.md) | Scripts that work in Redis stop half-way, or answer with other bytes | fixed |
| [169](169-import-from-a-gateway.md) | An import from another Huddle cluster copies only database 0, and reports success | fixed |
| [170](170-slots-without-a-home.md) | A leader that is cut off from the other cells leaves slots without a home | fixed |
| [171](171-lease-keeps-lapsing.md) | A leader whose round trips take nearly a lease keeps its lead, and answers little | fixed |
| [172](172-hosts-at-new-addresses.md) | Once the coordinator's seats have moved, a cluster that restarts on new addresses never serves | fixed |
| [173](173-kept-disk-after-a-plain-start.md) | One start without the override makes a kept disk unusable | fixed |
| [174](174-new-cells-stop-a-sound-one.md) | Two new cells that can't start stop a sound one | fixed |
| [175](175-wait-for-a-retired-server.md) | Three machines wait for a fourth that was retired long ago | fixed |
| [176](176-overridden-coordinator-overtakes-the-map.md) | An overridden coordinator overtakes the true map, and a sound cell vanishes | fixed |
| [177](177-rebuild-from-an-overridden-map.md) | A rebuild from an overridden cell's old map forgets a sound cell | fixed |
| [178](178-override-spends-the-budget-twice.md) | After an override of the coordinator, the move budget is spent twice | fixed |
| [179](179-third-reaches-one-of-a-restarted-pair.md) | A restarted pair doesn't serve if its excluded third reaches only one of them | fixed |
| [180](180-write-off-on-a-fork-deletes-items.md) | After a write-off on a forked map, a sound cell deletes its items | fixed |
| [181](181-start-panics-without-threads.md) | A server that is short of memory panics as it starts | fixed |
| [182](182-kept-disk-is-readmitted-over-and-over.md) | A server that keeps its disk is excluded and readmitted over and over | fixed |
| [183](183-restarted-pair-stops-as-the-upgrade-ends.md) | Two sound disks that restarted after a seat had moved stop as the upgrade ends | fixed |
| [184](184-phpredis-misreads-errors.md) | phpredis takes a failed scan for complete, and then reads other keys' values | fixed in part; the rest is the client's |
| [185](185-move-after-a-pause.md) | A leader that has missed a confirmed `pause` begins moves | fixed |
| [186](186-scripts-behind-stuck-writes.md) | A pipeline waits a deadline for each script while two disks of a cell hang | fixed |
| [187](187-drain-beside-a-short-expiry.md) | A drain never ends while one key is kept set with a short expiry | fixed |
| [188](188-emptied-successor-refuses-its-budget.md) | A cell's latest successor that loses its disk refuses to start with the same command | fixed |
| [189](189-drain-that-the-disks-cannot-take.md) | A drain that the disks can't take stalls in silence, and cancelling it doesn't bring writes back | **fixed in part** |
| [190](190-joining-maps-drops-a-live-cell.md) | Joining a forked map to the true one drops a live cell | fixed |
| [191](191-four-seeds-end-in-a-wait.md) | Four wide seeds end in waits | **fixed in part** |
| [192](192-expiry-in-mid-commit.md) | A commit across cells sees keys expire in its middle | fixed |
| [193](193-router-never-complains.md) | A gateway that has lost its link to a leader never writes to that cell again | fixed |
| [194](194-two-seats-in-one-zone.md) | Cells keep two seats in one zone, for good and in silence | fixed |
| [195](195-one-broken-link-costs-seats.md) | One broken link between two zones makes sound servers lose their seats | fixed |
| [196](196-expired-overwrite-deletes-nothing.md) | An overwrite whose expiry has passed deletes nothing | fixed |
| [197](197-follower-dates-an-expiry-early.md) | A follower dates an expiry by its own clock, and a query is torn | fixed |
| [198](198-times-to-live-of-different-times.md) | A query's times to live are of different times | fixed |
| [199](199-move-takes-an-expiry-back.md) | A key that has just expired moves to a cell whose clock is behind, and a query is torn | fixed |
| [201](201-one-item-more-than-keys.md) | A cell at rest counts one item more than it has keys | fixed |
| [202](202-doubt-splits-a-pipeline.md) | After `UNKNOWN`, a pipeline of `GET`s can see a part of a transaction | fixed |
| [203](203-loud-set-stays-in-its-cell.md) | A gathered set that turns loud is copied only to its own cell | fixed |
| [204](204-first-map-closes-connections.md) | A gateway's first map closes waiting connections with no reply | fixed |
| [205](205-eviction-outlives-its-setting.md) | A cell goes on evicting after `CONFIG SET` has ended that | fixed |
| [206](206-deleted-user-stays.md) | A deleted user keeps its access | fixed |
| [207](207-messages-at-a-start.md) | A forbidden message is published, and a new subscriber misses one | fixed |
| [208](208-huge-tag-fills-its-cell.md) | A huge tag gets `FULL` though the cluster has room | **fixed in part** |
| [209](209-seed-forgets-lives.md) | A disk from an unfinished founding stops a seat's successor for good | fixed |
| [210](210-router-spins-for-a-held-write.md) | A gateway's thread spins for ever, and takes all memory | fixed |
| [211](211-entry-dated-before-an-expiry.md) | A cell's time steps back across an expiry, and a transaction sees half of its twins | fixed |
| [212](212-reading-thread-keeps-an-old-time.md) | After a freeze, a reading thread returns a key that has expired | fixed |
| [213](213-large-cluster-collapses.md) | A cluster of 399 servers collapses far below its target | **fixed in part** |
| [214](214-query-torn-beside-two-wrong-clocks.md) | A query finds only some of the keys that expire together | fixed |
| [215](215-time-stands-still-after-a-step-back.md) | Expiries are wrong just after a cell's clocks are set back a little | fixed |
| [216](216-refused-set-erases-a-write.md) | A refused `SETEX` erases another client's confirmed write | fixed |
| [217](217-drain-drops-a-held-key.md) | A confirmed `MSET` loses keys while a large `{tag}` is drained | fixed |
| [218](218-backlog-tears-reads.md) | On a busy connection, pipelined reads see half of an `MSET` | fixed |
| [219](219-work-limit-splits-reads.md) | A pipeline of reads with a few `LPOS` sees half of an `MSET` | fixed |
| [220](220-phpredis-zscan.md) | After a failed `ZSCAN`, phpredis is given other keys' values | fixed |
| [221](221-phpredis-cluster-crosses-replies.md) | After a failed `EXEC`, phpredis's `RedisCluster` is given other keys' values | fixed |
| [222](222-phpredis-changes-database.md) | After a failed `EXEC`, phpredis 5 overwrites database 0 | fixed |
| [223](223-failed-scan-changes-the-user.md) | A failed scan changes a Ruby client's user or database | fixed |
| [224](224-silent-transaction.md) | An `EXEC` stays silent for 7 s, and default redis-py applies it 11 times | fixed |
| [225](225-unknown-script-overtaken.md) | An `UNKNOWN` script takes effect after its connection's later read of an undeclared key | fixed |
| [226](226-script-jumps-the-queue.md) | `SCRIPT` overtakes earlier commands of its transaction, and runs in an aborted one | fixed |
| [227](227-fanout-inside-commits.md) | A read beside writes reports an earlier query's fan-out | fixed |
| [228](228-mget-is-no-snapshot.md) | A plain `MGET` shows a later write without an earlier one | fixed |
| [229](229-commit-without-its-message.md) | `EXEC` commits, though its `PUBLISH` passes a limit | fixed |
| [230](230-refused-watch.md) | Some refused `WATCH`es abort nothing | fixed |
| [231](231-too-many-arguments.md) | A script that passes the limit on a call's arguments keeps its writes | fixed |
| [232](232-script-undone-by-its-error-text.md) | A script's own error is taken for a limit | fixed |
| [233](233-limit-inside-a-reading-transaction.md) | A limit is an element of the reply of a transaction that only reads | fixed |
| [234](234-long-list-cannot-be-read.md) | Commands within the documented limits are refused | fixed |
| [235](235-store-limit.md) | `SUNIONSTORE` of 5 MB is refused | fixed |
| [236](236-rotating-a-full-list.md) | A nearly full list can't be rotated | fixed |
| [237](237-lists-in-braces.md) | `simulate` silently misreads lists in braces | fixed |
| [238](238-nested-long-brackets.md) | Lua refuses a long string with `[[` inside | fixed |
| [239](239-power-cut-brings-eviction-back.md) | A power cut brings back an ended eviction policy, or a deleted user | fixed |
| [240](240-setbits-empty-the-cache.md) | `SETBIT`s that add no byte evict every key of a nearly empty cell | fixed |
| [241](241-overwrites-evict-other-keys.md) | Overwriting the same keys makes a half-empty cell evict all others | fixed |
| [242](242-gathering-evicts.md) | Huddle's own moves evict keys, well under `maxmemory` | fixed |
| [243](243-misses-empty-the-cache.md) | Reads of absent keys evict every real one | fixed |
| [244](244-growing-evicts.md) | Adding or draining a cell evicts a third of the keys, though all fit | fixed |
| [245](245-subscriber-misses-unclosed.md) | After one pause, a subscriber misses a message and stays open | fixed |
| [246](246-recovery-undoes-a-deleted-user.md) | A recovery brings back a user whose deletion was confirmed | fixed |
| [247](247-deleted-user-writes-on.md) | A deleted user's pipeline goes on reading and writing | fixed |
| [248](248-new-gateway-admits-a-deleted-user.md) | A new gateway takes old users from a stale seed | fixed |
| [249](249-http-ignores-the-default-user.md) | HTTP ignores the rules of `default` | fixed |
| [250](250-old-certificate-stays-in.md) | The holder of a replaced certificate stays connected | fixed |
| [251](251-subscriber-outlives-its-user.md) | A deleted user's subscriber still gets messages | fixed |
| [252](252-move-ignores-key-patterns.md) | `HUDDLE.MOVE` and `HUDDLE.BUNDLE` skip the rules on keys | fixed |
| [253](253-full-with-keys-to-evict.md) | A write always gets `FULL`, with keys left to evict | fixed |
| [254](254-right-password-refused.md) | Eight good logins make a right password fail | fixed |
| [255](255-slow-clock-after-a-restart.md) | After a cell restarts, one slow clock makes it lose confirmed writes | fixed |
| [256](256-fast-clock-and-a-late-answer.md) | One fast clock and a late answer end locks early | fixed |
| [257](257-drifting-clock-beside-a-dead-server.md) | Beside a dead server, one drifting clock overrules the right one | fixed |
| [258](258-two-fast-clocks.md) | Two fast clocks delete keys early, under a leader whose clock is right | fixed in part; the rest is outside the promises |
| [259](259-twins-expire-apart.md) | Keys that one transaction gives one time to live expire apart | fixed |
| [260](260-snapshot-misses-a-commit-before-expiry.md) | A snapshot shows a key as expired, and lacks a transaction that found it alive | fixed in part; the rest is outside the promises |
| [261](261-script-time-goes-back.md) | Scripts that share a key see `TIME` go back, with one clock 15 ms ahead | fixed |
| [262](262-script-time-on-a-changing-key.md) | `TIME` goes back on a key that is named after a counter | fixed |
| [263](263-follow-mirrors-a-restart.md) | `import --follow` deletes the only copy after Redis restarts empty | fixed |
| [264](264-follow-undoes-deletes.md) | `import --follow` brings back keys that clients deleted in Huddle | fixed |
| [265](265-backup-tears-beside-a-new-cell.md) | A backup that begins as a cell is added holds half of a transaction | fixed |
| [266](266-restore-mixes-two-backups.md) | Shards of two backups are restored together | fixed |
| [267](267-backup-replaces-the-only-copy.md) | A backup replaces the earlier one, though it lacks 97% of its bytes | fixed |
| [268](268-prune-deletes-other-shards.md) | The guide's steps for twemproxy, taken twice, lose a whole shard | fixed |
| [269](269-follow-stays-on-the-old-primary.md) | After a Sentinel's failover, `--follow` and `verify` miss all new writes | fixed |
| [270](270-follow-drops-a-half-moved-slot.md) | A failover in mid-resharding makes `--follow` delete keys | fixed |
| [271](271-listpack-boundary.md) | `RESTORE` changes elements in some dumps of Redis 8.8 and Valkey 9.1 | fixed |
| [272](272-import-misses-a-swap.md) | `SWAPDB` makes an import miss keys, and mix databases | fixed |
| [273](273-export-trusts-its-own-clock.md) | `export` drops live keys by its own machine's clock | fixed |
| [274](274-import-from-a-slow-clock.md) | An import or export drops live keys if Redis's clock is wrong | fixed |
| [275](275-export-misses-a-failover.md) | `export` misses a failover that loses its keys | fixed |
| [276](276-restore-into-evicting-cluster.md) | A restore into a cluster that evicts ends up without over half of the items | fixed |
| [277](277-export-into-evicting-redis.md) | An export to a Redis that evicts ends up without over half of the items | fixed |
| [278](278-resume-commits-an-old-instant.md) | `backup --resume` saves an instant of any age | fixed |
| [279](279-follow-misses-bitfield.md) | `--follow` misses a change that Redis doesn't announce | fixed |
| [280](280-backup-stalls-on-large-collections.md) | During a backup, small writes to large collections stop their cell | fixed |
| [281](281-backup-never-ends-with-large-items.md) | Large items can't be backed up over 200 Mbit | fixed |
| [282](282-backup-holds-a-transaction-twice.md) | A transaction waits 1.4 s for a backup | fixed |
| [283](283-shipped-file-stops-a-new-server.md) | Once the capacity is raised, no new server starts with the shipped settings | fixed |
| [284](284-upgraded-member-refuses-its-command.md) | After an upgrade, an emptied member refuses its usual command | fixed |
| [285](285-limited-user-shifts-expiries.md) | An import by a user with key patterns shifts expiries | fixed |
| [286](286-follow-counts-a-deleted-key.md) | `--follow` fails for a skipped key that is gone | fixed |
| [287](287-mend-undoes-a-delete.md) | A recovery undoes confirmed deletes in a cell that it calls whole | fixed |
| [288](288-salvage-leaves-one-copy.md) | A salvage keeps one of two sound disks, and one fault then loses the cell | fixed |
| [289](289-recovery-drops-released-items.md) | A recovery deletes keys that a whole cell owned and served | fixed |
| [290](290-salvage-loses-more-than-its-plan.md) | A salvage from a damaged disk loses writes that its plan says are kept | fixed |
| [291](291-budget-spent-twice.md) | After an election, the permits of bundles are spent again | fixed |
| [292](292-budget-passed-by-purses.md) | Leaders spend old permits after a lower budget was confirmed | fixed |
| [293](293-recovery-passes-own-capacity.md) | A recovery makes a server hold more than its own capacity | fixed |
| [294](294-restarted-spare-never-gets-its-seat.md) | After any recovery, a spare that restarts during its copy stays stuck | fixed |
| [295](295-repeated-recovery-strands-a-zone.md) | A repeated recovery leaves a zone out for good | fixed |
| [296](296-recover-waits-for-a-hung-server.md) | `huddle recover` waits minutes for a hung server, and exits with 0 | fixed |
| [297](297-placeholders-pass-their-share.md) | Placeholders take more than 2% of the capacity | fixed |
| [298](298-transaction-stops-cell.md) | One small transaction stops its cell's writes for 35 s or more | fixed |
| [299](299-readers-starve-a-write.md) | Readers keep a shared key from being written | fixed |
| [300](300-broken-link-keeps-keys-locked.md) | One broken link keeps a dead gateway's keys locked | fixed |
| [301](301-unknown-write-stalls-shared-connection.md) | After one `UNKNOWN`, a shared connection falls behind without bound | fixed |
| [302](302-failed-scan-never-ends.md) | Outside database 0, a scan that needs a dead cell loops for ever | fixed |
| [303](303-cluster-client-stays-with-dead-gateway.md) | Several cluster clients never turn to their second gateway | **fixed in part** |
| [304](304-union-stalls-gateway.md) | One `ZUNION` freezes a gateway's thread, and a few pass its bound on memory | fixed |
| [305](305-slow-command-never-commits.md) | A slow script always fails on a key that is being written | fixed |
| [306](306-panels-off-too-early.md) | `panels off` says `OK` while writes still depend on other cells | fixed |
| [307](307-idle-sibling-blocks-writes.md) | One cancelled write blocks the other siblings' larger writes | fixed |
| [308](308-bundle-order-hangs.md) | `HUDDLE.BUNDLE` takes 15 s beside one paused server | fixed |
| [309](309-panic-while-applying.md) | A panic in a command would stop its cell at every start | fixed |
| [310](310-quiet-gateway-never-fails-fast.md) | On a quiet gateway, a dead cell delays sound cells' keys by 1.5 s | fixed |
| [311](311-write-each-drops-changes.md) | `write_each` doesn't take any number of changes | fixed |
| [312](312-write-each-fails-sound-keys.md) | `write_each` fails sound keys beside one that moved to a dead cell | fixed |
| [313](313-within-refuses-every-write.md) | `within(250 ms)` fails every write | fixed |
| [314](314-paused-leader-sheds-sound-reads.md) | One paused leader makes a nearly idle gateway refuse other cells' reads | fixed |
| [315](315-burst-ends-unknown.md) | With no fault, a burst of the library's writes ends as unknown | fixed |
| [316](316-subscriber-goes-deaf.md) | After publishing was out for some seconds, an ioredis subscriber is deaf for good | fixed |
| [317](317-unsubscribe-drops-messages.md) | `UNSUBSCRIBE` drops messages that `PUBLISH` had already counted | fixed |
| [318](318-publish-stalls-a-connection.md) | Without the coordinator's leader, a connection that publishes falls behind without bound | fixed |
| [319](319-init-beside-a-running-cluster.md) | `init` founds a second cluster beside a running one, and emptied members join it | fixed |
| [320](320-messages-out-of-order.md) | Transactions' messages arrive in another order than their commits | fixed |
| [321](321-glide-cannot-connect-to-three-gateways.md) | GLIDE's cluster client often can't connect to three gateways | fixed |
| [322](322-script-of-undeclared-keys.md) | A script that adds up 1,000 or more undeclared keys always gets `UNAVAILABLE` | fixed |
| [323](323-rolling-restart-fails-publishing-writes.md) | A rolling restart fails the `PUBLISH` of a transaction | fixed |
| [324](324-script-fails-for-an-unused-key.md) | A script fails for a dead cell's key that it never uses | fixed |
| [325](325-login-is-forgotten.md) | A starting gateway confirms a login, and then forgets it | fixed |
| [326](326-scripts-refused-without-waiting.md) | Scripts and `COPY` are refused for memory at once, where reads wait | fixed |
| [327](327-large-tag-has-no-home.md) | Handing over a large `{tag}` refuses its new keys for many seconds | fixed |
| [328](328-drain-of-a-tag-never-ends.md) | A drain never ends if no one cell has room for a tag's names | **fixed in part** |
| [329](329-restore-never-ends-with-large-items.md) | A restore of large items gets nowhere over links of 200 Mbit | fixed |
| [330](330-order-hangs-as-the-coordinator-moves.md) | An order gets no reply for 15 s if the coordinator's leader loses its seat | fixed |
| [331](331-backup-passes-the-capacity.md) | During a backup, a server holds more than its capacity | fixed |
| [332](332-two-zones-are-called-sound.md) | The status says sound, though one zone's loss would stop a cell | fixed |
| [333](333-simulate-copies-hashes.md) | `simulate` predicts a gain from copies of hashes, which no cluster copies | fixed |
| [334](334-salvage-knows-only-its-disk.md) | A salvage can bring deleted keys back, apply a failed write, and leave half a transaction | fixed in part; the rest is outside the promises |
| [335](335-dead-panel-stops-sound-cells.md) | A dead panel and one silent holder stop writes in sound cells | fixed |
| [336](336-lost-events.md) | Events of expiry and eviction are lost, and their subscribers stay open | fixed |
| [337](337-small-items-restart-slowly.md) | With small items, a restart takes ten times the promised time | fixed, and the guide now counts items |
| [338](338-second-follow-mirrors-a-restart.md) | A second `--follow` mirrors a Redis that restarts from an old file | fixed |
| [339](339-last-pass-undoes-writes.md) | From Redis 6, the last pass of `--follow --replace` undoes clients' writes | fixed |
| [340](340-stall-lengthens-expiries.md) | From Redis 6, a stall of Huddle is added to keys' lives | fixed |
| [341](341-follow-revives-keys-after-a-restart.md) | After Redis restarts from an old file, `--follow` brings deleted keys back | fixed |
| [342](342-sentinel-fails-every-tool.md) | With a Sentinel and TLS, or a tunnel, every tool fails | fixed |
| [343](343-cache-refuses-its-own-backup.md) | A cluster that evicts refuses its own backup | fixed |
| [344](344-follow-stops-for-another-databases-flush.md) | `--follow` stops for a flush of another database | fixed |
| [345](345-export-refuses-an-empty-redis.md) | `export` calls an empty Redis full | fixed |
| [346](346-repeated-shard-leaves-its-note.md) | A shard that is restored again leaves its note for good | fixed |
| [347](347-every-backup-is-kept.md) | Every backup leaves a kept file if values vary in size | fixed |
| [348](348-export-to-huddle-fails.md) | `export` to another Huddle fails | fixed |
| [349](349-follow-repeats-a-write-in-doubt.md) | After a lost reply, `--follow` undoes a client's delete | fixed |
| [350](350-new-certificates-fail-requests.md) | Replacing certificates fails a few `PUBLISH`es, and closes subscribers | fixed |
| [351](351-commits-of-several-shares-evict-in-vain.md) | A commit of several shares evicts keys, though it fails or adds nothing | fixed |
| [352](352-follow-revives-a-renewed-key.md) | After a lost reply, `--follow` undoes a client's write to a renewed key | fixed |
| [353](353-follow-revives-earlier-deletes.md) | A restart of Redis from an old file makes a new `--follow` revive deleted keys | fixed |
| [354](354-witnesses-starve-checks.md) | On a full network, a router that uses witnesses starves one that asks for checks | fixed |
| [355](355-reservations-evict-sessions.md) | Concurrent large transactions that add nothing evict other keys | fixed |
| [356](356-doubt-locks-plain-keys.md) | A doubt of the time fails commands on a busy key without an expiry | fixed |
| [357](357-plain-keys-fail-in-doubt.md) | In a doubt of the time, a pipelined read of a key without an expiry fails | fixed |
| [358](358-new-lock-runs-from-the-read.md) | A script's new lock runs from its read, if the script renews another for just as long | fixed |
| [359](359-busy-connection-is-never-gathered.md) | The reads of a connection with a deep backlog aren't gathered | fixed |
| [361](361-flush-fails-in-plain-use.md) | A slow flush ends with `UNKNOWN`, and leaves old keys | fixed |
| [362](362-transaction-drops-its-messages.md) | A large transaction commits, and then drops most of its messages | fixed |
| [363](363-recover-succeeds-too-early.md) | `huddle recover` exits with 0 before every cell serves | fixed |
| [364](364-handler-that-throws.md) | An `xpcall` handler that throws is taken for a limit | fixed |
| [366](366-salvage-loses-an-unsettled-commit.md) | A salvage loses a transaction that was confirmed before the plan's time | fixed |
| [367](367-returning-disk-is-hidden.md) | A server that missed a recovery hides its sound disk, and a later plan loses the cell | fixed |
| [368](368-repeated-shard-ends-the-restore.md) | A repeated shard ends a restore in shards, so that two backups can be mixed | fixed |
| [369](369-sound-cells-wait-beside-a-dead-one.md) | Beside a dead cell, sound cells wait if two servers of each were away at once | **open** |
| [370](370-intersections-tear-a-snapshot.md) | Pipelined reads are no snapshot beside intersections of large sets | fixed |
| [371](371-lock-needs-a-guessed-key.md) | After a conflict, a script fails for a dead cell's key that it never uses | fixed |
| [372](372-one-script-overloads-a-gateway.md) | An idle gateway is "overloaded" by one script with 38 MB of items | fixed |
| [373](373-caught-unpack-stops-a-script.md) | A script can't catch an error of `unpack` | fixed |
| [374](374-upgrade-wedges-a-recovery.md) | A recovery that 0.6 left half committed can't be finished after the upgrade | fixed |
| [375](375-placeholders-pointers-pass-their-share.md) | Placeholders take more than 2% with their pointers, or after a drain | fixed |
| [376](376-restores-at-once-evict.md) | Restores that run at once push earlier keys out | fixed |
| [377](377-distance-passes-for-a-queue.md) | Round trips that rise above 170 ms pass for a queue | fixed |
| [378](378-stand-in-names-itself.md) | A script that follows a short chain of undeclared keys always fails | fixed |
| [379](379-wide-call-fails-after-its-write.md) | A call with 7,990 arguments leaves its script half done | fixed |
| [380](380-refused-eval-is-not-cached.md) | After one `UNAVAILABLE`, ioredis's transactions commit without their script | fixed |
| [381](381-failed-watch-drops-a-job.md) | After an outage, arq drops new jobs without an error | fixed |
| [382](382-failed-scan-ends-fred.md) | One failed scan ends a default `fred` client for good | fixed |
| [383](383-reset-drops-messages.md) | `RESET` drops the messages that are on their way | fixed |
| [384](384-transaction-overtakes-its-settings.md) | A transaction's commands overtake its `CONFIG SET` or `ACL SETUSER` | fixed |
| [385](385-deleting-large-collections.md) | Deleting many large collections at once holds up their cell | **fixed in part** |
| [386](386-long-chain-of-keys.md) | A script that follows a chain of 1,000 undeclared keys gets `UNAVAILABLE` | fixed |
| [387](387-many-commands-on-one-key.md) | A transaction of over 65,536 commands on one key is refused for its keys | fixed |
| [388](388-waiting-readers-are-refused-early.md) | Clients that wait for large replies are refused before half of the deadline | fixed |
| [389](389-transaction-loses-its-union.md) | A transaction deletes its sets, and then fails to give their union | fixed |
| [390](390-expired-key-waits-for-an-election.md) | A query that finds a key just expired waits for another cell's election | fixed |
| [391](391-publishing-transactions-queue.md) | Many transactions that publish on one key get `UNAVAILABLE` | fixed |
| [392](392-pipelined-get-locks-a-sound-key.md) | A pipelined `GET` leaves its key locked in a sound cell while another cell is down | **fixed in part** |
| [393](393-wide-reads-chase-expiries.md) | Several wide reads of expiring keys fail, and so do writes of a key that they share | fixed |
| [394](394-dead-heralds-delay-fences.md) | With both standing heralds down, a write waits up to 2.2 s for one silent holder | fixed |
| [395](395-late-answer-confirms-a-clock.md) | A late answer confirms a clock that is up to 0.2 s fast | fixed |
| [396](396-mixed-writers-starve-a-read.md) | Many mixed transactions starve an `MGET` of their keys | fixed |
| [397](397-damage-stalls-a-commit.md) | Damage to an open table can stall its commits for minutes before the server stops | fixed |
| [398](398-pinned-key-passes-for-expired.md) | A key that a handover left behind passes for expired, and reads fail if clocks differ | fixed |
| [399](399-limited-import-misses-a-failover.md) | An import with the least rights misses a Sentinel's failover, and exits with 0 | fixed |
| [400](400-interrupted-recovery-hides-disks.md) | After an interrupted recovery, a later one calls a cell lost beside a sound disk | fixed |
| [401](401-follow-mirrors-a-lost-primary.md) | `import --follow` deletes the keys of a primary that Redis Cluster has lost | fixed |
| [402](402-restore-misses-a-recovery.md) | A restore or an import goes on across a recovery, and succeeds with keys missing | fixed |
| [403](403-repeated-restore-fails-for-expired-keys.md) | A repeated restore fails for keys that have only expired | fixed |
| [404](404-paused-gateway-ends-a-backup.md) | One paused gateway of two ends a backup in shards | fixed |
| [405](405-hangup-drops-a-message.md) | A transaction commits without its `PUBLISH` if its client hangs up | fixed |
| [406](406-aborted-eval-is-not-cached.md) | After one aborted transaction, ioredis's later ones commit without their script | fixed |
| [407](407-new-certificates-repeat-messages.md) | Once certificates have been replaced, messages arrive many times | fixed |
| [408](408-import-makes-a-full-redis-evict.md) | An import makes a nearly full Redis evict keys, and succeeds without them | fixed |
| [409](409-closed-subscriber-repeats-its-writes.md) | A rolling restart makes ioredis 6 apply writes twice, if it has also subscribed | fixed |
| [410](410-late-commit-drops-its-message.md) | After a fault, a transaction commits without its `PUBLISH`, and its subscribers stay open | fixed |
| [411](411-reelected-hub-publishes-twice.md) | One `PUBLISH` arrives twice if the hub is elected again while it is delayed | fixed |
| [412](412-backup-and-bundles-pass-the-capacity.md) | A backup's old values and a server's bundles take the same free capacity | fixed |
| [413](413-recovery-gives-up-the-old-release.md) | A recovery gives up servers that still run the earlier release | fixed |
| [414](414-refused-capacity-evicts.md) | A lower capacity that is refused still evicts | fixed |
| [415](415-salvage-evicts-in-whole-cells.md) | A salvage makes whole cells evict | fixed |
| [416](416-restores-placeholders-evict.md) | A restore's placeholders push earlier keys out | fixed |
| [417](417-stuck-recovery-is-called-sound.md) | The status calls a cluster sound while a mend keeps keys from being read | fixed |
| [418](418-retired-server-blocks-a-lower-capacity.md) | A retired server keeps the capacity from being lowered | fixed |
| [419](419-follow-forgets-a-flush.md) | `import --follow` hears of a flush, and deletes the keys all the same | fixed |
| [420](420-many-silent-holders-delay-a-write.md) | A write waits about a second if over 16 holders of copies fall silent together | fixed |
| [421](421-collection-passes-its-limit.md) | A collection of up to 16.75 MiB is accepted, where over 16 MiB should be refused | fixed |
| [422](422-dropped-script-halves-transactions.md) | Another client's scripts make ioredis's transactions commit without their own | fixed |
| [423](423-rename-aborts-a-small-transaction.md) | One `RENAME` aborts a transaction that only gives large keys an expiry | **fixed in part** |
| [424](424-script-fails-for-anothers-dead-key.md) | Beside a dead cell, scripts on sound keys fail for other clients' scripts | fixed |
| [425](425-burst-of-messages-closes-others.md) | A burst of large messages gets `UNKNOWN`, and closes the subscribers of other channels | fixed |
| [426](426-reads-in-turn-miss-a-commit.md) | A read that follows one of an expiry lacks a transaction from before it | fixed within the bound on clocks; the rest is outside the promises |
| [427](427-slow-monotonic-clock-ends-lives-early.md) | A monotonic clock that runs slow ends lives up to 40 ms early | fixed |
| [428](428-three-small-differences-from-redis.md) | `BITFIELD`, `LPOS` and `RESTORE` differ from Redis | fixed |
| [429](429-large-runner-has-no-cap.md) | A large runner has no cap on its memory outside Lua | fixed |
| [430](430-failed-flush-blocks-its-connection.md) | After a cell dies during a `FLUSHDB`, that connection can use no database | fixed |
| [431](431-plan-dates-an-earlier-generations-disk.md) | A plan promises a false time for a disk of an earlier generation | fixed |
| [432](432-queue-hides-a-distance.md) | After a surge, a router takes its servers' distance for a queue | fixed |
| [433](433-wide-requests-starve.md) | Beside full servers, requests of many cells starve behind those of one | fixed |
| [434](434-cut-streams-are-never-shed.md) | A stream that its sender's buffer cuts is never shed | **open** |
| [435](435-old-plan-leaves-later-locks.md) | Finishing an earlier recovery counts as done, while a later one's locks stay | fixed |
| [436](436-prompt-accept-clocks-is-lost.md) | `accept-clocks` does nothing if it is given just as the clocks are set back | fixed |
| [437](437-stop-beside-a-slow-link-fails-writes.md) | Stopping a leader beside a slow follower fails large writes | **fixed in part** |
| [438](438-drain-of-a-tag-delays-scripts.md) | While a large `{tag}` is drained, scripts that share its keys wait for seconds | fixed |
| [439](439-write-overtakes-an-unknown-flush.md) | A pipelined write takes effect before a `FLUSHDB` in front of it | fixed |
| [441](441-large-writes-within-the-limits-are-refused.md) | Two large writes within the manual's limits are refused | fixed |
| [442](442-exec-says-full-for-a-limit.md) | An `EXEC` that passes a limit gets `FULL` from an empty cluster | fixed |
| [443](443-library-bounds-only-its-reads.md) | The library's bound of 512 MiB counts only queries | fixed |
| [444](444-run-succeeds-without-shards.md) | `backup --run` succeeds though no shard was saved | fixed |
| [445](445-verify-misses-a-recovery.md) | `verify` goes on across a recovery, and calls lost keys equal | fixed |
| [446](446-status-is-sound-without-space.md) | The status calls a cluster sound while its disks are short of space | fixed |
| [447](447-recovery-gives-up-other-certificates.md) | A recovery gives up running servers that have the wrong certificates | fixed |
| [448](448-evictions-go-uncounted.md) | An import leaves out keys that Redis has evicted, and says that it skipped none | fixed |
| [449](449-import-from-a-cache-fails.md) | `import` and `verify` fail if their source is a Huddle that may evict | fixed |
| [450](450-export-misses-a-flush-of-huddle.md) | An export to another Huddle succeeds though that was flushed meanwhile | fixed |
| [451](451-flush-fails-as-a-drain-ends.md) | A flush that meets the end of a drain fails | fixed |
| [452](452-move-forgets-an-early-expiry.md) | A key that moved between two fast cells is seen gone beside its twin | fixed |
| [453](453-note-stops-a-plain-read.md) | A read of keys without an expiry waits for a slower cell's clocks | fixed |
| [454](454-upgrade-waits-for-a-retired-host.md) | An upgrade waits for another cluster's server, and a recovery then gives the waiting servers up | fixed |
| [455](455-paused-hub-stalls-publishing-writes.md) | One paused server stops the writes of transactions that publish for 3 s | fixed |
| [456](456-broken-link-stops-flushes.md) | A gateway that loses its link to one leader can't flush | fixed |
| [457](457-notice-waits-for-an-election.md) | A key that a transaction wrote shortly before an expiry can't be read during an election | **open** |
| [458](458-lost-coordinator-leaves-a-lower-capacity.md) | A lower capacity that was never confirmed binds while the coordinator is lost | **open** |
| [459](459-spares-clock-stops-transactions.md) | One wrong clock on a former member stops transactions on expiring keys in every cell | fixed |
| [460](460-waiting-copy-passes-the-budget.md) | A copy that waits is sent after its permit's minute has begun | fixed |
| [461](461-drained-cell-frees-a-used-permit.md) | A drained cell frees a permit that its copies had begun to use | fixed |
| [462](462-miss-fails-in-a-doubt-after-a-step-back.md) | A read of a missing key fails in a long doubt that follows a step back | fixed |
| [463](463-broken-link-stops-backups.md) | A gateway that loses its link to one leader can't take a backup | fixed |
| [464](464-large-item-keeps-a-server-out.md) | One large item on a slow link keeps an emptied server out for good | fixed |
| [465](465-moved-note-stops-a-cell-after-a-step-back.md) | A cell answers no read if clocks are set back after a note has moved there | fixed |
| [466](466-told-life-waits-for-a-faster-cell.md) | A slightly fast cell starves transactions that ask for a time to live in other cells | fixed |
| [467](467-info-shows-no-keys.md) | `INFO` shows no keys while a cell's former leader is silent | fixed |
| [468](468-broken-connections-slow-a-copy.md) | Connections that keep breaking slow the copy of large items | fixed |
| [469](469-a-test-draws-a-port-twice.md) | The tests of imports fail when they draw one port twice | fixed |
| [470](470-import-trusts-a-silent-sentinel.md) | An import from a replaced primary exits with 0 if its Sentinels are slow | fixed |
| [471](471-export-misses-a-reload.md) | An export or an import succeeds though its Redis has reloaded an older file | fixed |
| [472](472-recovery-of-another-cluster.md) | `huddle recover` plans for another cluster that has a seed's address | fixed |
| [473](473-restore-crowds-a-gateway.md) | A restore of large collections gives up, for lack of room in the gateway | fixed |
| [474](474-cut-peer-port-stops-backups.md) | A backup fails while its gateway can't reach a leader's peer port | **open** |
| [475](475-simulate-misses-the-fan-out.md) | `simulate` is often over 10% off a live cluster's fan-out | **fixed in part** |
| [476](476-late-order-undoes-a-confirmed-one.md) | An order that ended as `UNKNOWN` undoes a later, confirmed one | fixed |
| [477](477-late-messages-follow-later-ones.md) | A pipeline's messages reach a subscriber out of order | fixed |
| [478](478-dropped-eval-is-not-cached.md) | After one oversized `EVAL`, ioredis's transactions commit without their script | fixed |
| [479](479-commit-outlives-its-own-expiry.md) | A commit that sets an expiry and finds the key alive is missed after that time | fixed |
| [480](480-watches-empty-the-cache.md) | Watches of absent keys evict the real ones | fixed |
| [481](481-one-node-misses-a-resharding.md) | `import --one-node` misses a resharding, and exits with 0 | fixed |
| [482](482-younger-writes-starve-a-script.md) | On slow disks, younger transactions overtake a script until it fails | **open** |
| [483](483-backup-holds-one-of-two-twins.md) | A backup's file can hold only some of the keys that expire together | fixed |
| [484](484-no-gateway-hides-a-recovery.md) | A tool misses a recovery if no gateway answers at its end | fixed |
| [488](488-restore-waits-out-a-recovery.md) | A restore waits out a recovery, and exits with 0 | fixed |
| [489](489-paused-gateway-hides-a-recovery.md) | A paused gateway hides a recovery from `verify` | fixed |
| [490](490-shards-forget-a-recovery.md) | A restore in shards lists none as left, though a recovery has lost an earlier one's keys | fixed |
| [491](491-repeated-shard-vouches-for-the-others.md) | A shard that is restored again lists none as left, though others are missing | fixed |
| [492](492-flush-tears-a-write.md) | A flush leaves half of a confirmed `MSET` | fixed |
| [495](495-backup-to-a-dash.md) | `backup --to -` exits with 0 and sends no backup | fixed |
| [493](493-pipelined-reads-go-back.md) | Pipelined reads on one connection go back in time while a cell is busy | fixed |
| [494](494-lru-keeps-unread-copies.md) | With bundles, LRU keeps keys that nobody reads, and evicts those that are read | fixed |
| [496](496-gathering-fills-a-cell.md) | Reads alone fill a cell, and writes then get `FULL` though the cluster has room | fixed |
| [497](497-simulate-judges-by-the-format.md) | `simulate` gives the same queries opposite verdicts in two formats | fixed |
| [499](499-commit-lands-after-subscribers-return.md) | A transaction takes effect after its subscribers have come back, and they never hear of it | fixed |
| [500](500-limiters-miss-each-others-expiry.md) | Calls of a rate limiter fail because they share a commit | fixed |
| [510](510-late-script-fails-its-neighbours.md) | Scripts fail beside one that can't meet its own expiry | fixed |
| [501](501-report-damages-a-streamed-backup.md) | `backup --to -` exits with 0, though its own report has damaged the stream | fixed |
| [503](503-simulated-hashing-has-a-cache.md) | `simulate --policy hash` reports a small part of hashing's fan-out | fixed |
| [502](502-stalled-flush-deletes-later-writes.md) | A flush whose deciding cell stalls deletes writes that came long after it | fixed |
| [505](505-backup-beside-a-flush.md) | A backup beside a flush has only some keys of a transaction | fixed |
| [504](504-busy-guest-keeps-its-room.md) | A write waits in vain for the room of a guest that is written all the time | fixed |
| [507](507-young-cluster-says-full.md) | In a cluster's first second, a write gets `FULL` for room that guests take | fixed |
| [508](508-contradictory-read-gets-part-of-a-value.md) | A read that contradicts itself gets the first bytes of a value | fixed |
| [506](506-frozen-cell-deletes-later-writes.md) | A cell that was frozen in mid flush deletes writes that it has just confirmed | fixed |
| [509](509-start-needs-proc-meminfo.md) | Servers and gateways panic at their start if a sandbox hides `/proc/meminfo` | fixed |
| [511](511-salvaged-tail-outranks-a-whole-cell.md) | An item that a salvaged disk never committed replaces one in a whole cell | fixed |
| [512](512-uncommitted-release-makes-two-owners.md) | A release that a salvaged disk never committed can replace an item in a whole cell | fixed |
| [513](513-a-drain-ends-bundles.md) | One drain can end bundles for good, while the status says healthy | fixed |
| [515](515-zeroed-sector-passes-for-a-torn-write.md) | After a power cut, a zeroed sector at the log's end passes for a torn write | fixed |
| [516](516-old-pack-is-given-to-a-peer.md) | A rebuild passes on a pack from before a crash | fixed |
| [524](524-a-rebuild-outgrows-its-room.md) | A rebuild beside overwrites can need more disk than is kept for it | **open** |
| [514](514-older-commit-ends-a-querys-lock.md) | Queries fail and writes stall once an older commit has ended a query's lock | fixed |
| [517](517-prepared-share-passes-for-a-silent-counter.md) | A query pauses, and may fail, after a prepared share has deleted an expired key | fixed |
| [518](518-salvage-loses-an-item-that-was-moving-out.md) | A salvage loses an item that was moving out, and the plan doesn't say so | fixed |
| [519](519-earlier-move-is-taken-back.md) | A salvaged cell takes back the earlier of two moves of one item | fixed |
| [520](520-short-programs-hide-a-dead-gateway.md) | Short programs keep a dead gateway on the rosters | fixed |
| [523](523-barred-holder-is-fenced-in-a-loop.md) | A holder that is often late is fenced twenty times a second | fixed |
| [525](525-dead-cells-delay-a-write.md) | A write waits up to a second for the holders of several dead cells | **fixed in part** |
| [526](526-commit-that-awaits-an-expiry-starves.md) | A commit across cells that must wait for an expiry starves on busy keys | fixed |
| [527](527-older-commit-passes-in-the-last-round.md) | A query fails if an older commit passes its lock in its last rounds | fixed |
| [521](521-writes-starve-a-leaders-reads.md) | A flood of writes starves its leader's reads | fixed |
| [522](522-locks-wait-for-cutoffs.md) | Work that holds locks waits for cutoffs | fixed |
| [528](528-import-goes-on-after-a-swap.md) | An import that has failed goes on, and fills the wrong databases | fixed |
| [529](529-twelve-seeds-fail.md) | Twelve of 40,000 new seeds fail | fixed |
| [530](530-judge-dates-a-salvaged-write.md) | The simulation's judge takes a write that a salvage brought for one that had long taken effect | fixed |
| [531](531-judge-forgets-where-a-key-was.md) | The simulation's judge forgets that a transaction had a key in the lost cell | fixed |
| [532](532-drained-cell-vouches-for-an-old-map.md) | A plan doesn't warn of old users if its only whole cell was drained | fixed |
| [533](533-judge-counts-cells-that-hold-nothing.md) | The simulation's judge wants a new user on the disks of a cell that holds nothing | fixed |
| [535](535-placeholders-cannot-be-given-back.md) | A filling cell can't give back the placeholders of missing keys | fixed |
| [536](536-roll-scatters-bundles.md) | A rolling restart scatters all bundles, and leaves the leaders in two zones | **fixed in part** |
| [534](534-spared-turns-had-work.md) | A turn that a server was spared had work to do | fixed |
| [537](537-many-late-scripts-fail-their-neighbours.md) | Scripts fail beside dozens that can't meet their own expiries | **open** |
| [539](539-loud-group-fails-other-queries.md) | A loud written group can fail other queries for seconds | **open** |
| [540](540-one-router-takes-a-surge.md) | One router can take most of a full network, and a surge makes queries dearer | **open** |
| [541](541-roll-call-spares-beside-a-drain.md) | Given-up servers pass their roll call if the recovery has missed a drain | fixed |
| [542](542-roll-call-counts-a-new-holder.md) | Given-up servers pass their roll call if a seat changed hands just before | fixed |
| [543](543-hiccup-spreads-a-bad-release.md) | A hiccup as a roll begins hands the new release to a server of every cell | fixed |
| [544](544-two-rolls-run-one-command.md) | Two rolls with `--exec` both run the command for one server | fixed |
| [545](545-flush-gives-up-and-tears.md) | A flush that loses its deciding cell for 8 s leaves half of a confirmed write | fixed |
| [546](546-recovery-trusts-an-old-count-of-cells.md) | Given-up servers pass their roll call if the recovery's only disks have missed growth | fixed |
| [550](550-copy-outlives-its-items-move.md) | With no fault, a bundle gives an overwritten value for good after its item has moved | fixed |
| [551](551-flush-never-ends-beside-copies.md) | A flush never ends while its keys' copies are being read | fixed |
| [560](560-key-outlives-its-time-to-live.md) | A time to live runs from up to 50 ms after its transaction's reply | fixed |
| [561](561-read-after-expiry-misses-a-seen-write.md) | A read after an expiry misses a write that a transaction had seen before it | fixed |
| [562](562-scan-after-expiry-misses-a-commit.md) | `KEYS`, `SCAN` and `DBSIZE` after an expiry miss a transaction from before it | fixed |
| [563](563-snapshot-goes-back-past-a-seen-write.md) | A snapshot goes back past a write that a transaction had seen before an expiry | fixed |
| [564](564-snapshot-goes-back-past-a-script.md) | A snapshot goes back past a script that found its own expiry still to come | fixed |
| [565](565-script-takes-effect-after-its-time.md) | A bid that `TIME` allowed appears after a snapshot has shown the sale as over | fixed |
| [566](566-followers-lack-a-seen-write.md) | Followers that lack a transaction give a value that it had seen replaced | **fixed in part** |
| [610](610-best-sellers-stay-apart.md) | Written best-sellers gather only by luck | **open** |
| [611](611-hiredis-drops-the-reason.md) | With hiredis, redis-py doesn't say why its pipeline was cut short | fixed for RESP3 |
| [620](620-late-gateway-drops-a-renewal.md) | A script's confirmed renewal of a lock is dropped, if its gateway's clock is wrong | fixed |
| [621](621-abandoned-write-follows-a-slow-transaction.md) | The write of a client that has hung up follows its slow transaction | fixed |
| [622](622-deleted-users-transaction-goes-on.md) | A deleted user's transaction goes on, flushes a database and creates the user again | fixed |
| [623](623-login-meets-its-users-deletion.md) | A login that meets its user's deletion keeps its rights | fixed |
| [624](624-slow-transaction-keeps-its-turn.md) | A slow transaction that only reads stops all transactions that publish | fixed |
| [625](625-old-password-outlives-resetpass.md) | The clients' password outlives `resetpass` | fixed |
| [626](626-queries-give-up-early.md) | Queries fail with most of their deadline left, on a sound cluster | fixed |
| [627](627-leaders-choose-a-bad-counter.md) | Leaders ask a dead, slow or different counter, for good | fixed |
| [590](590-piped-backup-empties-the-earlier-one.md) | The manual's line for an encrypted backup empties the only backup | fixed |
| [591](591-stream-into-a-used-file.md) | A backup into a used file or a device exits with 0, and can't be restored | fixed |
| [592](592-backup-into-a-socket.md) | A backup into a socket succeeds though its reader stopped early | fixed |
| [593](593-export-into-itself.md) | An export, an import or a comparison succeeds with the cluster itself | fixed |
| [594](594-url-leaves-databases-out.md) | An export drops other databases without a word if its URL ends in `/0` | fixed |
| [595](595-emptied-redis-goes-unnoticed.md) | A Redis that is emptied in an unusual way passes the guards against a flush | fixed |
| [596](596-going-back-revives-deleted-keys.md) | Going back to Redis by the manual revives every deleted key | fixed |
| [597](597-manuals-setting-leaves-retries-on.md) | With the manual's setting, redis-py's cluster client still applies a write twice | **fixed in part** |
| [598](598-simulate-guesses-among-columns.md) | `simulate` guesses among columns, lists and quotes, and gives the opposite verdict | **fixed in part** |
| [599](599-stream-on-a-non-blocking-pipe.md) | A backup or a restore fails on a pipe that doesn't block | fixed |
| [600](600-import-from-an-empty-huddle.md) | An import from an empty Huddle fails with "no database is selected" | fixed |
| [601](601-stream-fails-when-its-gateway-restarts.md) | A streamed backup fails if its gateway is away for over 12 s | fixed |
| [602](602-shards-share-one-output.md) | `backup --run` succeeds though its shards went to one file or one stream | **fixed in part** |
| [603](603-slot-moves-between-two-imports.md) | A slot that moves between two runs of `import --one-node` is in neither | fixed |
| [628](628-jedis-takes-a-failed-exec-for-done.md) | Outside database 0, Jedis 3 takes a failed transaction for done | **fixed in part** |
| [629](629-joins-report-too-few-servers.md) | A query of large unions reports too few servers | fixed |
| [552](552-confirm-off-leaves-old-values.md) | After `confirm-off`, a gateway that was only cut off gives old values | **fixed in part** |
| [553](553-script-reports-others-servers.md) | A script reports the servers that other clients' scripts asked | fixed |
| [554](554-looks-are-left-out-of-fanout.md) | The reported fan-out leaves out the servers behind a look | **fixed in part** |
| [555](555-deposed-leader-sends-late-copies.md) | A leader that was deposed during a pause sends copies whose minute has begun | fixed |
| [556](556-copied-folder-speaks-for-a-frozen-holder.md) | A copy of a folder at its server's address speaks for that frozen server | **open** |
| [580](580-drain-takes-a-flushes-word-away.md) | A flush stays half done if its deciding cell is drained | fixed |
| [581](581-recovery-tears-a-flush-between-whole-cells.md) | A recovery leaves a flush half done between two whole cells | fixed |
| [582](582-whole-cell-drops-a-confirmed-share.md) | A whole cell drops its share of a confirmed commit | fixed |
| [583](583-plan-trusts-an-unchecked-disk.md) | A plan calls a disk sound before its values are checked | fixed |
| [584](584-bad-value-costs-its-cell.md) | One bad value on a cell's last disk costs the whole cell | fixed |
| [585](585-recovery-rests-on-a-removed-cell.md) | Given-up servers pass their roll call if the recovery's only pair of disks is of a removed cell | fixed |
| [640](640-patterns-stall-the-hub.md) | Patterns let a few publishers cause elections, and fail other keys' writes | **open** |
| [641](641-messages-freeze-a-gateway.md) | A burst of messages to many subscribers freezes a gateway, and takes memory without a bound | **open** |
| [642](642-waiting-clients-are-closed.md) | A busy gateway closes clients that only wait for their replies | **open** |
| [643](643-bulk-load-of-one-key-stalls-its-cell.md) | `write_each` of a million fields of one hash causes elections | **open** |
| [644](644-status-misses-shut-data-ports.md) | The status calls a cell healthy though its gateway fails every key of it | **open** |
| [645](645-cut-off-gateway-stays-ready.md) | A gateway that reaches no server passes `/ready` | **open** |
| [646](646-admin-hides-an-unknown-outcome.md) | `huddle admin` doesn't say that an order may have taken effect | **open** |
| [647](647-rebuild-never-ends-beside-long-strings.md) | A rebuild never ends beside rewrites of long strings | **open** |
| [648](648-eviction-crawls-past-lasting-keys.md) | A cache's writes fail for seconds beside many keys that can't be evicted | **open** |
| [649](649-cache-on-a-short-disk-never-evicts.md) | A cache whose disks are short of space answers `FULL`, and evicts nothing | **open** |
| [650](650-unlimited-signs-abort-the-program.md) | A huge `sign_bytes_max` aborts the program that uses the library | **open** |
| [651](651-key-filter-grows-with-every-expiry.md) | A server's memory grows with every write that sets an expiry | **open** |
| [652](652-write-each-goes-on-after-a-rejection.md) | `write_each` applies a key's later changes after one that was too large | **open** |
| [653](653-write-each-gives-up-on-large-items.md) | `write_each` gives up on small changes of many large items | **open** |
| [654](654-slow-script-fails-after-reading.md) | A slow script fails when it writes, if its last calls only read | **open** |
| [655](655-librarys-delete-aborts-a-watch.md) | The library's `del` of an absent key aborts a transaction that watches it | **open** |
| [656](656-expiries-pass-an-unlisted-limit.md) | A small transaction of `EXPIRE`s on large strings is aborted as too large | **open** |
| [658](658-cell-waits-for-two-dead-keepers.md) | After a power cut, a sound cell waits if the next two cells stay down | **open** |
| [660](660-restarted-spare-never-copies-again.md) | A spare that restarts while it copies a cell never replaces the slow server | **open** |
| [661](661-clean-exit-stays-on-a-roster.md) | A gateway that stops cleanly during an election can later stop that cell's writes | **open** |
| [662](662-gateway-that-misses-a-peer-port-stops-writes.md) | A running gateway that can't reach one leader's peer port stops that cell's writes | **open** |
| [663](663-new-cell-keeps-a-dead-gateway-listed.md) | While an added cell hasn't started, a long dead gateway can stop a sound cell's writes | **open** |
| [664](664-idle-gateway-delays-a-ban.md) | An idle gateway stops all writes of a sound cell for 4 to 7 s | **open** |
| [665](665-failed-writes-block-other-cached-keys.md) | Writes that have failed for a silent holder come to block other cached keys | **open** |
| [666](666-silent-gateway-and-two-servers-stop-writes.md) | A gateway that fails with two servers of one cell stops other cells' writes | **open** |
| [630](630-cold-server-counts-as-full.md) | A server whose reads need its disk counts as full | fixed |
| [631](631-power-cut-without-the-hosts.md) | No cell of a large cluster serves after a power cut that takes the coordinator's hosts | fixed |
| [632](632-flush-that-deleted-says-unavailable.md) | A flush that has deleted every key says that it did nothing | fixed |
| [633](633-lone-task-keeps-its-keys-places.md) | A large transaction with one `RENAME` aborts its gateway, and a lone script reports too few servers | fixed |
| [634](634-lone-command-sees-a-write-before-an-expiry.md) | A read after an expiry misses a write that a command on one key had seen | fixed |
| [635](635-salvage-undoes-other-keys-writes.md) | A salvage around a bad value undoes other keys' writes, and doesn't name them | fixed |
| [670](670-hot-reads-never-turn-to-their-owner.md) | Reads of hot keys stall while other servers can't reach their owner | **open** |
| [671](671-hot-item-ping-pongs.md) | A hot item that two groups share is moved back and forth | **open** |
| [672](672-repeated-slow-transactions-stop-publishing.md) | A user who repeats a slow transaction fails others' transactions that publish | **open** |
| [673](673-slow-counter-stays.md) | A counter that slows every write stays, if it answers within 0.1 s | **open** |
| [674](674-surges-after-faults.md) | A surge that follows freezes and bundles can waste half of the capacity | **open** |
| [636](636-script-answers-by-a-time-to-come.md) | A script answers by a `TIME` that is still to come, and a slow one fails | fixed |
| [637](637-script-with-time-fails-on-slow-disks.md) | On slow disks, a script that reads `TIME` misses its deadline | **open** |
| [638](638-scripts-with-time-collapse.md) | Scripts that read `TIME` collapse under mild contention | fixed |
