# A command is one row and one function

In 0.5 a command was spread over five places: a row in the gateway, an `Operation` or a `Projection` in `wire`, its effect in `item`, a `ReplyFormat`, and two estimators
that predicted whether it could pass a limit. The set type was named in 18 files. `SRANDMEMBER`, `HSCAN` and `GETRANGE` fetched the whole item, because the gateway finished them.
Sorted sets and lists would have added about 60 commands to each of those places.

## What travels

| option | verdict |
|---|---|
| Typed operations, as before | Every command changes `wire`, and so rebuilds everything. Its arguments are parsed in one crate and used in another. |
| The client's words, with the command's name | No table of numbers. But the name costs bytes in every entry, and a command whose effect must change needs a new identity, which a name can't give. |
| **A number and the words** | Chosen. The owning cell parses the words. So a command with a syntax error costs a log entry, which no working program minds. |

A reply travels as opaque bytes. A recursive enum in `wire` was the first thought, but postcard would decode it without a bound on depth, and a cell records outcomes, for which plain bytes are the simplest size to count.

A command on many keys is one step for each key, and the row says how the replies combine. `DEL k k` needs no special case, since the steps run in order.
Commands whose keys depend on each other [run beside the gateway](scripts-on-any-keys.md).

## The overlay

`Keys` holds each item as a draft, and counts work as it goes. If a limit is passed it is dropped, so the estimators are gone.

The old draft borrowed from the stored bytes and from the operations, which forced scripts to keep every operation in an arena. The new one owns its data.
A `Bytes` handle for each field would take 64 bytes a pair, and two atomic counts, so a hash's fields are spans of the stored buffer (not built the other way).

`cargo run -p huddle-commands --example worst_cases`, in the dev profile, which optimises both crates fully. The machine was busy, so each figure is the better of two runs, in ms.

| one commit on one key | 0.5's `item` | limit of 18 MiB | limit of 10 MiB |
|---|---|---|---|
| usual floats | 35 | 49 | 31 |
| short floats, hard to round | 59 | 144 | 109 |
| the widest hash: one field set | 17 | | 18 |
| the widest hash: all set | 112 | | 108 |
| the widest hash: all read, again and again | 147 | 294 | 164 |
| the widest hash: scanned, again and again | at the gateway | 164 | 104 |

The first limit on work was 16 MiB and two strings. It doubled the worst stall of a server's thread, so it is 8 MiB and two strings.
**When the limit on a string rises, this one rises twice as fast,** and so does the stall on wide hashes. Charge a field more than a byte of a string then.

A wrong guess: one field of the widest hash seemed to take 46 ms, against 17. The example had started its clock before it dropped the 420,000 words that built the hash.

## Entries of formats 5 to 7

A server that was killed has entries that it hasn't applied, and that another replica has. They must have the same effect. That is more than each operation's meaning:
an entry skips the writes that come after 4 MiB of work, and their router sent them again. If the new code counted work differently, one replica would apply an `INCR` twice.

Keeping the old evaluator would have kept about 650 lines. Instead the commands spend what the operations spent, and `legacy` translates, with the old limits in its own constants.
20,000 random runs were compared with the old crate, effect and work, before that was deleted. Their digest is now the test. The comparison found two slips, both in the work that a snapshot counts.

## Reads

A query asks each key for its string, for a command's reply, or for its record. Equal asks of one key are answered once, which would have given a pipeline of `SRANDMEMBER`s one member,
so such an ask carries its seed. The request also carries the bytes that its query still has room for, and the cell stops there. Before, a query with 64 KiB of room could be sent 4 MiB by each cell, and drop it.
Plain `GET` and `MGET` have no asks, and take the same path as before.
