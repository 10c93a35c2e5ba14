# Walks through the code, and every invariant

This is the code as it stood on the way to 0.6, and much has changed since. [The architecture](../ARCHITECTURE.md) has today's invariants and words.
Paths are inside `crates/`.

## One query

1. A connection's state machine makes one query of the reads that its client sent together (`redis/src/pacing.rs`, `redis/src/connection/cutting.rs`).
   Busy connections take turns, and under lasting overload their old reads are refused (`gateway/src/backlog.rs`).
   No batch begins until it has reserved its memory (`gateway/src/budget.rs`).
   The client's one task hands each query to its router (`client/src/driver.rs`).
2. The router admits the query once there is room under a limit that follows the delay (`router/src/overload`).
   It answers what it can from its copies, once their owners or a *panel* have shown no *fence* (`router/src/operation/query/loans.rs`). Among many routers, it asks one mirror for much-read items
   that it has none of (`placement/src/mirrors`). It aims each other key at the cell that its hint
   names, or else at its home (`router/src/operation/query`). With few hints, it first asks one
   home, and tries the other keys where that home's turned out to be (`router/src/operation/sampling.rs`).
3. It sends each cell one request, to whichever replica looks least busy (`router/src/cluster.rs`). It
   prefers one in its own rack or zone, and avoids one that has been slow (`slowness.rs`). A query that asks four cells or more
   spares their leaders.
   The request carries a summary of the whole query: which cells it touches, and its *anchor*, the
   cell where its items should gather (`placement/src/planner.rs`).
4. The server takes the frame (`server/src/data_port.rs`). If the values aren't in the kernel's cache,
   a pool of threads fetches them first, while other requests go on. Reads that have waited too long
   are refused, and none may keep peers' messages waiting (`fairness.rs`).
5. The read waits until a peer has vouched for this server. One such *check* serves all the reads that wait, and relies on no clock
   (`cell/src/reading/checks.rs`, `replica/src/read_checks.rs`). Only for a router that trusts clocks does the server read its clock instead, and answer if its lease
   (`replica/src/leases`) holds. With `--threads` above 1, a reading thread answers either kind, from the state that the node published last (`server/src/readers.rs`).
6. The cell looks each key up (`cell/src/reading`): in recent changes, then in a cache of where lately read
   values lie, and only then in the file's tree. Pages and values are copied from the file's memory map, and
   values that are often read together are packed together there (`store/src/table`). Each copy is
   compared with its checksum before it is used. The answer is a value, "absent", or a redirect.
   If a follower's log is about to change a key, the read waits up to 20 ms, and is then told to ask the leader, unless too many are
   (`cell/src/reading/waiting_reads.rs`).
7. The router follows redirects (`router/src/operation/key_search.rs`), those to one cell in one request
   (`redirects.rs`), and, within a budget, asks another replica if one is slow (`router/src/router/sweep.rs`).
   At the deadline, the query fails and names the keys that are left.
   It passes answers on only once up to four cells have answered it or a sibling since the query began, and *pings* those that are lacking (`router/src/router/guard`).
   Each reply says which entry last changed its keys. If the router had heard of all those before it asked (`router/src/progress.rs`), the answers are a snapshot.
   Otherwise it asks the other cells what has changed, in another *round*, and at last has leaders *hold* the keys still (`router/src/operation/query/rounds.rs`, `cell/src/read_holds.rs`).
8. Afterwards the summary reaches the leader's *ledger* (`cell/src/evidence.rs`), which charges each item
   *rent*: the requests that it would have saved in another cell (`placement/src/ledger/observe.rs`).
   While heavy traffic saves little, only a sample of the sets pays rent (`placement/src/market/sampling.rs`).

## One write

Every write is a *commit*: steps on any keys, which take effect whole, once, and at one instant (`wire/src/commit/mod.rs`). First, one whose keys are all in one cell:

1. A connection makes one commit of the writes that its client sent together, and begins nothing else until that has ended (`redis/src/connection`).
   The router finds each key's owner as for a read, gives the commit an id, and sends it to that cell's leader
   (`router/src/operation/commit`). Large writes go a few at a time, oldest first (`router/src/write_windows.rs`).
2. The leader checks the limits, and revokes the keys'
   copies, in a batch if it revokes many (`cell/src/copies/batch.rs`). The write waits outside the log until those are given up or their holders fenced (`cell/src/copies/waiting_changes.rs`),
   until the log holds no more work than can be applied in a moment (`cell/src/backlog`), and until no other commit or script holds its keys (`cell/src/committing/gate.rs`). It then becomes a log entry (`cell/src/writing`).
   While a peer that is catching up loses ground, or a table is half full of unsynced changes, the leader takes fewer (`replica/src/replica/proposals.rs`).
