# 216. A refused `SETEX` erases another client's confirmed write

**Fixed.** It was lost data, with no fault. A model testing transactions found it.

**How it showed.** One client repeated `MSET a N b N` on keys of two cells. Another pipelined `SETEX a 0 x`, which is refused, with a write in `b`'s cell.
About 1% of the confirmed `MSET`s left `a` as it was.

**Cause.** Shares that only overwrite hold their keys together. One that is settled while others still hold a key leaves a note, by which those that were decided earlier skip that key.
The note listed every key that the share *held*, on the assumption that an overwriter writes. A refused `SET`, or a restore's item that has expired, writes nothing.

**Fix.** The note lists only the keys that the share changed. Format 9 has a new kind of sharing for that, since shares that 0.6 prepared must still end as they did.
So a commit that was under way when a cluster of 0.6 stopped can still meet the bug. [The mechanism was kept](../overwriters.md).

**Tests.** `model::overwriters` in the cell's tests tries three holders of every kind, in every order, and shows the loss with the old kind of share.
`a_blind_step_makes_the_same_change_or_none_whatever_its_key_holds` checks what sharing rests on, for every row.
The simulation's `--workload overwrites` mixes in refused, idle and conditional commands, and catches the bug when it is planted.

**Cost.** None by itself.
