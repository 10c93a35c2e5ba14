# What held in the tests of `32f7c159`, and the leads that are left

Three models tested the core, the clients and the operator's tools on real processes. Three more then tested the fixes. Their finds are in [the list of bugs](../bugs/README.md).

## What held

| run | size | result |
|---|---|---|
| Stops, kills, pauses, cuts, handovers, drains, emptied disks and backups under load | three records, with 700,000 answers | No write was lost, no read was old, and no snapshot was torn. |
| Pipelines, transactions and scripts on hot keys, beside moves and faults | about 39,000 snapshots | None was wrong. |
| Scripts that go to the back of their queue | 25,000 calls | Each was applied once, and in order. |
| A soak of the first fixes (`0734576e`) | 250 s, 65 faults, 77,000 writes and 83,000 queries | There was no error and no wrong answer. |

The three records' folders were in memory, so no unsynced data was dropped. The load average was 70 to 220.

## Leads

None of these is a find yet. Each was seen once, or only read in the code.

- A queued script still runs after `CLIENT KILL` of its connection (`Queues::drain`; read).
- A look's answer is dated by the lender's later clock (`Lent::time`). No record showed a wrong order.
- Copies that a handover makes take no permits, and seem to ignore `pause` (read).
- With 20 cells, one drained and one dead, no seated server was ready 25 s after a power cut. `cells_spared_by_roll_call` takes a tenth of the active cells only. There was one run and no control.
- With no fault, 9 of 4,414 calls got `UNAVAILABLE` beside scripts whose own expiries were 200 to 900 ms away. On starved cores, other scripts got it after 2.7 s.
- `roll --exec` doesn't await its command once the wave is back, so it can miss a failure. A running spare that the coordinator doesn't hear holds a roll for an hour. `MISMATCH` doesn't change the status's verdict. All three were read.

## Not tried

Nobody tried expiry beside looks, looks during a roll, a real `finalize`, `recover --keep`, tables over 256 MiB, Lettuce or the Rust library. Nor did anybody check whether `+@read` allows `HUDDLE.BACKUP END` and `SAVED`.