3. The replica sends the entry to its peers (`replica/src/replica/leader.rs`; a long string has gone ahead, in `replica/src/parcels.rs`) and to its own disk
   (`replica/src/log/writer.rs`). Entries that wait together share one sync (`store/src/log.rs`), which a second one seals (`log_seal.rs`). A follower
   acknowledges after its sync. The leader syncs only with its pings, unless a follower is late: then it syncs at once, and asks
   that one what it holds in memory (`replica/src/stragglers.rs`).
4. Each replica notes the entry's keys as pending (`cell/src/pending.rs`); a follower does so as it
   acknowledges, and then makes their readers wait.
5. The leader applies the entry when it is committed, and every follower with a lease
   has it. Followers apply only what the leader has applied
   (`cell/src/applying.rs`). After a long turn of applying comes one that only sends, so that pings get through.
   Holders whose copy had paid are sent the new value (`cell/src/reading/refilling.rs`).
6. The steps run only now, since other entries may have landed first. Ownership, expected versions and the capacity are judged with them (`cell/src/state/commits/running.rs`).
   The outcome is recorded under the commit's id (`outcomes.rs`), and is the reply. While a disk is short of space, and the other two aren't both sound, the leader
   gives the entry no room to grow (`cell/src/space.rs`, `store/src/table/space.rs`).
7. Later, a checkpoint makes the table durable, and the log is trimmed (`replica/src/log/checkpoints.rs`). The key's leaf is rewritten later still, with its neighbours' changes (`store/src/table/sweep.rs`).

The router repeats the request until it hears an outcome, and any repeat gets the recorded one. Shortly before the deadline it asks for a cancellation instead.
So the outcome is unknown only if the cell stays silent. The router then goes on asking, and the connection holds its later commands on those keys back (`redis/src/connection/doubts.rs`). Commands fail at once while they need a cell that has missed a deadline (`router/src/outages.rs`).

A commit on several cells, or a large one, is cut into *shares*, and takes a two-phase commit (`wire/src/commit/shares.rs`). No key moves. Words in capitals are log entries.

    other cells                 router                 deciding cell
    PREPARE  <--- Prepare -----
             ---- Done ------->
                                ---- Decide ------->   DECIDE
                                <--- Done ----------
    SETTLE   <--- Settle ------

- **Prepare** runs a share's steps, stores their result aside, takes its room, and locks its keys. A locked key doesn't move or expire, and its readers wait (`cell/src/reading/locked.rs`).
- **Decide** runs the last share as above. *Applying it is the instant of the commit,* and the client is answered.
  It also fixes the commit's time of day, at which every share must hold (`wire/src/commit/times.rs`).
- **Settle** applies or drops a share. If the router is silent or gone, the share's cell asks the deciding cell, which cancels the commit unless it has decided (`cell/src/committing/verdicts.rs`).
  So does a cell in which an older commit waits for the share, which prevents deadlock and starvation (*wound-wait*).

## Types, expiry and scans

An item is a string, a hash or a Redis set, and may have an expiry. Only the crate `commands` looks inside it. A command is one row and one function there, in its type's module.
It travels as *steps*, each with one key, the command's number and its other words (`wire/src/step.rs`). The owner runs them on an overlay, which it drops if they pass a limit.
A database is a prefix of the key, and so is the mark by which a `{tag}` chooses its slot (`wire/src/keyspace.rs`).

A Lua script runs in a child process of the gateway, on records that the gateway reads as they are needed. Its changes are committed with the versions that it saw, and after a conflict it locks its keys first
(`script/src/attempt/mod.rs`). Commands such as `RENAME` take the same way. `WATCH` makes a transaction depend on its keys' versions (`redis/src/session/watching.rs`).

An item expires only by a delete in the log, which the leader proposes (`cell/src/expiry.rs`). A scan
asks homes for their keys in the order of hashes (`cell/src/listing.rs`, `client/src/keyspace.rs`).

## One backup

`huddle backup` has all cells stop taking moves, and then hold commits back together for a moment. Each logs a *cut*, and from then on keeps the old value of whatever it changes
(`wire/src/backup.rs`, `cell/src/state/backup.rs`). The tool then reads each cell's items as they were at its cut, side by side (`tools/backup/src/backup.rs`).

## One move

