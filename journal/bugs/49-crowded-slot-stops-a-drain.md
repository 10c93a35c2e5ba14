# 49. A slot with over 7 MiB of keys keeps a drain from ending

**Fixed.**

**How it showed.** The cell stayed `draining`, with no warning.

**Cause.** A slot's directory was handed over in one frame (`cell/src/state/home.rs`).

**Fix.** Such a slot goes alone, and its directory travels in parts of 2,048 keys (`cell/src/state/parts.rs`). The source's Release stores them.
The target fetches each, keeps it through its log, and installs all at its Settle. So the slot changes homes at the same two instants as any other,
and a new leader on either side goes on from the parts that are held.

**Test.** In `crates/node/tests/cluster/crowding.rs`: a drain of 17 MB of such keys, the same with crashes of both cells between parts, and the loss of the source between parts.

**Cost.** Version 7 has a new decision, two messages, a step and two sections of the table. Until it is active, the drain waits.
The slot has no home while its parts travel, so commands on its keys may wait or fail. The Release and the Settle each touch every key of the slot in one entry,
as a recovery's `Rebuild` does: the cell's other work waits meanwhile, and its servers hold the keys in memory.

With a million keys of 32 bytes in one slot, the Release and the Settle each took 15 to 25 s of CPU time on each server, and the source's servers had peaked at 1.2 GB, their mapped files included.
That was a debug build on an overloaded machine, where **the source took no writes for 73 s**, and then the target for over 20 s. The drain then went on. To end that pause, a slot would have to be given up and taken over a part at a time.
