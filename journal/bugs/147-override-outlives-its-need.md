# 147. The override stands in for a pass after its cell serves, so a write-off doesn't stop that cell

**Fixed.** Found by a tester of [bug 133](133-a-thousand-idle-servers.md)'s fix.
The option is gone, and with [`huddle recover`](../generations.md) nothing stands in for other cells. The rest of this file is the record of 0.5's partial fix.

**How it showed.** On 72 real servers, with the collectors down. A cell was overridden, served again, and was then cut off and written off. A gateway beside it read 28 where 51 was saved, and got `OK` for a write that was lost.
It also took no fault but the cut, if that came 0.2 s after a sound cell's follower was ready with the override. Collectors widened that window from 1.7 s to 47 s.

**Cause.** The override stood in from the server's start until that very server had heard half of the cells. A follower asked them late. Its peers took the stand-in for a fresh pass, and never asked.

**Fix.** `crates/node/src/stand_in.rs`. The override stands in only after the server has rejoined, and has then asked other cells itself for 2 s in vain. It ends for good once the server has a true pass, its own or a peer's, or a recovery has ended.
Peers only borrow the stand-in, for 2 s at a time, and go on asking for a true pass.

**Still open.** A cell that has had no true pass since its server started with the override, and is then written off while it runs out of reach. [No rule can stop it](../recovery.md#what-no-rule-can-do).
Nor would it help to do without the stand-in. The operator would then make the cell serve by a rebuild and by writing the others off, and the same cut would give the same old values. Any order that lets one cell serve alone has this gap.

**Test.** `crates/node/tests/cluster/stand_ins.rs`. `a_cell_that_has_reached_no_other_…` is expected to fail.

**Cost.** Where the stand-in is needed, the cell serves up to 2 s later. An override that is given while a peer still has a pass, up to 8 s after the other cells died, stands in for nothing, and must be given again.
A server with the override uses no collector. `SharedPass` has one more field.

**What failed.** On paper: asking sooner only narrows the window. Ending it with the recovery alone misses an override that begins none.