When the ledger expects an item to save more than the *price* of a move, it bids for a permit
(`placement/src/ledger/gather.rs`). The coordinator measures that price from the CPU time in servers'
heartbeats (`placement/src/costs`). The bids go in the cell's regular *report* to the coordinator
(`coordinator/src/bids.rs`), and the highest of all cells win (`placement/src/market`).

The item's owner, the *source*, then offers it to the *target* cell. This is a two-phase commit in which
the target prepares (`cell/src/leader/incoming`) and the source decides (`cell/src/leader/outgoing`).
Arrows are messages between leaders (`wire/src/moves.rs`), and words in capitals are steps in that cell's
log (`cell/src/state/command.rs`).

    source                        target                     home
            ---- Ask --------->
            <--- Invite -------
            ---- Offer ------->   STAGE
            <--- Staged -------
    RELEASE ---- Settle ------>   SETTLE
            <--- Settled ------
            ---- Repoint --------------------------------->  REPOINT
    CLOSE   <--- Repointed -------------------------------

- **Offer** carries values and their versions. It is at most 128 items or about 32 KB, so that reads
  wait little for it. No log holds it, and it may be given up.
- **Ask** and **Invite** let the target take large offers in turn, at its inbound rate
  (`invitations.rs`). They promise nothing, and a small offer skips them.
- **Stage** holds the items that fit, and numbers the move. They count toward capacity, and aren't
  served. The target now asks the source for a decision until it has one.
- **Release** spends a permit on each item that still has its version, and turns it into a pointer.
  *Applying it is the instant at which ownership changes.* An item that was written meanwhile stays.
  Releasing nothing cancels the move.
- **Settle** adopts what was released, and drops the rest. Until then, the source's redirect carries
  a *proof* of the Release, on which the target serves the staged item. A router keeps proofs for two seconds
  (`router/src/proofs.rs`). After the Settle, the target's feed tells routers, through relays if they are many
  (`node/src/relay`, `router/src/relay.rs`).
- **Repoint** updates the home's pointer, if the epoch is higher. **Close** drops the source's.

No client waits for these steps, so a cell gathers those of many moves into one log entry, a *round*
(`cell/src/round.rs`), and its messages to each other cell into one frame (`outbox.rs`). Every step may
be repeated, so a new leader resumes from the state alone.

Operators' moves use the same protocol, and so do *evictions*: moves out of a cell that is too full or
too busy. So does a *handover*, which carries some slots' pointers to a new home when a cell is added
or *drained* (emptied for removal). Their items then follow by ordinary
moves (`cell/src/leader/homing.rs`). `coordinator/src/draining.rs` has the steps of a drain, and
`recovery.rs` beside it those that follow the loss of a whole cell.

## The invariants

