# The audit, for 0.6

A model that wrote none of the product ran all of [the audit](../independent-audit.md) on 2027-01-08, with release builds.
**167 of 177 scenarios passed at their first run. None had a wrong answer or lost a write,** in 1,261 faults, 3.1 million reads and 1.0 million writes.

    sudo checks/independent-audit/run.py huddle --seed 62311 --seconds 45

That is 45 s of faults in each, where the default is 150 s, for lack of time. For the same reason, each scenario took the newest build at its start:
86 ran on `46fed098`, 53 on `ad2d1ab2`, and 38 on the release's `343a9505`. The first of those lacks the last changes to the store and to backups.
Eleven ran at once on 16 cores, mostly beside [the check of the promises](0.6-promises.md), at a load average of up to 520. `thousand` had 24 cores to itself.

Twelve scenarios of clocks, expiries and freezes, which the last fix touches, ran again on `343a9505` with seed 62340. All passed.

## The ten that failed

Each then ran once more, unchanged, on `343a9505`, with eight cores nearly to itself.

| scenario | the first run | the second |
|---|---|---|
| `full_script_turns` | Behind 96 gateways' scripts on one key, 7 of 126 plain writes got `UNAVAILABLE`. | **Failed:** one did. |
| `written_set_limited` | Beside 70 more routers, seven servers weren't ready in time after a pause. | **Failed:** two writes to the hot set ran out of time. |
| `many_script_turns` | With 60 gateways, 22 plain writes failed, and a cell held an election. | passed |
| `written_set_busy` | Twelve writes to the hot set ran out of time, and few copies were revoked. | passed |
| `written_set`, `together_in_a_crowd` | Three and six servers weren't ready in time after a fault. The latter's logs reach term 31. | passed |
| `more_holders` | None of 96 gateways got a copy. The logs reach term 22. | passed |
| `loud_sets`, `shed_sets`, `shed_sets_when_full` | Their starved clients made a cell only 4 to 7% busy, so little was copied, and nothing shed. | passed |

The last three are the crowded machine's doing. The five before them show that a cluster that is short of CPU, beside dozens of routers, keeps electing or failing writes, as in bugs 75 and 78.
The first two are the product's: writes to one contended key can miss their deadline. Both also [failed for 0.5](0.5-audit.md#for-the-release), and we didn't trace them.
