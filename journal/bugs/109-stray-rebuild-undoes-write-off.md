# 109. A coordinator that was rebuilt on cut-off servers undoes their write-off

**Fixed in part.**

**How it showed.** In the fault simulation, and then in a test. A cell was cut off. The coordinator was rebuilt on its servers, against the guide, while the true one wrote that cell off.
When the cut ended, every server took the rebuilt map, which had the cell again. A second write-off then never ended, and no order could end it.

**Cause.** A rebuilt map has the higher version, whatever it lacks. The second recovery got the serial of the first, which the cells had finished, so they took no step.

**Fix.** A cell reports a recovery that a rebuilt map lacks, also one that has ended, and the coordinator numbers the next above it. The cells' leaders say which cell must be written off again.
That cell serves nothing meanwhile, since the others' logs still have its write-off.

**Still open.** The map forgets the write-off until the operator gives it again, and nothing may move until then. It can forget in the same way that an override has left a history behind.
Refusing such a map would leave its holders, and their gateways, on it for good. Writing the cell off again unasked is unsafe, since each side may have written off the other.

**Test.** `crates/node/tests/cluster/stray_rebuilds.rs`. `a_stray_rebuild_undoes_no_write_off` is expected to fail.

**Cost.** One more recovery after such a rebuild.