| what always holds | what keeps it |
|---|---|
| A cluster is founded once, by `huddle init`. Only servers with its random id exchange entries, maps or requests. | `node/src/identity.rs`, `init.rs`, `net/src/hello.rs` |
| A server listens to one machine for each id at a time. | `node/src/duplicates.rs` |
| Programs with no format in common exchange only the handshake, and a folder's version covers all that it holds. | `wire/src/version.rs`, `coordinator/src/upgrading.rs` |
| A damaged, missing or old page of a table is never answered from: the server restarts, and gives that disk up. | `store/src/table/page_checksums.rs`, `inspect.rs`, `server/src/disks.rs` |
| An entry is applied only once two disks have synced it, and is never lost. | `replica` |
| After *any* start, a replica joins no quorum until it has caught up with both peers, or with one if those two have excluded the third, or that one and the seat's former holder saw the seat move. It can't tell whether its disk is old. | `replica/src/catch_up/rejoin.rs`, `exclusion.rs` |
| A process whose seat another has had meanwhile rejoins. A disk that went on in a revived old group stops at the proof, and no sound disk takes its log. | `replica/src/lineage.rs` |
| Two replicas that have both restarted never go on without the third. | `replica/src/replica/rejoining.rs` |
| A group starts only from a seed, and no replica of a cell runs until the map calls it active. | `replica/src/replica/seeding.rs`, `node/src/replicas/new_cells.rs` |
| A former holder's disk is deleted only once all three present holders have released it. | `replica/src/replica/farewells.rs` |
| An empty disk answers only once its seat is confirmed, and a seat's new holder only with a position that covers the former one's. | `replica/src/replica/greetings.rs` |
| A seat's new holder is answered only once the former holder can't revive the old group with one old disk. | `replica/src/replica/succession.rs` |
| A server answers only routers of its own generation. | `node/src/node/requests.rs` |
| With three cells or more, a router believes no cell alone, and serves only while half of them have answered it in the last 8 s. A mend outwaits that. | `router/src/router/guard`, `coordinator/src/recovery.rs` |
| Servers of two generations exchange only maps, and a server enters a generation only by the charter of its plan. | `node/src/node/generations.rs`, `recover/src/procedure.rs` |
| A salvaged cell moves nothing and serves nothing until the mend has taken from it what it gave away. | `cell/src/state/reconciling.rs`, `coordinator/src/recovery.rs` |
| No added cell holds anything until a survey would be sure to know of it. | `coordinator/src/spread.rs` |
| No lease outlasts its grantor's, and no leader is elected while one lives. | `replica/src/leases` |
| Unless a router trusts clocks, no owner answers its query before two of its servers have been heard from since it began. | `cell/src/reading/checks.rs` |
| Whoever may read holds every applied entry, and doesn't answer for the keys of those that it hasn't applied. | `cell/src/reading` |
| A server's reading threads see a state no older than anything that it has sent. | `server/src/event_loop.rs`, `cell/src/reading/reader.rs` |
| A change enters the log only once each copy is dropped, or its session fenced. A later query meets that fence. | `cell/src/copies`, `copies/src/lib.rs` |
| An item has one owner. A staged item is dropped only on the source's decision, never on a timeout. | `cell/src/state/source.rs`, `target.rs` |
| A home has a record of each of its keys that exists anywhere. Only an owner or a home says "absent". | `cell/src/state/home.rs`, `items.rs` |
| A cell's own log says which slots it is home to. An old map or hint costs time, never an answer. | `cell/src/state/slots.rs` |
| Bytes are admitted when an entry is applied, and never beyond the capacity. A delete always fits. | `cell/src/state` |
| A mirror's copies take only the capacity that its server's own items leave. | `copies/src/mirror`, `node/src/node/mirroring.rs` |
| A commit's id has one outcome. A cell that may have forgotten it refuses the id. | `cell/src/state/commits/outcomes.rs`, `router/src/operation/commit/lanes.rs` |
| A prepared share ends only on its deciding cell's verdict, never on a timeout. Until then it has its room, and its keys stay and are not read. | `cell/src/state/commits/shares.rs`, `cell/src/reading/locked.rs` |
| A request that was refused is not taken later. | `node/src/last_writes.rs` |
| A permit is free again only a minute after its move was reported. | `coordinator/src/permits.rs` |
| A lower capacity or budget is promised only once nothing can pass it, not even an old disk. | `coordinator/src/limits.rs` |
| A query sees each commit whole or not at all. Unless it is a plain `MGET`, its answers all held at one instant. | `router/src/operation/query/rounds.rs`, `cell/src/state/changes.rs` |
| A backup's cuts count only if no cell ran a commit, or moved an item, between its own cut and the last. | `cell/src/state/backup.rs`, `client/src/backup.rs` |
| A key is unreachable until a cell or a live copy answers for it. | `router/src/operation/query` |

Placement keeps none of these. It only proposes, so a bad policy wastes moves and nothing else.

## The words

Huddle's own words:

| word | the standard term | meaning |
|---|---|---|
| cell | shard; replica group | three servers that hold the same items, as one Raft group |
| home | directory node | the cell that a key's slot belongs to: the item starts there, and it always knows where the item went |
| owner | current shard | the one cell that holds an item; an item owned away from home is *displaced* |
| hint | location cache entry | a router's guess at a displaced item's owner. A router starts from the cells' lists of recently read items (`cell/src/hints.rs`) |
| copy | cache entry | a value that a *holder*, which is a router or a server, keeps until it is revoked; it is never an owner, and not a replica |
| bundle | read-through cache | a set's copies on one server, which answers for them in one visit. Bundles replaced the *mirrors* of the walks above |
| sign | index entry | one of the few keys by which a router finds a whole set or bundle |
| witness | second vote | another server of the cell, whose reply to any of a router's requests shows that an answer is current |
| anchor | co-location target | the cell where a query's items should gather |
| rent | rent, in ski rental | the visits that an item would have saved, had it been in another cell |
| ledger | access statistics | a cell leader's fixed-size table of rents |
| permit | rate-limit token | the right to move one item; the *budget* is how many may be used in any minute |

Placement:

