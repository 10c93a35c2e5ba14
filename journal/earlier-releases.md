# The notes of releases 0.1 to 0.7

These are the notes as each release had them, with what every fix cost. Much of it no longer holds.
[The changelog](../CHANGELOG.md) has what a user must still know.

## 0.7.0 (2027-01-10)

This release only fixes bugs. **The fixes below have exceptions,** which [the known issues](../README.md#known-issues) list.

### Upgrading

**Stop the whole cluster to upgrade,** because 0.7 can't talk to any earlier program. It reads the folders and
backups of 0.3 to 0.6. Take a backup with the old program, and follow [the
guide](../docs/operating.md#restarting-and-upgrading). Each server's first start reads the head of every record once. An
upgraded folder can't go back.

[Its steps](#of-070-2027-01-10) are below.

If you come from 0.3, 0.4 or 0.5, also take [the steps for the releases that you
skip](#skipping-releases). Above all, **give each gateway `--cluster-id`.**

### Lost data that is fixed

- A refused `SETEX`, or the drain of a large `{tag}`, no longer erases another client's confirmed write.
- Settings and users survive power cuts, recoveries and delayed orders. A cell evicts only by the policy in its own log. Estimates,
  placeholders, moves, salvages, drains, new cells and a refused capacity evict nothing.
- No key is lost to one wrong or frozen clock, nor to two that leap or that other cells contradict.
- `import`, `verify`, `export` and `restore` fail if Redis restarts, reloads, swaps databases, loses a primary, moves
  slots or fails over, if a clock is wrong, or if the target would evict. `import`, `verify` and `restore` also fail after a recovery.
  `--follow` no longer brings back keys that it finds deleted in Huddle.
- A backup beside a new cell is whole, and shards of two backups are never restored together. `RESTORE` reads the
  dumps of Redis 8.8 and Valkey 9.1 rightly.
- A recovery loses only what its plan prints, uses every sound disk, and names each damaged one. Sound cells keep
  their parts of a transaction that any of them knows to be decided. Servers that it gave up serve nothing when they
  boot again, nor does a cell that other servers know to be rolled back.

### Wrong answers that are fixed

- Every read of several keys is a snapshot, including a plain `MGET`, `HUDDLE.FETCH` and the library's reads.
  Pipelined reads stay one on a busy connection.
- `HUDDLE.LAST` counts reads inside transactions and scripts.
- Keys that one transaction gives one time to live expire together, and small differences between clocks no longer
  make scripts see `TIME` go back. A snapshot that shows a key as expired has every transaction that found it alive.
- A flush takes effect at one point in each cell's log, and deletes no later write.
- A long command or pipeline no longer makes redis-py 8 send its writes twice, in its default protocol.
- An `EXEC` answers within 4 s. `SCRIPT` keeps its place in a transaction, and a limit fails a transaction or script
  whole.
- A subscriber that may have missed a message or an event is closed. Messages keep their pipeline's order, and
  that of commits that share a key, even if clients hang up.
- Stock clients raise for a failed scan or `EXEC`, and keep their user, database and scripts.

### Other fixes

- A right ends when it is taken away, also for queued commands, subscribers, monitors, HTTP and replaced certificates.
- Bundles keep to the move budget, placeholders to 2% of the capacity, and backups and recoveries to the capacity.
- A large cluster keeps answering when a tenth of its servers die.
- A command that meets a bug no longer stops its cell.
- Readers, backups, large commands and broken links no longer hold up other clients, and slow commands get their turn.
- A large item no longer keeps an emptied server from catching up over a slow link.
- Scripts on sound keys don't fail for others that need a dead cell.
- Large reads, writes and collections within the documented limits are no longer refused.
- Gateways judge overload by the waits that servers measure, and not by elections, locks or distance.
- GLIDE's cluster client connects to any number of gateways, and redis-rb's turns to another.

[The journal](bugs/README.md) has each bug, from number 216 on.

### What the fixes cost

- After all cells stop at once, as in a power cut, nothing is served until two servers of every cell run, or until
  `huddle recover`.
- Where clocks disagree, a command whose answer depends on the difference waits, or gets `UNAVAILABLE`. With one cell
  0.6 s ahead, transactions on keys that live for 0.5 s always fail. With over nine servers, a cell's restart may
  wait 4 s for a count of the clocks.
- While a cell is down, `ACL SETUSER`, `ACL DELUSER` and `CONFIG SET` take effect but get `UNKNOWN`, and `panels off`
  stays pending.
- If the cluster has users, a gateway that reaches no two servers of any cell serves no keys to them.
- `maxmemory` limits the whole cluster's keys. It lags by about 2 s, and needs the coordinator.
- A full cell can't be backed up while its items are being overwritten.
- Each `PUBLISH` takes one more round trip. Subscribers are closed if a transaction that publishes gets `UNKNOWN`.
- A flush needs every cell at its start, and a few more syncs.
- A server that is stopped serves on for up to two minutes while a follower catches up, and writes go at that one's pace.
- A cell whose three servers have all restarted waits for two servers of the next two cells.
- A write that sets or relies on an expiry takes one more round trip inside its cell, and about 15% fewer such writes
  fit in a second. A transaction that relies on a key with under 2 s to live may take two log entries.
- A script that sets an expiry as a time of day, and then reads that key, takes three log entries.
- A transaction that writes and has a `SUNION`, a `PFCOUNT` or their like reads its keys whole first. A union that
  outlasts the deadline gets `UNAVAILABLE`.
- `import --follow` takes one more pass at its end, and after each break.
- At full load, [reads](../BENCHMARKS.md) are 7 to 26% fewer than in 0.6, and their p99 up to doubles. On 399 servers,
  writes' p99 doubles or triples. [The journal](runs/0.7-costs.md) has more.

## 0.6.0 (2027-01-09)

### Stronger promises

- `MULTI`, `MSET`, `DEL`, `WATCH` and scripts are atomic on any keys, and no read sees a part of one. A write fails
  as a whole.
- A connection's commands take effect in the order sent. The reads of a `MULTI`, and pipelined `GET`s, are a
  snapshot.
- A write that meets a leader's death is repeated, and applied once. A follower's death no longer holds ordinary
  writes up. `UNKNOWN` is left for a cell that stays down.
- A backup is of one instant.
- Keys expire by a time on which two servers agree, so one wrong clock deletes nothing early. A transaction has one
  time of day.
- After a power cut, a machine that doesn't return stops only its own cell.
- `huddle recover` prints what would be lost before it acts, and loses nothing else. No restored folder can undo or
  repeat a recovery.
- Cached copies stay in use through an election. A dead gateway delays writes to them once, by 0.2 s.

### Narrower promises

- A cluster doesn't serve during this upgrade, and a recovery pauses all of it for some seconds.
- A backup holds writes back for less than a second, and a cluster makes one at a time.
- If one server of a cell is dead, **restart the other two one at a time.** If they restart together, they wait for
  the third or for `huddle recover`.
- The capacity can be lowered only while every server of every cell is up. A new cell starts only once its three
  servers are up.
- A gateway must reach half of the cells. If a recovery asks for `--others-are-off`, **empty the given-up folders
  before their machines boot again.**
- A write on several cells locks its keys: for under 2 s if its gateway dies, and after `UNKNOWN` until the silent
  cell is back. A query can hold writes back for a second.
- Just after an election, a dead holder of cached copies can delay any write to that cell.
- A failed read of over 7,000 keys may identify them only by ranges.
- From eight cells on, a write to a key that a dead gateway or server had copied needs one cell of every
  [panel](sessions-and-fences.md). `admin panels off` removes that need.
- A script that reads `TIME` counts as a write of its keys for `WATCH`.
- A scan that fails may close the connection of a RESP2 client that has named no library.
- After raising the capacity more than fivefold, you must restart the servers one at a time.

### For applications

- From 24 servers on, read groups that overlap or soon end are gathered too, as
  [bundles](../docs/concepts.md#when-an-item-moves) of cached copies. Ten copies take one move of the budget.
- Missing keys that keep being read are gathered too. They take moves, and a little [capacity](../docs/sizing.md).
- There are sorted sets, lists, set algebra, bit operations, HyperLogLog, and [eviction, users and
  publishing](../docs/caches-and-users.md).
- `MSETNX`, `RENAME`, `RENAMENX`, `COPY`, `SMOVE`, `DUMP`, `RESTORE`, `HUDDLE.BACKUP`, `HUDDLE.BUNDLE` and
  `HUDDLE.HOTKEYS` are new.
- An item may take 16 MiB. A hash or set of over 512 elements or 65 KiB keeps no order, and its scan has several
  pages.
- [Scripts](../docs/scripts.md) follow Redis 7.2, and may touch undeclared keys. They gain `bit`, `struct`, `cmsgpack`,
  `coroutine`, `loadstring`, RESP3 and `SELECT`, and store `19.99` as `19.99`.
- In a new cluster, keys with one `{tag}` start in one cell. **If most keys have one tag, found it with
  `--ignore-tags`.** An upgraded cluster places keys as before.
- Once a command has waited 3 s for a dead cell, the next ones that need that cell fail at once.
- A reply that can never fit a gateway's memory gets `ERR`, and not `UNAVAILABLE`. `AUTH` accepts a password that
  isn't needed.
- `INFO` has no `evicted_keys`, and its `keyspace_hits` leaves out unreachable keys.
- redis-py's cluster client survives the loss of a gateway, and phpredis stays in step through faults.

### For operators

- `import --follow` and `--prune` [copy a Redis that is in use](../docs/coming-from-redis.md), `verify` compares both
  sides, and `export` goes back. `import` also takes Valkey 9, self-signed certificates, `--from-cert` and
  `--from-key`.
- Backups are compressed, so earlier releases can't read them. `--resume` finishes one, and `--run`, `--snapshot`
  and `--shard` spread one over machines. An earlier file is kept if the new one lacks much of it.
- `admin retire` forgets a server. `admin add-cell` takes a count. `admin drain` is refused if the other disks lack
  room. A dead cell no longer makes every setting `PENDING`.
- A leader whose link loses packets hands over. A broken link between zones costs no server its seat, and a cell
  with two servers in one zone spreads out by itself. A new cluster's leaders are spread over its zones.
- A gateway takes up to 128 MiB more memory (`--sign-bytes`), and `--hint-bytes` need no longer cover every item
  that is read.
- A full server writes a third as much to its disk, and takes up to 300 MB more memory. Its further `--threads`
  answer reads by default.
- `huddle hot-keys`, [metrics of health and disks](../docs/watching.md#metrics-and-alerts), alert rules, a compose file
  and a Helm chart are new. The status shows domains, clock skew, bundles, and what a waiting server needs.
- `SIGHUP` reloads certificates, and every size takes units, such as `256MiB`.
- `simulate` models bundles (`--copy-price`, `--no-bundles`), counts them in `peak_moves_per_minute`, and names the
  commands that a gateway would refuse. It and `bench` read UTF-16, and take `--separator`. `bench` also takes
  `--format`, `--columns` and `--pipeline-gap`.

## 0.5.0 (2027-01-06)

This release only fixes bugs. The numbers are [the journal's](bugs/README.md), where each has its test and its whole cost.
[The known issues](../README.md#known-issues) has what is still open, which includes a part of some of these.

**Lost writes and old values**
- One old disk beside a `replace`, a restored folder beside former members, a paused server beside its stand-in, or a `replace` during an upgrade no longer loses writes or gives old values (1 to 4, 6, 7, 89, 99, 115, 117, 121).
  A start takes one more sync, and during an upgrade a successor needs both peers (115). A server exits when a call shows that its cluster has left its release behind (116).
  Beside a server of 0.4 or 0.3, the witness of a quorum read first asks a peer, which takes one more round trip (99). Such a server that a stand-in has superseded doesn't count for an upgraded peer until it is restarted (4).
  A seat that moves twice during an upgrade stops no sound disk (126). A replica saves which seat moved last.
  `huddle status` says why a server waits during an upgrade too (127). An upgrade that ends as a successor arrives stops no sound disk (130).
  Two old disks no longer release a sound third whose seat moved while they were starting (129). They hear it at once at a new address (131).
  A server that waits for a former holder greets it each second, so that an emptied one is invited. A cell's stopped disk that never had a command is emptied (132).
  A server whose map says that an override left it behind joins only the new history (97).
- Two bad disks, a flipped bit in the log and a grant from before a reboot are noticed (8 to 12, 88). `--trust-own-disk` acts at one start only (5).
- A machine whose clock stood still gives no old value, with default options (41, 42). Whatever is read from a table is checked after it is copied (91).
- A written-off cell doesn't serve again, and a rebuilt coordinator forgets no cell, seat or limit (25, 27 to 29, 36, 37, 40, 95, 96). The override leaves each key one owner (30, 31, 38, 97, 118). No item is moved to or from servers that it left behind, for which version 7 has one more message (123).
- An overridden coordinator takes no order until every cell has answered or is written off (176), and grants no move for a minute (178). During an upgrade it waits so after each election, also if it was overridden under an earlier release. Servers refuse a map that lacks an active cell (177), also during an upgrade (25). If two cells have got one number, the coordinator decides nothing until one is stopped. For that, a map of format 7 names each added cell whose seats have changed (176). It also waits so if joining two maps would drop a running cell (190).
- A cell that a rebuilt or overridden coordinator calls new keeps its seats, and doesn't start empty. If it never had started, it must be written off. Recoveries, backups and cold starts wait for it. Such a coordinator adds no cell during an upgrade, and afterwards has one more key in its table (159).
- After a rebuild or an override of the coordinator, a spare with a disk of a cell gets no seat in it until it is emptied, unless it was the last to leave that cell (164).
- A disk of a new cell's abandoned start no longer overrules the cell's data. A disk that never had a command may be emptied for that, or copies the table. A cell whose first command was never saved may wait for the override if its leader is cut off and the other two restart, one with an empty disk (163).
- A cell's override lapses if another server shows that the other two save writes while it waits (145).
- Two old disks don't go on while their excluded third answers with a later log, nor join once it has stopped them. A restart may wait 6 s more for that. Beside an old program, a backup that hears no sound partner for 1.2 s counts again only once all three hear each other (165).
- During an upgrade, a server rejoins if its partner restarts while the third is being excluded or readmitted, or if it then still lacks that partner's entries (4).
- During an upgrade, a rebuild is refused while most cells are silent, or the old hosts may only be out of reach, unless it is given `--others-are-stopped` (109). An outdated coordinator no longer keeps a rebuild refused (160).
- After a stray rebuild on hosts of an earlier release, orders are refused until those hosts are stopped or upgraded. The log and the status name them (109).
- A rebuilt coordinator can give a seat to a host of the old one while a peer is emptied (128).
- A coordinator that was rebuilt on written-off servers begins again from the others' map, and undoes nothing. No rebuild forgets a setting that the old coordinator confirmed meanwhile: a new host that has one refuses the rebuild, which must be run again (109). Cells' numbers end at 16,382 (97).
- `import`, `restore`, `backup` and `init` report no false success, and destroy nothing (26, 32 to 34, 90, 92). A server's own limits aren't ignored (35, 39).
- `restore` and `import` don't repeat a write of unknown outcome over a client's. They fail and name the keys that changed or moved meanwhile, so a fault during a drain may mean a second run. They read such keys by `HUDDLE.LOAD DIGEST` (155).
- A backup from before an override is kept, and one that spans an override fails (111). A backup needs every cell again at its end (112). The status has `overrides`, `histories` and `may_miss_losses`.
- `import` skips and counts a hash whose fields have expiries, as `field_expiry`. From Redis 7.4 it sends one more command for each hash (113).
- `import` copies a key once, also if Redis's scan repeats it (162).
- A kept disk can be put back, as the guide says, also after a second seat of its cell has moved (122), or after a start without the override, for which a replica saves one more flag (173).
- A disk isn't deleted if reading its manifest fails, or that is of an unknown format: its server stops (110).

**Wrong answers**
- Scripts run by their leader's clock, each with its own `TIME`, and nothing hides a limit (13, 18 to 20, 24, 81 to 86).
- A script that has used the time runs again if its key has changed and changed back, once its cell's leader is upgraded. Version 7 has a new read and a new write for that.
  Before version 7, or through a gateway of 0.4, every script is judged as if it had used the time. Its write may wait for one more commit. Before version 7, one that only reads `TIME` also ends watches of its key.
  One that reads `TIME` and changes nothing waits for the log too. One of over 50 ms that uses the time starves more easily on a busy key (143).
  Plain writes queue behind scripts that only read `TIME` and their key: the median `INCR` went from 3 to 42 ms with 30 gateways, and from 37 to 772 ms with commits of 40 ms.
  Such readers wait up to 1 s for slow scripts that write. A replay of 101,000 calls in the order of their `TIME` found no violation, where the build before gave 1,576 in 6,071.
- A script may choose its one key by `math.random` or by `TIME`. If that key keeps changing, it tries for three quarters of its deadline (144).
- django-redis's `incr` loses no increments beside a fault. The gateway breaks its connection, in place of an error that it would misread (134).
  So it does for django-valkey, for which scripts have `server` as another name for `redis`. A connection with little input that is closed for want of memory gets no error first.
- A failed scan of phpredis raises, if it has a pattern and a count (184).
- A pipelined write that doesn't fit fails no other command on its key (135). A malformed subcommand aborts its transaction (136).
- A gateway that is stopped first sends the replies that it owes. Stopping takes 5 s if a client that was lately answered stays connected (151).
- An oversized command gets an error and leaves its connection open, so no client sends the writes before it again (152).
- Pipelined commands on one hash get no `ERR` for each other's replies. Fewer transactions that read much share a sync (153). A pipeline that a slow link brings isn't shed once its replies back up (154).
- A slow flush or pipeline stops once its client has hung up (157). A flush that takes over 250 ms also stops, with `UNKNOWN`, if its client has only closed its sending half,
  or has sent more behind it than the gateway reads ahead (32 MiB, and less when memory is scarce). A client whose machine doesn't answer for 4 s during a flush loses its connection.
- `KEYS`, `DBSIZE` and flushes fail after one deadline if they are pipelined behind a write, so that their client doesn't send that again. Alone, they take as long as they need (158).
  After a client's input has ended, or while it piles up, slow commands wait for a reset: a twentieth of the time that they worked, and up to 250 ms at a time.
- A slow pipeline gets its replies as they are ready, so that its client doesn't send it again (158). One that reads back each of its writes, other than `SET`s and increments of strings, takes a sync for every 32.
- Pipelined writes that have kept every reply back for a whole deadline fail as `UNAVAILABLE`. Behind a write, `HUDDLE.MOVE` ends as `UNKNOWN` after one deadline (158).
- A slow pipeline is read ahead, so that its client can finish sending it (167). All such pipelines share a quarter of `--buffer-bytes` for that. `redis.sha1hex` takes an absent value, `cjson.encode` a large number as a name, and a script's status any bytes (168).
- `import` from a gateway copies every database (169).
- A transaction that didn't run leaves no trace, and its error names every key that wasn't written (14, 15, 17, 87).
- The first write after a freeze gets the new time of day (104).
- Nothing in a pipeline overtakes a write of unknown outcome (16, 114, 119). Counts of servers and `DBSIZE` are right (21 to 23, 93).

**Security, crashes and hangs**
- A burst of large reads or outcomes that had to wait no longer takes gigabytes of a server's memory (149). A repeated `write-off` always says to stop the cell's servers (150).
- A drain moves an item that is written all the time, whose writes may wait up to 2 s for that (137). So may its reads, if it expires meanwhile (187). Expired values are freed as fast as they are written, which slows such writers (138).
- A pipeline that has waited out a deadline gives up its reads and scripts on keys in doubt, while their cell takes no writes (186).
- Strangers' TLS handshakes can't stop a cell or exhaust a gateway. Data folders are private, and the slow log is the operator's (43, 44, 52, 53).
- A cell says `FULL` before its disks are. Damage restarts a server, and no option panics (45, 54, 55, 79).
- During a drain, the status names short disks (189).
- A gateway keeps to its memory. Commands of very many keys take turns, and are refused after half their deadline. Wide hashes and sets count for more, scripts have half the room, and those that need over 12 MiB run two at a time (46).
- While a command waits for memory, wide ones give up sooner on a cell that is silent (46). While commands of over 2,000 arguments are about, clients with much input take turns to be parsed (107).
- Chosen keys and patterns stall no cell and no gateway (47, 50, 51).
- Backups, scans, flushes and drains end among any number of colliding keys, once version 7 is active. A `SCAN` returns them in one step, or if memory is short, slowly and with negative cursors. Their slot has no home while it is handed over in parts. A recovery rebuilds it in parts too (48, 49).
- A crash loop, hung reads, slow disks, much evidence or a death beside a change of seats no longer stop a cell (57 to 61, 70, 71). Spares are chosen better (72, 76).
- A script's read and swap share one deadline, so a slow one ends as `UNKNOWN` sooner. Moves that are pipelined behind one that ran out of time fail (68).
- A pipeline to a dead cell fails in one deadline, and no command fails for its neighbours (64 to 68, 73).
- In a surge, routers keep a fair share of full servers, and their copies. Many routers may keep a longer queue there, and distance is learnt more slowly (77).
- Hundreds of gateways back off in a shortage of CPU. With over 32 of them and 24 cells or more, each retries and connects more slowly, keeps fewer copies, and refuses queries while most cells are slow (75).
- A leader that is starved of CPU hands over to a follower that isn't, by two new messages (80).
- Writes that yield large values wait while their gateway's replies are backed up, where they ended as `UNKNOWN`. Fewer that read one item many times share the log (120).
- A server's `/ready` waits until it has applied its backlog. Until then it campaigns up to 1.2 s later, so that a rolling restart fails no write (156).
- A handover's decision also goes by way of the followers, in a new message (170). A leader whose round trips take over 0.5 s steps down (171). The coordinator's hosts find each other at new addresses, by another new message (172).
- A late reply from the coordinator's former leader no longer makes a server seem dead (108).
- Small writes to a wide item hold up no other key, large writes wait their turn, and writers are slowed until a server has caught up (56, 62, 63). A flood of them no longer starves the pings that renew leases (62).

**What it costs in speed.** [The benchmarks](runs/0.4-machines-120.md) are 0.4's.
- Each read waits for a round trip inside its cell, and each copy for two. A server answers them on one thread.
  **With all of 0.5's fixes, 32 clients that wait for each reply got 3,200 queries a second, where 0.4 gave 21,700.** At 2,000 a second, the p99 went from 1.8 to 19 ms, the CPU for a query from 1.1 to 3.9 ms, and the fan-out after 15 s from 1.7 to 1.3.
  That last is no gain: servers read a tenth as many items, so the gateway's copies answered most of them.
  Those are medians of three short runs of `builtin:tallow,scale=0.03`, with 18 servers on one machine.
  `huddle gateway --trust-clocks` reads as 0.4 did, got 18,200 in [an earlier run](frozen-clocks.md#what-it-costs) where 0.4 gave 20,400, and is then wrong beside a frozen clock (42). A quorum read waits for that round trip too (99).
- One server's fault stalls its cell as long as it did: at most 1.14 s in three runs of `scripts/stalls.py`, and 1.12 s in 0.4. Two survivors that are killed together beside a dead server take 8.9 s, not 0.75 s (139).
- From 24 cells on, passes are renewed through a collector, in four new messages. That takes up to 0.5 s longer, and longer if collectors fail. With 72 servers, in one run each, a cell restarted in 3.3 s beside three dead collectors and in 11.4 s beside six, not in 1.0 and 0.9 s. Collectors that reached under half of the cells for 15 s stopped several cells for 9.7 s, where none had stalled.
  150 idle servers use 0.42 cores, 0.56 without collectors, and 0.30 in 0.4. A thousand use 3.3 cores, 21 without collectors, and 1.9 in 0.4 (133).
- Each write waits for two syncs in a row, not one (11). Values are copied once more for each read, and each page of the tree for each search (91). Tables of keys use a seeded hash (47).
- A leader looks up the size of each item that a write reads, and a write may wait 1.5 s for room in the log (56). Heavy writes get a quarter to a half of their rate while a server catches up, which it reports in a new message (62, 63). A request writes at most 512 keys. Large writes are throttled while a table has 16 MiB unsynced, which followers report in another new message, and a leader keeps up to 256 MiB of log for a follower that lags, if its disk has space to spare (62).
- With three cells or more, every read and write also waits for a word from two servers of another cell. From five cells on it waits for two cells, as in the rate above, and from seven for three. Before that fix, and the others of its time, that rate was 5,600. An upgraded server asks during an upgrade too, beside 0.3 in two round trips (98).
- A router asks the kernel for TCP's room before it writes a read behind other requests, and holds the read until there is some (23).
- `COMMAND`, `INFO`, `CLIENT LIST`, `SRANDMEMBER` with repeats and their like take turns on a gateway's thread, so they wait behind a flood of their kind (107).
- Scripts, `TTL` and `PTTL` are answered only by leaders (13, 81). `DBSIZE` is a whole scan: let monitors use `INFO keyspace` (93). A restore takes about three times as long (90).

**New waits,** each in place of a wrong answer. The log says why, and [the promises](../docs/promises.md#one-server-is-dead-and-another-restarts) list them.
- **After a cold start of the whole cluster, no cell serves until every cell has a leader,** or is written off. One server that doesn't return can cause this. The override ends it (27, 28).
- A cell that reaches fewer than half of the cells stops after 6 to 8 s. From nine cells on, each leader asks a little over half of the others for that, every 2 s. An upgraded cell does so during the upgrade too, and a write-off then takes 10 s longer (29). The followers of a leader that isn't upgraded yet answer in a new message (141).
- Three machines of which one is dead, one restarts and one is emptied wait for the override. An empty disk in a group without a leader waits for the coordinator, or for a server outside it (2, 3).
- A group waits for a former holder that is down, if another holder restarts during a `replace` (1, 7, 10). Two survivors that restart together wait 9 s for the third, and up to 4 s more after a pause (139, 140). A group that finds two histories waits for the operator (9).
  A restarted server that knows no leader yet readmits an excluded one up to 1.2 s later (179).
- Two old disks wait for the third if another server knows better, and a former holder keeps its disk until its successors release it, so not during an upgrade. Then a restart beside a dead server and an old program waits 9 s. Two old disks that run 0.4 or 0.3 are stopped by an upgraded third, also if one of them has been upgraded, and wait for the operator. During an upgrade one such disk beside a dead server waits up to 9 s more (9).
  A server that was replaced or excluded before the upgrade had ended may keep its disk until the operator moves it, and takes no new seat in that cell with it. Format 7 notes when a group left the earlier ones (9).
- A restarted host of the coordinator invites two empty peers, once another server has answered it (106).
- During an upgrade, `replace` of a running server is refused, and so is a transaction that 0.3 couldn't undo (6, 17). The drain of a cell that hosts the coordinator waits for the upgrade's end (6). `replace` is also refused beside an excluded server or a late checkpoint (61).
- An overridden cell that has recovered on a map that lacked a cell serves nothing during the recovery that joins the two maps. If both maps had it overridden as often, it needs the override again (180).
- `replace` of a server that has caught up is refused if every spare keeps a once readmitted disk that its group hasn't released. A heartbeat of version 7 lists such a disk twice (9).
- An overridden cell among several serves 10 s later. It also waits for the coordinator and every cell, if it may have given keys away, and for the end of an upgrade (31, 97). An override that never heard of an earlier one may have to be given again (97). An override counts as a readmission of all three seats (142).
  An override that waits for an upgrade's end must be given again if a peer that has greeted it restarts before the cell serves, unless the disks that it was shown were empty (145).
- `add-cell` waits, and a new limit, a price, `pause` and `resume` are `PENDING`, while any cell has two servers down. Moves pause after a rebuild or an override until every cell has reported (25, 31, 36, 37).
  While one server is down, `pause` waits for unused permits to come back, and is `PENDING` if they don't (185).
  A lower capacity is refused while a written-off server may hold more (96). A rebuilt coordinator changes no capacity until it has reached two servers of every cell, or written that cell off (109).
- `add-cell` and `drain` are refused if cells that haven't started would then outnumber the active ones, which could stop those (174).
- A cell that has never started waits for format 7, so a founder that dies in a cluster's first moment holds all cells up. Beside a running earlier release it waits only if two of its servers have restarted (105).
- A gateway or client without a cluster id serves nothing while two servers of another cluster of the same name call its coordinator's hosts. It keeps three more connections for that (92).
- The override stands in for other cells only after it has asked them for 2 s, and not if its cell still has a pass. So a write-off stops a cell that has served by their word since (147). One that an earlier release had doesn't stop its cell at the upgrade (148). A message and a log entry of version 7 each have a field for that.
- The override must be given again if both other servers restart before either has caught up (103). An emptied host of the coordinator asks its peers for a later map, which takes 0.25 s if there is no leader (100).
- A server that starts on a fresh copy of its folder waits until that is synced. A power cut used to lose it (102).
- After an `UNKNOWN`, that connection's commands on the key wait until a leader has fenced the write. Version 7 has two requests for that. During an upgrade, the connection is closed instead (16).
- Through a gateway of 0.3 or 0.4, a command that passes a limit fails the others on its key in that transaction or pipeline, with `FULL`. During an upgrade from 0.3, several commands on an item near its limit wait for other writes to it (17).
- A folder that missed its cell's last override, or its own last start with `--trust-own-disk`, must be started once without that before it can use it. The option waits up to a second for other servers to say so (5).
- A leader hands over after 0.8 s, not 2 s, if a gateway's packets to it are lost, or its replies, and then takes no read lease for about a second. One that neither follower answers waits 2.4 s before it campaigns again (74). Host names are looked up on threads of their own, so a silent name server stops no writes (69).
- Through a gateway of 0.3, a scan that meets a set fails, where it called the set a hash (94).

**Promises that are narrower than 0.4's.** In these, a wait or a refusal has replaced a wrong answer.
- An old or empty disk catches up by itself: not where two histories look the same. It then waits for another server, or for the operator (2, 3, 9, 127, 159, 165, 175).
- While a seat moves, another server may come back empty: not during an upgrade, nor if the successor has lost a disk too (1, 100, 115).
- Beside a dead server, both others may restart: together they wait 9 s, and an old disk may wait longer (9, 139).
- Queries that don't need a cell that is down go on: not if over half of the cells are down, nor after a cold start (27 to 29).
- Reads and writes go on without the coordinator: not in an overridden cell, nor in one with an empty disk and no leader (2, 3, 31).
- Reads stay in their zone, and go on without a leader: scripts, `TTL` and `PTTL` need the leader (13, 81).
- Fan-out counts every server that is asked: not those that only vouch for the one that answers, which may be in other zones (42, 98).
- A flush deletes each key: it stops half-way if its client may have left, or has sent over 32 MiB behind it (157).
- `KEYS`, `DBSIZE` and flushes cover a database of any size: pipelined behind a write, they fail after one deadline (158).
- A long pipeline succeeds on a healthy cluster: not those of its writes that have kept every reply back for a whole deadline (158).
- Writes wait up to 50 ms for each gateway's scripts on their key: they now also queue behind scripts that only read `TIME` (143).
- A failed write says which kind it is: the `incr` of django-redis and django-valkey gets a broken connection (134).
- A failed query gets an error: a lone scan with `COUNT` before `MATCH`, as phpredis sends it, gets a broken connection (184).
- A cluster serves as usual during an upgrade: some transactions and `replace`s are refused, a drain may wait, and a gateway of 0.3 can't scan a set (6, 17, 94).
- `init` on a cluster that exists prints its id: it also fails, if that cluster has taken in hosts that started empty (34).
- A setting is confirmed, and a capacity can be lowered: not while a cell has two servers down, nor beside a written-off server that may hold more (25, 36, 37, 96).
- The override makes a cell serve again: it may first wait for the coordinator, every cell and an upgrade's end, and may have to be given again (5, 31, 97, 145, 176).
- A lost coordinator can be rebuilt: during an upgrade that may take `--others-are-stopped`, and a cell that hadn't started must be written off (109, 159).
- A restore or an import goes on through elections and moves: it fails if a key changes or moves while its write is in doubt (155).
- A backup goes on through faults: it fails across an override, and needs every cell again at its end (111, 112).
- An import copies every hash: it skips and counts those whose fields have expiries (113).

These are narrower for other reasons: to prevent a crash or an outage, or because 0.4 promised more than it did.
- Writes are never refused for waiting: a command that waits for a gateway's memory is, after half its deadline (46).
- A client that waits for its replies is only slowed: among over 32 gateways and 24 cells or more, it may be refused while most cells are slow (75).
- A long script delays only those on its key: two that need over 12 MiB delay all others that do (46).
- Cells that are up go on: from 24 cells on, collectors that answer but reach too few cells can stop them (133).
- A new cell fills, and a drain ends: either is refused if cells that haven't started would outnumber the others (174).
- A spare takes a seat: it may be refused for its data address, or for a disk that it has of that cell (72, 164).
- A server's data address carries only routers' reads and writes: the coordinator calls it too, to try it (72).
- A disk needs three times the capacity: small items need up to nine times and 3 GiB more, and a cell says `FULL` early without that (45).
- A server takes up to 860 MB: it is 960 MB while a peer lags (62).
- A written-off cell's servers serve nothing again: they may if one is given the override, which is an open bug (147).

**Formats, and what to change.** The format version is 7. Upgrade from 0.3 or 0.4 as [the guide](../docs/operating.md) says.
- Version 7 adds messages and records for rejoining, passes, rebuilds, the override, a short disk and `--trust-clocks`. A data folder has a few more small files, which earlier releases ignore.
- A server whose `--capacity` or `--move-budget` is below its cluster's may now refuse to start (35). Whatever copies a data folder must run as its user, or as root (44).
- **Let servers reach all of each other's data ports, or none.** The coordinator calls a server there before `init`, `add-cell` or `replace` gives it a seat (72).
- Small items need [more disk than the guide said](../docs/sizing.md#each-server), and two short disks, or one beside a server that is down, stop a cell's growth (45). A cell uses at most 64 MiB for evidence (71).
- The shipped `server.toml` has a password file of its own, and `gateway.toml` needs the cluster's id. An exporter that reads the slow log needs the operator's password (53, 92).
- TLS takes only X25519 and P-256 for its key exchange (43). Scripts have no `coroutine` (20). `EXEC`'s error names a key that was written in part under `UNKNOWN` (15).
- The library's `Unsaved` has a new field, `in_part` (16). `HUDDLE.LOAD` has a new mode (90).

## 0.4.0 (2027-01-05)

[The benchmarks](runs/0.4-machines-120.md) say what it gains, and [the limits](../docs/limits.md) what it doesn't. 0.3 was never released; it is `a543db7`.

**Wrong answers and faults**
- A server that was paused for 30 s just as it began to copy a peer's table could keep old values for good, and serve them.
- A replaced server that hadn't heard so could revive its old group with one old or empty disk, and confirmed writes were lost. Its successor now waits until that can't happen.
- `Client::query` with the snapshot of an absent key could leave the router with a copy of another key that writes didn't revoke.
- `PTTL` could give more than was ever set, just after a key expired and was written again. A stalled leader could set an expiry too early.
- A cell that was drained while the coordinator was rebuilt during a write-off's recovery could be removed with its items.
- Floats that are hard to round no longer stop a cell. Keys that share a hash no longer stop backups, `KEYS` or a flush.
- Without a password, a gateway's dashboard answers only to `localhost` or an IP address, so that no web page can read it.
- The Rust client's writes fail with `Error::Unsaved`, which names the keys, if a change is refused, fails or has an
  unknown outcome. They used to return `Ok`; `write_each` still does. `fetch` of a hash is `Error::WrongType`, and no longer `None`.
- `backup` no longer writes into a `PATH.partial` that somebody else created. `import` works on a Redis that is over its
  `maxmemory`, and on one with fewer than 16 databases for a user without `INFO`.
- `SRANDMEMBER` and `HRANDFIELD` with a negative count are refused beyond a reply of 8 MiB. Before, a few could take a gigabyte.
- A refused `WATCH` aborts the next transaction, unless `UNWATCH` comes first. Before, it could run unguarded.
- A write that passes the size limit undoes all that its transaction does to that key. Before, `DEL` and a large `HSET` left nothing.
- A transaction that flushes a database and also uses it is aborted. Before, a key could be seen between the two.
- A written-off cell whose servers booted before all others served old values, and took writes that later vanished.
  Now a cell whose three servers have all restarted serves only once it has heard from other cells.
- One death while another server catches up, or during `replace`, no longer leaves the cell down for good. `replace` is refused beside
  a server that is behind or whose syncs hang. On three machines, both survivors of a death may restart, one with an empty folder.
- A death beside a `replace` that the coordinator never finishes no longer leaves the cell down.
- A restarted server whose last log entry was overwritten could fail to catch up while its cell had no leader.
- A change of a setting no longer makes servers wait for their disks, and an election on slow disks takes one try.
- A server waits up to 7 s for its predecessor's ports. A second machine with its `--id` no longer takes over when its peers restart.
  Servers that were started empty before a write-off become spares.
- A write waits for two disks, never for the third, and one slow follower no longer slows the other two. When all three disks are
  slow, the leader stays. Before, it handed over every few seconds, and reads stopped each time.
- Reads go on while a dead leader is replaced: its followers vouch for each other. Only keys with a write in flight wait for the election.
- A gateway or router that is offered too much, or whose network is full, no longer collapses. It goes on answering, and
  refuses old reads with `UNAVAILABLE`. Hedges have a budget. The metrics and the dashboard show [all that](../docs/gateway.md#overload).
- A pipeline of 100 MB that is sent before any reply is read is answered. Connections that haven't logged in can't get others closed.
- A paused gateway delays only writes to the keys that it has copies of, and loses its copies if that happens often.

**The peak**
- **A loud set is copied to the gateways at once,** and stays spread over the cells meanwhile. A copy that pays is updated after a write.
  `--copies` defaults to 10,000. In a busy cluster, a gateway keeps a cell's lease only while its copies pay for it.
- **A loud set that is also written no longer collapses its cell.** A busy leader revokes copies in batches, which delays writes to copied keys by up to 50 ms.
  Gateways wait for the new values, and followers send only so many readers to the leader. They also wait for a set's first copies, and ask even a slow leader for them.
- Ordered moves and drains slow the other moves. Before, the two could use up a minute's budget early, and all moves stopped until it ended.
- Sets go on gathering when every cell is busy, and busy cells even their load out by moving whole sets. `simulate --visit-micros` gives
  each modelled server a core and a queue.
- A follower holds a read for up to 20 ms while a write to one of its keys ends. Before, it sent the reader to the leader.
- A write costs a third fewer packets, and less of its leader's CPU. A leader syncs its own log ten times a second while both
  followers' disks keep up, and it shares one connection with each.
- Routers avoid a busy leader, even if they seldom read its cell, and one behind which their own writes are queued.
- **No all-to-all feed.** With more than 16 routers, each hears of moves from one *relay*, a follower that merges every cell's news, and leaders send it none.
- **A gateway is one router to the cluster,** whatever its `--threads`: they share hints, copies, leases, feeds and what is known of leaders.
  `--copies` and `--hint-bytes` are now for the whole gateway. In the library, `Client::sibling` does the same. The threads read copies side by side.
- **Mirrors.** In a cluster with more than 64 gateways or library clients, a few servers hold leased copies of best-sellers and loud sets,
  and answer for them in one visit (`--mirrors`). `simulate` models them, and `explain`, the metrics and the dashboard show them.
- `SLOWLOG`, with each slow query's fan-out, its round trips and the server that it waited for longest.

**Defaults**
- No cell gathers much more than 1.75 times its share of the keys, so pipelines that merge many users' pages no longer end on one cell.
  The workloads `merged` and `unrelated` model them, and `simulate` reports `most_shares`.
- A set that gateways were wrongly advised to copy is gathered all the same, after a few hundred reads. Before, the copies hid it for good.
- Among few cells, nothing moves while stray keys keep every visit, and learning is paid for only out of what is saved after moves.
- **`simulate` plays a `MONITOR` capture by its own clock,** with a cluster's defaults. It takes one capture for each node of a Redis
  Cluster, and joins the fragments of each query. The verdict names what limits the gain and the commands that Huddle lacks, or says why it can't tell.
- `--move-budget auto` is the default, for a cluster and for `simulate`: 7,500 a minute for each server in a cell, and at least 60,000.
  An upgraded cluster keeps its number until `huddle admin move-budget auto`. In Rust, `Settings::move_budget` is a `MoveBudget`.
- The status and the dashboard say when the budget or the capacity holds the gain back, and give the command that raises it.

**Coming from Redis Cluster**
- **Lua scripts on one key** (`EVAL`, `EVALSHA`, `SCRIPT`), **`WATCH` of one key,** and **sets**, which backups and imports carry.
  They work once every server runs 0.4. A gateway of 0.3 calls a set a hash, and can't back it up.
- **`huddle gateway --cluster-mode`** lets clients of Redis Cluster connect, and gathers their reads. It refuses an `MSET` or `MULTI` that
  writes several keys with one `{tag}`, unless it has `--loose-tags`. `--advertise` sets the address that clients are given.
- `CLIENT LIST`, `CLIENT KILL`, `MONITOR`, `COMMAND GETKEYS`, and `INFO commandstats`. `INFO errorstats` counts every error.
  Each command that Huddle lacks is logged once, and counted in `huddle_unsupported_commands_total`.
- A gateway that can't reach its cluster says why within half a second, in its log and in its errors.
- `import` copies a whole Redis Cluster from the address of any node. `--one-node` is the earlier behaviour.
- A command that reaches a Redis in place of a gateway says so at once.

**The Rust client**
- `get`, `mget`, `set`, `mset`, `set_if`, `del`, `hget`, `hset`, `incr` and `expire` take strings and iterators. They replace the old `set` and `delete`.
- `order`, `move_to` and `flush_all` are behind `client.admin()`. `Change::set_if` and `delete_if` replace `when`, which could panic.
- It has [a README](../crates/client/README.md), can be packaged, and no longer depends on a web server. `Error` and `Options` are `#[non_exhaustive]`.

**Documents**
- New pages: [concepts](../docs/concepts.md), [limits](../docs/limits.md) and [the Rust library](../crates/client/README.md). [Sizing](../docs/sizing.md) now has formulas. Logs of runs are in `journal/runs`.

**Checks**
- `huddle bench --surge` and `--loud` double the rate, and turn one set loud, at set times.
- The short audit in CI also asks servers who owns each key, delays packets, overlaps faults, and counts fan-out while a gateway is cut off. Half of it runs without root.

**Removed**
- `huddle audit`. `checks/independent-audit` is now the one audit of real processes.
- The rivals `triples`, `at-once` and `groups` of `simulate --policy`; their figures stay. The other rivals, and all but the six reference
  workloads, still work but are left out of `--help`.
- Ten scripts that each served one decision. `scripts/compare.py --rows builds` compares builds.

## 0.3.0 (a candidate, `a543db7`; never released)

The wire and disk formats have changed, so 0.3.0 refuses the processes and folders of 0.2.0, and leaves
the folders as they are.

**Founding and upgrades**
- **A new cluster needs `huddle init`, once.** `huddle server` never founds one; `huddle up` is unchanged.
  Before, three servers on empty folders founded a second cluster, and saved keys read as absent.
- A cluster has a random id, on every folder and in every handshake. Before, one folder from an earlier
  cluster of the same name could overwrite two good ones. Gateways take `--cluster-id`.
- From this release on, a cluster is upgraded one server at a time, while it serves. `huddle status`
  shows the format version, and the servers that an upgrade awaits.

**Placement**
- An item moves when the visits that it will still save pay the price of a move. The cluster learns how long
  sets last, for each size and rate of query, and a short budget goes to the moves that will save most.
- **The cluster measures the price of a move** from its servers' CPU time; 0.2 assumed 4 visits. `--move-price` and
  `huddle admin move-price` override it. The status, the metrics and the dashboard show it, and the visits
  saved less the cost of moves.
- Routers choose among a cell's replicas by their CPU, so a leader serves fewer reads than its followers.
- Moves are paid for out of what moves have saved, so on any traffic the total stays within 2% of hashing,
  after a first allowance. The budget is spent evenly through the minute.
- While heavy traffic saves too little to pay for counting rent, placement learns from a sample of the sets,
  and widens it as they gather. The status and the metrics have it as `observed_share`.
- **`--read-limit auto` is the default:** a cell whose CPU is busy and well above the mean sheds load. `off` is
  0.2's default, and `1.5x` is a multiple of the mean. The CPU that the network takes outside the process counts too.
- **Copies are on by default,** 2,000 for each router, and a set that is too hot for one cell is copied.
- Best-sellers no longer pile up at one cell, whose leader then set the cluster's peak. With hundreds of routers
  that costs about one more server a query. A leader sends its feed to 32 routers at a time.
- `huddle bench` takes `--ramp`, `--draw-part`, `--scattered` and `--histograms`, for runs across many machines.
- `huddle simulate` reads `MONITOR` captures, CSV, gzip and standard input, says how it understood them, and
  opens with a verdict. It takes `--move-price`, and reports the visits saved. Before, it took any file for a trace.
- New workloads: `bazaar`, and models of five services.

**Moves**
- A move has a new protocol, in which many moves share each log entry and each frame. A scattered item
  costs a tenth of the entries and syncs that it did.
- A move that a write cancels is retried at once. Before, its cell offered that target nothing for a second.
  Items that are read very often also wait less for their rounds.
- A cell that is serving reads takes items in at a quarter of its inbound rate, so that a storm of moves
  hardly shows in its reads.
- `HUDDLE.MOVE` ends with the leader that took it, unless the items were already released. To a cell that
  is down it answers 0, where it answered `UNKNOWN`. It is no longer refused in the first second of its target.

**Reads**
- A server answers reads on several threads: `--threads`, by default its cores up to 8. `huddle up` shares
  the cores among its servers.
- Values that are read together come to lie together, on disk and in the cache, and a hot one is found
  without a search. A value of 2 KB takes about 3 KB of disk under steady overwrites, where it took 4.2.
- A read, write or move that needs the disk no longer holds up the others, or the server's leases.
- A look-up of an absent key checked its neighbours' whole values, so one `DEL` could stop a server for
  many seconds.

**The gateway**
- A pipeline is a query: reads that a connection sends together, or inside `MULTI`, are gathered and
  counted as one. `EXISTS` now teaches placement too.
- It has Redis 7's commands for strings, counters, hashes, expiry and scanning, `SELECT`, and a fuller
  `INFO`. Django, Feast, node-redis, Keyv and the Prometheus exporter work unchanged.
- `MULTI` and `EXEC` are atomic for each key, never across keys. `--strict-multi` refuses any that spans keys.
- The dashboard shows latency percentiles, errors, and a warning of uneven load.
- An error could name a key that an `MSET` repeated and had written. Writes after a refused `SELECT` went
  to database 0. Clients that never read could take gigabytes. All three are fixed.
- A glob pattern is at most 1,024 bytes. A pipeline may hold about 100 float commands for one key, and
  its writes stop being sent once their results fill the gateway's buffer.
- One command's values must now fit in a thread's share of `--buffer-bytes`: 64 MiB with four threads.

**An operator's slips**
- A second machine with a running server's `--id` is ignored. It used to vote, and reads could be old.
- `--trust-own-disk` lapses once the cell serves. A server that missed it can't undo later writes, and a
  coordinator that it took back in time refuses orders until it is rebuilt.
- A gateway asks its seeds again if no address in its map works, and checks a quiet leader before a write.

**Items**
- Keys can expire, hold hashes or counters, and belong to one of 16 databases. An expired key never
  comes back, whatever the clocks do, and a cache keeps its placement through expiries.
- The client library has `query`, `Change::run`, `scan`, `keys`, `key_count` and `flush_database`.
  `Change` now holds an `Edit`, and `Written` is no longer `Copy`.
- The simulation has a second workload (`--workload commands`), and the audit has more clients, for these.

**Routers and gateways**
- Reads avoid a server that is slow, and not only one that is dead.
- `huddle gateway --domain` keeps reads in the gateway's zone while the replica there is well.
- A gateway has up to 8 threads by default, and needs less CPU when each has many connections.

**Drains and recovery**
- A drain moves the coordinator off its cell's servers, fills the other cells by their room, and can be
  cancelled (`huddle admin cancel-drain`). A handover no longer reads values, which could stop a cell.
- While a seat of the coordinator moves, another host may die or lose its disk: the new holder copies the former one's.
- `huddle admin replace` is refused if another server of the group has only just died.
- `huddle admin write-off` and `huddle admin rebuild-coordinator` are the way back from losing a whole
  cell, or the coordinator, for good.

**Metrics**
- Three have plainer names: `huddle_pilots_total` is now `huddle_queries_sampled_total`, `huddle_server_links` is
  `huddle_server_outbound_connections`, and `huddle_server_callers_cut_off_total` is `huddle_server_connections_cut_off_total`.

**Installing and contributing**
- `cargo xtask dist` makes a stripped archive and a Debian package, with systemd units, completions and manual
  pages. There is also a container file, which has not been tested. The minimum Rust version is 1.95.
- `cargo xtask` also runs the checks (`ci`, `tidy`), the fault simulation (`sim`) and coverage-guided fuzzing (`fuzz`).

**Data in and out**
- `huddle backup` saves a running cluster to a checksummed file. `huddle restore` checks the whole file,
  and then writes it to a cluster of any size; with `--only-missing` it refills a cell that was written off.
- `huddle import` copies strings and hashes from a running Redis, and counts what it had to skip.
- `huddle status` shows an order as soon as it is confirmed. Before, it could lag behind.

**Disks**
- A lost write or a flipped bit in a running server's table could give an old value, or a false "absent", until its next start.
  Each page of the table's tree now has a checksum in memory, and a read or a write that meets damage restarts the server.
- The log's folder could grow without limit until the server restarted. Entries that a purge had copied are now deleted.
- A kill or a full disk as a log file was created lost the disk at the second restart, often on all three
  replicas. A power loss after a failed sync or a kill could lose acknowledged writes too. The real store
  is now tested with a crash at every file operation.
- A power cut to all servers soon after seats or addresses had changed could stop the coordinator for good. Such maps are now synced.
- A disk that is given up is kept until its replacement has caught up, and `--trust-own-disk` uses it.
- A failed sync or a full disk stops a server with the reason and exit code 1, not a panic or SIGBUS.

**Faults of one server**
- Once a server has been dead for 10 s, its cell survives a restart of either other, or both, and seats a spare.
- A server can restart while another's syncs hang.
- A leader that the gateways can't reach hands over. A write to a leader that has been replaced ends as
  `UNKNOWN` after 1 s, not 3.
- A server whose syncs hang no longer stalls the other two. A leader doesn't wait for its own disk.
- The server that gives a rebuild no longer grows meanwhile, and reads the copy on a throttled thread.
- `scripts/stalls.py` measures the stall of each fault: 1.23 s at worst.

## 0.2.0 (2027-01-04)

The wire and disk formats have changed, so 0.2.0 refuses the processes and folders of 0.1.0. Upgrading
a cluster from 0.1.0 is not supported.

**Placement**
- Ledgers learn whether their bets pay, and buy earlier or stop. A short budget goes to the moves
  with the best expected gain. Busy cells shed load, and full ones price their space.
- Routers can keep leased copies of items that no one cell claims (`--copies`).
- A gateway that starts loads the hints of the items being read first, so a table that can't hold
  every displaced item still gets the right ones.
- `huddle simulate` has five rival policies, harder workloads, and an HTML report. `--causes` says
  why queries touch more than one cell, and `builtin:drawn` is a new workload for each seed.
- Small clusters move fewer strays, and an item that keeps moving must rest between moves.

**Speed**
- All three replicas serve reads by default, with hedging.
- Values go from the table's memory map to the socket without being copied.
- The entries of moves share syncs, and moves give way to reads under overload.
- A storm of moves slows its target's reads less. Sources ask before they send many values, moves
  are smaller, and they are applied a few at a time between reads.
- A read that misses the kernel's cache asks the disk for all its values at once.

**Fixes**
- A cell with cold caches could stop answering under load. Servers now keep their leases under a
  backlog, and refuse reads that have waited too long (`huddle_server_requests_old_total`).
- A bulk load could keep a replica from ever being rebuilt. Writes are now slowed for it.
- A server could hold more than a capacity that had just been lowered. A lower capacity is now
  confirmed only once every cell has accepted it, and is refused below the most that any has ever held.
- A lower budget was shown as in force while permits already out could still pass it. It is now
  `PENDING` until they can't.
- `HUDDLE.MOVE` and `HUDDLE.ADMIN` said `UNAVAILABLE` when they might have taken effect. They say `UNKNOWN`.
- TLS handshakes swamped a large cluster as it started. `huddle certs` now makes P-256 keys, the key
  exchange is X25519, and a slow handshake is given longer. Older certificates still work, more slowly.
- Under TLS, a write could be sent twice, or reported as not applied when it had been.
- Frames between servers now carry a checksum: a damaged one could poison a log.
- A server whose table is damaged under it starts again, instead of dying without a word.
- Several ways for a drain, a handover or a new cell to get stuck. [The journal](bugs.md)
  lists every bug.

## 0.1.0

The first whole Huddle: cells on Raft, moves within a capacity and a budget, rent-or-buy placement,
the router, the gateway, the benchmark and the demo. See [its figures](first-version.md).

## Skipping releases

These are the steps of 0.7, 0.6, 0.5 and 0.4, for somebody who skips those releases.

### Of 0.7.0 (2027-01-10)

Each server's first start reads the head of every record once.

| if you use | do this |
|---|---|
| expiries | Check in `huddle status` that no clock is off. |
| `capacity` in `server.toml` | Rename it to `founding-capacity`, unless you mean it as that server's own limit. |
| `backup`, `restore`, `import`, `verify` or `export` | Use the program of the gateway's release. |
| `import`, `verify` or `export` as a Redis user | Give that user [the rights that show failovers and evictions](../docs/coming-from-redis.md#what-an-import-copies), and `+time` for `export`. |
| `DEBUG` on Redis beside those tools | Pause it, or they fail. |
| `import --prune` | Add `--prune-up-to KEYS` if it may delete over a fifth of a database. |
| `import` from a Redis that evicts | Add `--allow-skipped`, because evicted keys now count as skipped. |
| HTTP, with `default` turned off or lacking `+info` | Make a user with `+info` for it. The dashboard names keys only with `+huddle.hotkeys`. |
| `HUDDLE.MOVE` or `HUDDLE.BUNDLE` as a user | Give that user the keys' patterns. |
| `huddle recover --apply` in a script | Allow it more time, since it waits until every cell serves. If another cluster's server has a lost one's address, give `--cluster` and `--strangers`. |
| `huddle status` | Expect it to exit with 3 if a disk needs space, or if `--domain` has only one or two names. |
| `CONFIG SET`, `ACL SETUSER` or `ACL DELUSER` in `MULTI`, before a command with keys | Send it before `MULTI`. Such a transaction is now aborted, where it ran out of order. |
| a capacity below 10000 without a unit | Give the unit. |
| a service manager | Allow a server 135 s to stop, and let it exit before you start it again. |
| redis-py 8 with pipelines of over 32 MiB | Give the gateways a writable `TMPDIR`, where the rest of such a pipeline waits. |
| `huddle init` | Name only running servers as seeds, since it waits for each. Stop an earlier cluster's gateways first. |
| `backup --run` | Let its command save every shard, or it now fails. |
| `FULL` from `EXEC` | Expect `EXECABORT` if the transaction passes a limit. `FULL` now always means a lack of room. |
| pipelined writes that belong together | Use `MULTI`. If they all get `UNKNOWN`, a later one may now be applied without an earlier one. |
| clocks that you set back by over 5 s | Wait as long, or run `huddle admin accept-clocks`. Until then, commands that could contradict earlier answers get `UNAVAILABLE`. |
| `SELECT` before `AUTH` | Send `AUTH` first. Any refused `SELECT` now leaves no database selected. |
| over 512 MiB of unfinished writes in the library | Await some first, or raise `write_bytes_max`. |
| the library's `begin_flush` | Call `prepare_flush`, `mark` and `finish`. |
| the library's `query_strings` or `query_replies` | Pass `false` for `is_medley`. Every query is a snapshot. |

### Of 0.6.0 (2027-01-09)

Replace any dead server before you stop the cluster.

| if you use | do this |
|---|---|
| any gateway | **Give it `--cluster-id`,** with the id that `HUDDLE.CLUSTER` returns and each server logs, or `any`. |
| `--strict-multi`, `--loose-tags`, `--trust-clocks` or `--mirrors` | Remove them. Bundles replace mirrors, and their metrics are named `bundle_`. |
| `--reads quorum` | Say `--reads leader`, which it now means. |
| any server | Leave it 1 GiB more memory for bundles, or set `--bundle-memory`. |
| `--trust-own-disk`, `admin rebuild-coordinator` or `admin write-off` | Use [`huddle recover`](../docs/recovery.md#recovering). Also run it once if an earlier `--trust-own-disk` makes the status say `NEEDS-RECOVERY`. |
| a server's `--password-file`, without `--certs` or `--insecure` | It now guards all the server's ports, so give it to gateways, `init`, `recover` and `bench --direct`. |
| `--evidence-bytes` | Double it, because half now goes to bundles. |
| `restore`, `import` or `bench` over existing keys | Add `--replace` to overwrite them. |
| `import` | Add `--allow-skipped` if it may leave keys behind. A replica or a cluster needs [more rights](../docs/coming-from-redis.md#what-an-import-copies), and a replica's primary must be reachable. |
| `simulate` or `bench` | Give `--format` for an ambiguous log, and split queries of over 65,536 keys. Give `simulate --copies 10000` for a trace whose catalogue has its real size. |
| `huddle status` in a script | Expect [exit codes 3 and 4](../docs/watching.md#the-status), or use `--json`. |
| the JSON fields `overrides` or `histories` | Read `generation`. |
| `admin replace` | It waits until the spare has copied the cell, unless you add `--now`. `HUDDLE.ADMIN REPLACE` says `PENDING` after 10 s. |
| the keys in long errors | Read [their positions](../docs/gateway.md#errors). An error takes at most 4,000 bytes, or 250 for `EXEC`. |
| a command on a whole database inside `MULTI` | Put it before or after all commands on named keys. |
| Lua's `getfenv` or `setfenv`, or an unknown `#!lua` flag | Remove them. |
| an unknown user name, a password with a space at either end, a seed without a port, or a `~` path in a configuration file | Change it, because each is now refused. |
| the Rust library | Set `Options::cluster_id` or `takes_any_cluster`, and remove `trusts_clocks` and `Mirrors`. Use `Reads::Leader` for quorum reads, `Security::Password` for a server's password, and the crate `huddle-admin` for `admin`, `status` and `explain`. |
| the library's `write`, `mset` or `del` | They are now atomic, on up to 65,536 keys and 64 MiB. Use `write_each` to let keys succeed separately. `Unsaved::in_part` and `after_writes` are gone. |

### Of 0.5.0 (2027-01-06)

It fixed lost writes and wrong answers, and its reads stopped relying on clocks. If you come from 0.4 or 0.3:

- Let servers reach all of each other's data ports, or none.
- Check that no server's `--capacity` or `--move-budget` is below its cluster's, and that small items have [enough disk](../docs/sizing.md#disk-space).
- Copy a data folder as its user, or as root. Give the operator's password to an exporter that reads the slow log. The shipped `server.toml` names a password file of its own.
- Let monitors use `INFO keyspace`, since `DBSIZE` is a whole scan.
- TLS clients must offer X25519 or P-256.

### Of 0.4.0 (2027-01-05)

It added scripts, `WATCH`, sets, `--cluster-mode`, mirrors and `SLOWLOG`. If you come from 0.3:

- Run `huddle admin move-budget auto` to get the new default. `--copies` and `--hint-bytes` now count for a whole gateway, and not for each thread.
- `import` copies a whole Redis Cluster unless it is given `--one-node`. `huddle audit` is gone, as are the policies `triples`, `at-once` and `groups` of `simulate`.
- A dashboard without a password answers only to `localhost` or an IP address.
- In the library, a write that wasn't saved fails with `Error::Unsaved`, and `fetch` of a hash with `Error::WrongType`. `mset` and `del` replace the old `set` and `delete`,
  `Change::set_if` and `delete_if` replace `when`, and `Settings::move_budget` is a `MoveBudget`.

### Of 0.3.0 (never released), 0.2.0 (2027-01-04) and 0.1.0

0.3, which is commit `a543db7`, added `huddle init`, hashes, expiry and backups. The folders of 0.2 and 0.1 can't be upgraded.
