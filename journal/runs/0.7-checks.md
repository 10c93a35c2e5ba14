# The checks before release 0.7

These runs are of 2027-01-09, on one machine with 32 cores. Other work kept its load average between 60 and 590, so a miss of a time limit may be the machine's doing.

## Upgrades

    checks/upgrade/run.py OLD NEW

All seven scenarios passed from each of 0.3, 0.4, 0.5 and 0.6 to `a24ea293`, and lost no write. Two of them kill the cluster under load, and one kills it again during the upgrade.

## New seeds of the simulation

    huddle-fault-sim --workload clocks --first 70000000 --seeds 4000

| commit | first seed | seeds, by workload | failures |
|---|---|---|---|
| `037274cb` | 70000000 | 4,000 `clocks` | none |
| `21bf1764` | 71000000 | 6,000 `clocks`, 2,000 `transactions`, 1,000 `expiries`, 600 `scripts`, and 600 `transactions` with freezes, ambushes and bundles | bug 462 |
| `7b824204` | 72000000 | 2,000 each of `scripts`, `commands` and `strings`, 1,000 with eviction, 1,000 `overwrites`, 500 `collections`, 500 `--wide`, 500 `--death` and 1,500 `--recoveries` | bug 465 |
| `f25214ed`, the first candidate | 74000000 | **20,000 `clocks`** | none |

The seeds that the tests run found bugs 460 and 461 at `037274cb`. We stopped a run of 20,000 `clocks` seeds on `7b824204` about halfway, without a result, because three more fixes of time had landed.

## The audit

    sudo checks/independent-audit/run.py huddle --seed 70401 --seconds 30 --at-once 5 --skip thousand

That is 30 s of faults in each scenario, where the default is 150 s. It ran on `a24ea293`, before the fixes from bug 438 on.
**163 of 176 scenarios passed. None had a wrong answer or lost a write,** in 996 faults, 2.0 million reads and 0.5 million writes.

| scenario | what failed |
|---|---|
| `limits` | A hash of over 16 MiB was accepted. That is bug 421, which is now fixed. |
| `sabotage` | No scan happened to list the sabotaged database. The scenario now scans it, and passes. |
| `written_set`, `written_set_busy`, `written_set_limited` | 6 to 15 writes to a hot set ran out of time. That is bug 80, which is worse than in 0.6. |
| `full_script_turns` | Six plain writes failed behind 96 gateways' scripts, and three servers saw an election. 0.6 failed it too. |
| `one_down`, `rolling` | Service returned after up to 4.1 s, and four requests failed. Their records suggest slow syncs of the shared disk. |
| `two_down` | One request took over 3 s to fail. We didn't trace it. |
| `together_in_a_crowd` | Eleven servers weren't ready in time after a fault. 0.6 did likewise on a crowded machine. |
| `together`, `shed_sets`, `shed_sets_when_full` | Too few copies were revoked, or no set was shed. On a crowded machine the last two failed for 0.6 too. |

## The cases that CI leaves out

We ran the `release` rows of `checks/finds/bugs.txt` once on `f25214ed`, five at a time on an otherwise idle machine. Of the 27, 25 passed. Those of bugs 337 and 437, which are open, failed.
Bug 284's first ran against the wrong earlier program, and passed against 0.5.

## Tests that became easier

Models that hadn't changed them compared the tests that changed after `e6164481`. These are easier in some way, and we left them.

- Bug 161's two cases of stops keep their data in memory, where they had a real disk. Their limit went from 5 s to 2 s, and both passed once on a real disk at `f25214ed`.
- Bug 57's second case may now pass CI without testing anything, if servers start too slowly.
- `idling.rs` holds the clocks' messages to a fixed number, where it had compared their growth.
- `or_if_they_have_lacked_it_for_seconds` no longer covers a cell's first commit that relies on an expiry, and `read_in_turn` lets that one be late. Three cases of bugs 260 and 426 now seldom reach their race.
- The clients of `a_reply_of_repeated_random_members…` send their load again, and the audit's `sabotage` no longer shows that the usual scanner would notice.
- The simulation now reads a key that is in the middle of a move only after its new cell has adopted it, up to 10 s later. It had taken such a key for one that no wrong clock concerns.
- CI's timed cases [have less load beside them](../ci.md#a-low-priority-that-didnt-hold).
- Bug 468's case on real processes tests nothing if the source has the higher id, and CI excuses its symptom.
- CI now excuses some errors in [bug 433's two cases](../bugs/433-wide-requests-starve.md), which need luck. It would miss a starvation that lets ten wide requests through.
