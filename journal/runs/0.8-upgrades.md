# Upgrades to 0.8 after a crash

**The gap.** The [saved folders](../../huddle/tests/fixtures/README.md) cover formats 5 to 9, but each was stopped at a chosen step, under hashing, with at most nine servers.
So none had bundles, or the panels that 0.7 kept from eight cells on and 0.8 has deleted. Those of 0.3 and 0.4 have no open move.

**The check.** It kills all processes of the earlier release amid moves, bundles, expiries and, from 0.6 on, commits across cells. It starts the folders with the new program and checks
every key. It then loads that cluster, kills it too, and checks again. Last, it restores a backup that the earlier release made under load.

    checks/upgrade/crash.py OLD NEW --servers 24 --runs 2

The new program was a debug build of `3628a7a0`. All ran on three cores of a machine at a load of 120 to 230.

| release | servers | runs that ended | moves before the kill | copies in bundles | writes in doubt | keys lost or wrong |
|---|---|---|---|---|---|---|
| 0.7 | 24 | 2 | 2,904 to 3,445 | 686 to 714 | 3 to 7 | 0 |
| 0.7, to `94db640b` | 24 | 1 | 2,797 | 600 | 1 | 0 |
| 0.7 | 9 | 4 | 1,630 to 2,261 | 0 | 3 to 6 | 0 |
| 0.4 | 9 | 1 of 2 | 2,627 | 0 | 3 | 0 |
| 0.3 | 9 | 1 of 2 | 1,499 | 0 | 8 | 0 |
| 0.5, 0.6 | 9 | 0 of 1 each | | | | |

`run.py`'s `killed` and `killed-twice` passed from 0.7 too. The runs that didn't end gave up before the upgrade. Their old programs were built without optimization, and held elections for lack of CPU.

**A wrong guess.** The first four runs had nine servers, and we took their reads for enough to make bundles. 0.7 makes none under eight cells.

**What programs see.** We compared the two programs' `--help`, status, metrics, `INFO` and `HUDDLE.EXPLAIN`, and the library's source. [The changelog](../../CHANGELOG.md#upgrading) has what is gone.
It leaves out `copies` in `HUDDLE.CLUSTER`, which the manual never named.