| word | the standard term | meaning |
|---|---|---|
| item | key-value pair | a key and its value |
| set | co-accessed items | items that queries read together; not Redis's type |
| loud | hot | read so often that it would take a twentieth or more of one cell's time (`placement/src/loudness.rs`) |
| visit | sub-request | one query touching one cell, and so normally one server: the unit of cost |
| price | migration cost | what moving one item costs, in visits |
| forecast | expected remaining lifetime | how many more reads a move may count on, learned for each class of item |
| market | auction | the coordinator's sale of permits to the highest expected gains |
| read limit | load cap | the items a second above which a cell *sheds* sets to quieter cells |

Finding and moving items:

| word | the standard term | meaning |
|---|---|---|
| slot | hash slot | one of 65,536 parts of the hash space |
| proof | commit certificate | a move's id in a redirect, which shows its target that the item was released |
| pointer | forwarding pointer | a record of where an item went; a home's pointers are its *directory* |
| feed | change feed | a cell's stream of arriving items, which keeps routers' hints fresh |
| relay | fan-out proxy | a follower, of one of up to 16 cells, that merges every cell's feed into one stream for some of the routers |
| crowd | thundering herd | over 32 routers of a cluster of 24 cells or more. Each retries more slowly, and sheds while most cells are slow (`router/src/overload/starvation.rs`) |
| sibling | per-thread client | one of a gateway's routers, which share an id, hints and copies |
| fill, refill | cache fill | a copy's value, fetched outside any query: the first one, or the new one after a write |
| epoch | ownership generation | rises each time that an item changes owner; its *version* changes with each write |
| staged | prepared, in two-phase commit | stored at a move's target, and not yet served |
| decision | commit or abort | how a move ended: what its source released |
| round | group commit | the steps of many moves, which a cell's leader puts in one log entry. (The market's rounds are those of an auction, and a query's are its tries at a snapshot.) |
| tombstone | tombstone | a deleted item away from home, on its way back |
| placeholder | short-lived tombstone | what an item that expired away from home leaves for a minute, so that its key stays in that cell. A restore's watch of an absent key leaves one too |
| commit | transaction | *steps*, each on one key, that take effect at one instant |
| share | a participant's part | the steps of a commit that one log entry runs |
| lane | session | a router's place in a cell for the outcome of one commit at a time |
| mark | | a log index in a commit's id, which shows whether the cell may have forgotten its outcome |
| rank | timestamp, in wound-wait | a commit's age, by a logical clock |
| turn | advisory lock | a moment in which a leader holds other writes to some keys back, for a script's next try. (Elsewhere, one pass of an event loop.) |
| hold | read lock | a moment in which leaders keep writes from the keys of a query that they have overtaken three times |
| batch | | consecutive commands of one connection, which take effect at one instant |

Replication and operation:

| word | the standard term | meaning |
|---|---|---|
| group | Raft group | a cell, or the coordinator, whose three servers are its *hosts* |
| seat | voter slot | one of a group's three fixed places; a spare takes one over as a wiped server comes back |
| understudy | learner | a spare that copies a cell before it gets a seat there; the plan for that is a *succession* |
| table | state machine storage | a replica's applied state, in LMDB; a *checkpoint* makes it durable |
| lease | lease | the right, for a limited time, to answer reads without asking another server, if the router trusts clocks |
| check | read index | a replica's question to a peer, which shows without a clock that it is current |
| session, roster | | a stretch of a holder's life, to which copies are granted; and a cell's logged list of those |
| fence | fencing | a log entry which says that a session has ended |
| panel | quorum | four cells, one of which has each fence |
| incarnation | incarnation | one run of a process, from a start to a stop |
| excluded | out of the in-sync set | a seat that the other two have agreed not to count, because it is silent |
| guard | quorum check | a router's rule to believe an answer only once several cells have answered it, since a recovery may have given up a few |
| generation | epoch | the cluster from one recovery to the next; generations never merge |
| survey, charter | recovery plan | what a server tells `huddle recover`; and the confirmed plan, as servers store it |
| salvage | unsafe recovery | to go on from one disk of a cell, which may lack writes |
| mend | reconciliation | the pass over all keys that gives each one owner again, after every recovery |
| spread | durably disseminated | synced by two servers of every cell, said of a map |
| domain | failure domain | a rack or zone; a cell's servers are in different ones where possible |
| found | bootstrap | to create a cluster, which only `huddle init` does |
| drain | decommission | to empty a cell, so that it can be removed |
| order | admin command | an operator's command: to the coordinator, or to a cell to move items |
| cycle | control-loop pass | the work of the coordinator that goes in one of its log entries |
| promised | effective limits | the capacity and budget that hold now; the map's *settings* may already ask for less |
