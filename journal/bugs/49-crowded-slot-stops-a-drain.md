# 49. A slot with over 7 MiB of keys keeps a drain from ending

**Fixed.** Found by the reviews and tests of 0.4.

**How it showed.** The cell stayed `draining`, with no warning.

**Cause.** A slot's directory was handed over in one frame (`cell/src/state/home.rs`).

**Fix.** Such a slot goes alone, and its directory is given up, sent and installed in parts of 2,048 keys, each by an entry of its own (`cell/src/state/parts.rs`).
The slot still loses its home at the Release, and has one again at the Settle. In between, each cell treats the records on its side of a border as a home does, but never says "absent".
A new leader on either side goes on from its border. An overridden source cancels, since its parts may end at other keys than those that it has forgotten.

A recovery rebuilds such a slot behind a border too. When it takes a slot away, or cuts a handover or a rebuild short, a *sweep* clears up in parts (`cell/src/state/sweeps.rs`). Sweeps end before the cell announces its items.

**Test.** In `crates/node/tests/cluster/crowding.rs`: a drain of 17 MB of such keys, and between two parts, crashes of both cells, deletes, copies of tables, and the loss or override of either cell.
`cell/src/state/model` checks every interleaving of a handover in parts with one key's moves and writes, and its `crowded_slot.rs` bounds each entry, also those of a recovery.

**Cost.** Version 7 has a new decision, two messages, two steps, two entries of a recovery and five sections of the table. Until it is active, the drain waits, and a recovery still takes a slot in one entry, as older replicas need.
The slot has no home while its parts travel, so commands on its keys, and scans, may wait or fail: for 35 s with 250,000 keys, and 155 s with a million, in a debug build on an overloaded machine.
If more keys came during the offer than the reserve has room for, and the target is full, the slot has no home until there is room.

**What failed.** At first only the sending was in parts. The Release and the Settle each touched every key, and took 15 to 25 s of CPU time for a million keys of 32 bytes.

**Review.** With a million keys, that first fix stopped other clients' writes for 46 s in the source, and then for 23 s in both cells. With the borders, no write waited a second, and `DBSIZE` then counted every key.
One run with 250,000 keys had a gap of 2.1 s, which wasn't traced. Deletes, copies of tables and the loss of either cell between parts lost no key in either design.
A second review forced every handover into parts of one key, and ran 7,100 seeds of the fault simulation: ordinary ones, `--wide --repairs` and `--wide --write-offs`. In 3,800 of them each part waited for a repeated request.
None broke a promise. With the borders taken out of `keeps_directory`, 3 of 300 did.
A third review read the sweeps and the rebuild in parts, and reran both first cases. It found nothing.
