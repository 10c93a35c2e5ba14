# Moving an item: the source drives everything

This is the protocol of 0.1 and 0.2. [Cheap moves](cheap-moves.md) removed Begin, and gave the
driving to the target. The reasons below for proofs, hash order and handovers still hold.

## The problem

An item must change cells with exactly one owner at every instant, while it is read and written,
and while either cell may lose its leader. Its home must always lead to it.

## What was chosen

    source   Begin ........ Release ................................ Close
    target          Stage ........... Settle
    home                                        Repoint

Each word is one log entry. Applying Release is the change of owner. The code is
`crates/cell/src/state` (the entries) and `crates/cell/src/leader/mover.rs` (who says what, when).

We changed the starting design in four places. These were decided by argument, and checked by the
model and the simulation; none was a race between two builds.

**The source tells the home, not the target.** At first the target was to tell the home, and the
source was to drop its pointer "then". But the source can't know when that is without a further
message, and the target would need its own durable list of unfinished work, with its own retries.
With the source driving, one cell has one list, and the other two only ever answer.

**A reader's proof costs no log entry.** The target was to adopt an item on a router's word. For a
read it needn't: a staged item that is proved released is the latest value, because any write here
would have adopted it first. So a follower can serve it too. Only a write adopts early.

**Tables are sorted by the key's hash.** The ledger, the feed, revocations and followers' evidence
then carry eight bytes instead of keys, and the cell finds a key again from its hash with one seek.
A slot's items lie together, which a handover needs, and a scan from a random hash is a fair sample
for eviction. Redis clients can't scan by key here anyway.

**A handover moves only the directory.** Moving a slot's items with it would be an unbounded move
outside the budget. So the new home gets a pointer for every key, the items stay where they are,
and they follow by ordinary moves. The slots have no home for one commit, in which look-ups retry.

## What it costs

A move is five entries, whatever the number of items in it, and one more at each home that must be
told. Closes and Repoints of many moves share entries, in ticks of 100 ms.

A write doesn't wait for a move: an item written after Begin simply stays. The price is that an item
written every few milliseconds can't be gathered. A drain must move it all the same, and so may delay
its writes for up to 0.5 s.

## How it was checked

`crates/cell/src/state/model/mod.rs` runs the production state machine under stateright: one key, three
cells, and every order in which any message ever sent can take effect, any number of times.

| moves | writes or deletes | handovers | states |
|---|---|---|---|
| 2 | 3 | 0 | 295,776 |
| 3 | 0 | 0 | 150,828 |
| 1 | 2 | 1 | 151,132 |
| 3 | 2 | 0 | 6,267,252 |
| 2 | 2 | 1 | 12,367,456 |

    cargo test -p huddle-cell -- --include-ignored --nocapture    # the last two rows take minutes

It found nothing wrong, and it does find the planted release of a changed item. We had planned a
separate abstract model. Using the real `State` took no more code, and can't drift from it.

One hole was found on paper before any code ran. A cell can hold a pointer for a key that has since
been deleted and dropped elsewhere. If it then becomes that key's home, the stale pointer becomes
the directory, and look-ups go round for ever. So a new home drops its own pointers to keys that the
directory doesn't list.

## Wrong guesses

The bugs that the simulation found in this code were about waiting, not safety: see
[bugs.md](bugs.md). We had spent all our care on the safety argument.
