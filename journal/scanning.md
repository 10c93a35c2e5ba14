# Scanning: homes list the keys

## The problem

`SCAN` must return every key that exists from its start to its end, while items move and slots change
homes. Its cursor is one number, which the next call may show to another gateway.

## The options

Only the last was built. The others lost by argument.

| option | why not |
|---|---|
| Walk each cell's own items in turn. | An item that moves from a later cell to an earlier one is missed. |
| Ask every cell for each range of hashes, and merge. | An item that moves between two of the answers is in neither. And each step touches every cell. |
| Pause moves during a scan. | A client may take hours, or never finish. |
| **Ask each range's home.** | Chosen. |

A home has an item or a pointer for each of its keys that exists anywhere, and its table is sorted by
hash. So the cursor is a place in the order of hashes, and means the same whoever is home to it.
Leaving pointers out is the planted bug `ScanSkipsPointers`, which 47 of the first 60 seeds caught.

- **A pointer may lead to nothing:** the item may have been deleted or have expired. So the client
  asks the owners for each listed key's type, in a query that is no evidence for placement. That
  also serves `TYPE`. It reads only the records' heads: reading the values would fill the cache with
  them, and a few scans would teach the table to [pack](packs.md) them in the order of hashes.
- **The cursor is the hash's top 48 bits.** Some clients keep it in a double or a signed integer. A
  page ends among keys that share those bits only if they are [a crowd](#crowded-cursors).
- **A page is at most 1,024 records,** read without their values, and only from a leader: a follower
  may not yet have applied a key's creation.
- **`MATCH` runs in the client.** More keys cross the network, but no pattern can stall a cell.

`KEYS` is a whole scan. `FLUSHDB` deletes each page's keys by ordinary writes, so each key goes at
some instant during the call, and other clients are served meanwhile. It takes time in proportion
to the cluster's keys, and each displaced key costs a move for its tombstone.

## Crowded cursors

A client can make any number of keys share a cursor. A page then ends after 2,048 records, and names the last, so that the next can go on from it.
But the caller of `SCAN` keeps only a number. So SipHash, keyed by the cluster's id, puts each such key in one of 32,768 parts, and the number's
upper bits name the next part (`crates/client/src/crowded.rs`). A step lists the whole crowd, and keeps as many parts as make up to 8,192 keys.

| option | why not |
|---|---|
| Count the keys that were returned. | A delete shifts the count, and a key is missed. |
| Keep the last key in the gateway or in the cell. | Another gateway, or a restart, loses it. And a scan may never be finished. |
| Refuse new keys in a crowd. | It does nothing for a cluster that already has them. |

- Parts are the last resort. A crowd is returned in one step if that takes at most 128 MiB, and the gateway has the room.
- A gateway writes a number with a part as negative. One before 0.5 refuses that, where it would take a positive one for the end.
- The number passes 2^53 only in a crowd of over 250,000 keys. A client that keeps it in a double can't scan that.
- Whoever knows the cluster's id can fill one part, which is then returned whole, if the gateway has the memory.

## Counting

Each cell counts the keys that it owns, for each database. An item between two cells is counted by
neither, so the sum can be short by the items in flight. Counting each cell's creations less its
deletions would be exact, since moves change neither. But a drained cell would have to hand its
balance to another, by a protocol of its own. So `INFO` gives the sum. `DBSIZE` scans, and is
exact ([bug 93](bugs/93-dbsize-while-items-move.md)).

## Databases

A key of database 0 is stored as it is. Any other gets two bytes in front: 0xFF and its database's
number (`crates/wire/src/keyspace.rs`). So nothing below the client library changed, and keys are
still plain bytes on the data port. A field for the database would have touched every message, index
and pointer. The price is that all databases share one order, so scanning a small one passes over
the records of a large one.

## Limits

- A page is read on the server's thread of logic. From a cold disk, other work waits for its 1,024 heads.
- A page relies on the leader's lease. Through a gateway started with `--reads quorum`, a witness vouches for it too.
