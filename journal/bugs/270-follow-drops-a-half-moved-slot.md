# 270. A failover in mid-resharding makes `--follow` delete keys

**Fixed.** A model testing the data tools found it.

**How it showed.** 150 of a slot's 200 keys had moved when its owner failed over. The import deleted those 150.

**Cause.** It knew of a half-moved slot only from the giver, whose replica doesn't inherit that state.

**Fix.** No key of a slot that any primary is taking counts as deleted. Primaries without slots are asked too, also
by a plain import, `verify` and `export`. If nobody is giving the slot, the import fails after `--retry-for`, and
says how to mend it.

**Test.** `test_the_keys_of_an_abandoned_slot_are_neither_deleted_nor_missed`, in
`.ci/stock/test_doubtful_copies.py`.

**Cost.** One question in each round to each primary without slots.
