# CI fails for every lost write, from one queue

The sections are in the order of events. [The last three](#from-35-minutes-to-23) have today's rules.

## The problem

A review of 0.5 ran the judge of the known bugs on made-up output, and read the rest.

- 72 of the 149 known-bug cases couldn't fail CI. A `timed` case's failure was *unclear*, which counted as NOT RUN, and four of those have a lost write as their symptom.
- So was a fixed case that hung, or that broke another promise than the listed one.
- A `rare` case was excused if its symptom was *anywhere* in its output, whatever else it had found. A surge that was declared void didn't say whether any answer had been wrong.
- Seventeen tests of the audit's checkers never ran, nor did `checks/check_guide.sh`.
- A run took 45 minutes on 32 cores. Five long checks ran one after another, and nothing recorded where the time went.

## What may be excused

We expected to move most of the 55 `timed` cases to a run on an idle machine. So we first ran them where they should have failed: twelve at once on four cores, with 0.5's release build, on a machine that others were loading.
All 89 cases of that batch passed, fixed and timed alike. Their limits are far wider than their noise, and most use a twentieth of a core. So they all became `fixed`, and any failure of theirs fails CI.

The heavy ones then ran four at once on those four cores, beside a build. Two of 16 failed. `colliding_keys_stall_every_replica` stopped writes for 2.5 s, where 2 s are allowed. In `written_set_limited`, with 46 routers
and about one core in all, the servers weren't seen to be back within 60 s. One of the 271 tests on real clusters failed too, at seven at once on four cores: a backup's test got `UNKNOWN` for a wide write.
None had its cores, so none says much about the program. They do show that the queue has to weigh its cases.
`written_set_limited` then ran once alone on six cores, which others were using too. It ran to its end, and failed only with its symptom: writes were refused as overloaded.
It pins servers to cores that the queue can't reserve, so it stays `timed`.

| state | cases | in CI | before a release |
|---|---|---|---|
| `fixed` | all others | must pass | |
| `rare`, `timed` | the audit's two floods and three loud sets, and the two surges | may fail with its symptom, and nothing else | must pass |
| `release` | `starved_gateways_never_recover`, which starts 540 processes and judges one rate | left out | must pass |

"Nothing else" is judged on each complaint: every breach of an audit, every broken check, and every verdict line must match the symptom. A failure without a verdict is never excused.

One hole is left. In `huge_writes_and_faults` a server that isn't back after 60 s is [bug 62](bugs/README.md)'s symptom, and looks the same as one that never comes back. Only the run before a release fails for that.

`checks/check_planted_loss.sh` keeps the whole chain honest. It plants `VoteFromOldDisk`, runs one case through the real queue, and requires a red run that names the lost write.
We tried five pairs of a case and a planted bug. Three lost a write, and this one takes 17 s. It first planted `ForgetFormerHolder`, which stopped losing that write once a restarted pair had to wait.

## Where the time goes

Each case ran once, on four or six busy cores. CPU time is that of the case and all its children. Sampling `/proc` every second misses short processes, so the queue uses the shell's `time`.

| cases that take 2 s or more | number | wall minutes, summed | CPU minutes |
|---|---|---|---|
| `known-bugs` | 109 | 67 | 74 |
| `audit` | 47 | 39 | 16 |
| Rust tests on real clusters | 226 | 39 | 17 |
| other Rust tests with real time | 29 | 18 | 5 |
| `stock-clients` | 9 | 19 | 28 |
| the fault simulation | 13 | | 115 |
| other tests in virtual time | 158 | | 23 |

These are not all measured:

- The floods and one surge weren't run, since they would have disturbed other work. Their times are guessed, and the CPU time of the three loud sets is raised, since they were starved. These seven are 62 of the 74 minutes.
- The simulation's times are scaled up from 16 seeds of each mode, which took 0.2 to 1.2 s each. The search for planted bugs is guessed at 25 minutes.
- A drill with a planted bug is given the time of its control.
- Redis's own tests and the million random commands took 921 s together, as one case. They make one round trip after another, and waited for a core at each. They are now two cases, of about 410 and 510 s.

A clean build of the tests takes 25 CPU minutes, and a release build 18. Installing took 26 s for Debian's packages, though some were there already, and 59 s for the stock clients.

So the cases on real processes mostly wait, and the simulation only computes. They fit beside each other.

## The queue

| lane | what | rule |
|---|---|---|
| urgent | installs, the debug build, the listing of cases | at once |
| background | the release build, linters, documentation | at once, under `nice` |
| idle | tests in virtual time | beside the builds, under `SCHED_IDLE` |
| alone | four cases that need quick syncs or many cores | one at a time, when those three lanes have ended |
| timed | everything else with real timeouts | after them, longest first. Each counts as twice its mean use, and at least one core |
| last | the two floods, which write 600 MB/s; `cargo run`, which may replace the program under test | when the timed cases have ended |

The factor of two and the one core are guesses. At first the least was 0.75 cores, and the timed lane ran beside all the others, [which was a mistake](#a-low-priority-that-didnt-hold).
Replaying the recorded times under those first rules gave, for 32 cores:

| at | what has happened |
|---|---|
| 115 s | `xtask` and the tests are built, and the tests listed. Debian's packages came meanwhile |
| 190 s | the release build is there, and the known bugs begin |
| 635 s | the timed cases have ended, with at most 38 at once. The random commands alone run until 625 s, so a factor of 1.5 would gain only 10 s |
| 865 s | the floods have ended. The 140 CPU minutes in virtual time fit in what the others leave until then |

That is a calculation, from times that a busy machine made too long. No whole run had been timed when this was written.

## What else we considered

- **`cargo-nextest`** runs each test in a process too, but it has a queue of its own, which knows nothing of the Python cases. And CI would no longer run the README's command.
  Naming `xtask` as Cargo's runner keeps `cargo test --workspace` as the one thing that decides which tests exist, with Cargo's own folder and environment for each. That listing takes 11 s.
- **Pinning each case to cores of its own** would isolate better. But servers and the simulation choose their threads by the cores that they see, so it changes the workload.
- **The floods in memory** would save the last four minutes. But slow syncs are what they test. Beside other cases they would fail every one that allows a gap of 2 s.
- **The simulation at `opt-level = 3`** wasn't tried. It already runs on spare cycles, and every developer would pay for the build.
- **`cargo-deny`** comes from conda-forge in 1.3 s, where `micromamba` is there. That build is 0.19.0, and we had compiled 0.22.3. It reads `deny.toml`, and gives the same verdict.

## The pinned seeds

A seed replays its bug only while the code draws the same numbers. We replayed the wide seeds of `bugs.txt` at `8bbada82`, read how each begins, and matched it with the script that its fix had brought.
We didn't revert those fixes again. Names without a crate are in `crates/node/tests/cluster`.

| bug | seeds | script |
|---|---|---|
| 77 | 100537 | `surging::`, in `crates/router/tests/scenarios`, has one test for each cause |
| 115 | 2062381 | `stand_ins::a_superseded_machine_does_not_stand_in_for_its_seats_successor`, in `replica` |
| 117 | 2037831, 2057859, 2069747 | `successors::an_empty_host_and_an_empty_successor_are_invited_…`. Its other two causes, and all three seeds, need an upgrade |
| 131 | 4003115 | `unheard::two_old_disks_hear_the_third_at_an_address_that_their_maps_lack` |
| 129 | 4070087, 4072089 | `forks::two_old_disks_do_not_release_a_third_whose_seat_moved_before_they_had_joined`, in `replica` |
| 132 | 4049481 | `unheard::a_successor_invites_an_emptied_former_holder_…` |
| 132 | 4014805, 4070159 | `unheard::a_server_of_a_new_cell_goes_on_…` |
| 163 | 7101054 | `second_starts::`, here and in `replica` |
| 163, open | 11023042 | `second_starts::nor_does_it_beside_an_empty_disk_if_it_has_restarted`, in `replica`, which ends in the same wait |
| 191, open | 11074714 | none existed, so we [traced it](bugs/191-four-seeds-end-in-a-wait.md) and wrote `excluded_formers::`. None of four planted bugs fails it. It does fail, with a lost write, if `Answers::suffice` accepts any two answers |
| none | 4082155 | none: the simulation's judge was wrong, and the program right |
| 9, 116, 127, 132, 165, 183, 191 | 9088021, 2034606, 9042256, 9054793, 4039994, 7201074, 7215189, 9098725, 11002823, 11005568, 11073804 | none is needed: each begins on an earlier release, or rolls to a later one |

`checks/fault-sim/tests/seeds.rs` pins no seed. It runs ranges, and searches them for each planted bug, so it is as good after a rewrite.

## The first whole run

It took 21 minutes on 32 cores, beside other builds and tests, so it doesn't show whether the aim of 15 is met. Nine of its 1,773 jobs failed.
Two showed faults of the product, in a backup's retries and a restore's count of expired items, and one a deleted rule of the router. The other six were checks that the rewrites had outdated.

## A test that called a gateway before it listened

One whole run failed on `after_a_power_cut_one_machine_that_never_returns_stops_only_its_own_cell`, after 2 s. The report showed only the last 40 lines, which were servers' logs, so it now shows the panic too.
On a busy machine the test failed 18 times in 60, always with "connection refused": it restarted the gateway, and asked for the status before the new process had opened its port.
No program can listen before it runs, so the test was wrong. The tests' `restart` now waits until a gateway listens, which covers the 13 other places that restart one. It then passed 30 times in 30.

## A search for a leader that kept its first map

`the_small_samples_of_0_3_and_0_4_are_opened` failed in one whole run of four: `HUDDLE.MOVE` found no leader of a cell that had one. That test starts every server at a new address.
By the logs, the leader's had only just entered the map, and a gateway asks for maps once a second. The search went on for 3 s with the map that it began with. It now takes the latest at each try.
We read this cause from the logs and the code, and didn't reproduce it.

## A low priority that didn't hold

0.7's first candidate passed a whole run on our machine, and then failed three of 2,850 jobs on another with as many cores. We had only the end of that log.

| job | what we found |
|---|---|
| `80-written_set_limited`: five servers weren't ready for 60 s | We reproduced it with servers that got 4% of a core. Nothing was stuck: leases kept lapsing. 0.6 does the same when it is as starved. |
| `62-large_writes_fail_with_no_fault` | Its links take 1.35 s of a deadline of 3 s. Syncs of 0.1 s fail it every time, and up to 50 clusters shared its disk. [A throttle also ran on for too long](bugs/62-refused-writes-go-to-followers.md), which is fixed. |
| `DoubtfulCopies` | Its rig [drew one port twice](bugs/469-a-test-draws-a-port-twice.md), in about 1.7% of runs. |

We don't know that the last two failed in these ways there, since their output was cut.

We had believed that the builds, under `nice`, and the simulation, under `SCHED_IDLE`, give way to a timed case. They don't if Linux's `sched_autogroup_enabled` is 1, as it is here. The cores are then shared out by Unix session first, and
`known_bugs.py` gives each case its own session. A loop on one core, beside another under `SCHED_IDLE`, got 2.99 s of 3 s in the same session, and 1.50 s in a new one.
So for the first ten minutes the longest cases competed with a simulation that wants all 32 cores.

| option | why it lost or won |
|---|---|
| Keep every case in one session | A priority would then hold, but not for the disk, the caches or a host that shares its cores. A heavy case could also starve a light one. |
| Excuse those symptoms, or widen the limits | It would make the cases easier, and hide a server that never comes back. |
| Start the timed cases when the builds and the simulation have ended | **Chosen.** It costs about ten minutes. |

Three more cases now run alone, and no two that pin servers run at once. No case's limits, timing, workload or seed changed, but each has less load beside it than before.

To look for other fragile cases, we ran about 440 of the known bugs' cases once, at a load of 170 to 540. Three broke in their set-up. In two, an ordinary command failed, presumably at its deadline.
The third paused an export after half of the time that an earlier one had taken. It and its sibling now flush the target by a count of bytes, and both still fail on a program without bug 450's fix.

In the first run of this queue, the three jobs passed. Bug 80's case used 20 cores on average, where the record had given it under five. One other job failed, which was [bug 433's case](bugs/433-wide-requests-starve.md).

## From 35 minutes to 23

Waiting for the simulation, and 0.7's new cases, had brought a whole run to 35 minutes. The README's `cargo test --workspace` took 4.6 hours of CPU.
No case's limits, workload or seed changed in what follows. **The minutes here are calculated, and no whole run had been timed.**

We first measured what the record lacked: 176 known-bug cases and 1,861 tests, about eight at once on four cores of a machine at a load of 60 to 80.
The cases used about 0.35 cores on average. Only one failed: bug 423's transaction of 70 MB got `UNAVAILABLE`, presumably at its deadline. It passed with its data in memory, but stays on the disk, since a case isn't eased for having failed.

| step | what it gains by itself | what it risks |
|---|---|---|
| The comparisons with Redis keep their data in memory. | 19 CPU minutes of the random commands. With Redis's own tests they now take 29, where the record had guessed 83. | Items move by the clock, so about half as many move for each command. One case of 100,000 commands had 23,000 moves, where 100 are required. |
| The simulation has the profile `checked`. | It ran 1.24 times as fast, with the same results. That saves about 28 CPU minutes, and its build costs 16. | Nothing, since it has the same assertions. |
| `default-members` makes `cargo run --release` share the package's build. | 9 CPU minutes, which ran beside the floods. | A bare `cargo test` tests only the program's package. |
| The last of the long tests in virtual time run beside the floods, kept off 16 cores. | Up to 61 CPU minutes leave the first stage, or about two minutes. | The floods share the caches and memory with them. They had a build beside them before. |
| Three small cases that ran alone now run together, with five more that need a calm machine. | A minute. | Two of them share the disk. The others are in memory. |
| `CROWDING` is 1.75. | Seven minutes. | This is the real risk: more clusters share the disk and the cores. |

For the first step, 5,130 random commands took these CPU seconds, once each:

| | on disk | in memory |
|---|---|---|
| the debug build | 12.5 | **6.8** |
| the release build | 7.7 | 4.6 |

We replayed the queue's rules on the recorded times, for 32 cores. The 871 timed jobs add up to 363 minutes, and 180 of CPU.

| `CROWDING` | the timed stage, minutes | jobs at once, mean and most | cores in use, mean and most | a whole run, minutes |
|---|---|---|---|---|
| 1, as before | 16.2 | 22, 31 | 11, 14 | 29.8 |
| 1.25 | 12.9 | 28, 38 | 14, 18 | 26.5 |
| 1.5 | 10.8 | 34, 46 | 17, 22 | 24.4 |
| **1.75** | 9.2 | 39, 51 | 20, 25 | 22.8 |
| 2 | 8.9 | 41, 59 | 20, 29 | 22.5 |

More gains nothing, because the four cases that pin their cores take 8.8 minutes in a row.
The rest of a run is 5.5 minutes for the first stage, 0.6 for the calm cases, 3.6 for `written_set_limited` and 3.9 for the floods.
The first stage is its 147 CPU minutes at nine tenths of the cores, after building `xtask`. The largest ranges of seeds have only been scaled up from samples, and may add two minutes.
The record probably also lacks the CPU time of servers that a case leaves to end with its namespace, so more cores may be in use than the table says.

| what we didn't do | why |
|---|---|
| Build all tests at `opt-level = 3`. | It changes the timing of every case on real processes, and planted bugs must still show in those. |
| Compare the release build with Redis. | It would save 7 more CPU minutes, but lose the assertions and the checks for overflow. |
| Run the floods first, beside the simulation. | It gains as much, but every timed case would then follow their writes to its disk. |
| Keep all cases' data in memory. | Real syncs are part of what a fault test tests. |
| Give the pinned cases separate cores. | Servers choose their threads by the cores that they see, so it changes the workload. |
| Lower the least share to half a core, and the factor only to 1.5. | The replay took 10.4 minutes with up to 57 jobs at once, which is worse in both. |

**The README's command.** A test that takes over about 20 s is marked `#[ignore = "long"]`, and `sample.rs` gives the simulation eight seeds of each workload and of six modes in their place.
What is left took 34 CPU minutes, and the build to 25. Cargo runs one test program after another, and the recorded times give about nine minutes for that on eight cores, after the build.
Four of those are tests on real clusters, which mostly wait. `--quick` runs the same tests from the queue, with the linters.
On four cores of a busy machine, with the tests built, it took 814 s, and all 2,294 jobs passed at this crowding.
We considered `test = false` for the long files, but `cargo check --all-targets` would then skip them. A variable for the number of seeds would have needed a condition on every check of a rare path.

The simulation spends 12% of its time in `memcmp`, and comparisons of `Lineage` and `SavedState` are high in its profile. We didn't follow that up.

### What whole runs took

**The 23 minutes were missed.** Both whole runs had `CROWDING` at 1.75, on a fresh clone, with some other work on the machine.

| commit | minutes | first stage | what failed |
|---|---|---|---|
| `d74036e0` | 30 | 5 | 13 jobs. Nine were the audit, which speaks the data port's protocol and hadn't followed its change. One was [a real loss](bugs/511-salvaged-tail-outranks-a-whole-cell.md), one a new test that missed its fault, one lacked Predis, and [one](bugs/101-gathering-makes-its-own-room.md) never failed again. One test's six seeds in a row made a tail of four minutes. |
| `42f9fbb0` | 26 | 8 | Bug 292's case, in which an `MGET` didn't give its values. We had started another cluster just then. |

That case didn't print the reply, so we don't know that it was an error and not a wrong value. It prints it now, and passed three times beside the same crowd.
With the renewed times, fewer long tests fit beside the floods, so the first stage grew. The replay had underrated the cases' CPU time by a sixth.

Each run thus had one failure that may be the crowd's. So `CROWDING` is now 1.25, which the replay prices at four more minutes, and **no whole run has been timed with it.**
`--quick` took 136 s after that run, reusing its build.
Packing won't reach 23 minutes. The next leads are the simulation's 116 CPU minutes, the ten comparisons of random commands at 6.5 minutes each, and the 3.3 minutes in which one case runs alone.

On a slower machine a whole run at 1.25 later took 49 minutes, and two cases with real processes failed. One was probably [bug 543](bugs/543-hiccup-spreads-a-bad-release.md), which stalled syncs bring out, and the other is below.
Beside other work, all ten comparisons of random commands also passed their limit of 600 s, where they usually take 385. That limit only guards against a hang, so it is now 1,500 s.
A false failure costs more than a few minutes, so the release has `CROWDING` at 1.

### A test that timed the core

Redis's smoke test of `cmsgpack` once failed on a slower machine, because its script passed the limit of one second of CPU.
We first took that for crowding, but the case already runs among the calm ones. The script makes 100,000 strings, and the profile is mostly Lua 5.1's own table of strings.
On one busy machine it took Redis 0.67 s, our release build 0.8 to 1.0 s, and our debug build 1.1 to 1.2 s. So the test measured the core.

| the script | seconds in the debug build, in four runs |
|---|---|
| as written | 1.11 to 1.23 |
| with 65,536 elements, the fewest that need 32-bit lengths | 0.68 to 0.94 |
| with numbers for the large map's keys | 0.42 to 0.56 |
| with both, as CI now runs it | 0.28 to 0.41 |

It still packs and unpacks every kind of value and of length. [The manual](../docs/scripts.md) gives the limit.

## No wrong answer is excused

We read every case of `checks/finds` that was excused or left out, and the verdicts that the others' symptoms match.

| cases | what was wrong | now |
|---|---|---|
| Eight of bugs 361, 362 and 439, and one of 272 | They judge data or order, and were left out. | They must pass. Three have deadlines that a crowd could spoil, so they run among the calm cases. |
| 57 and 468 | They could pass without reaching their fault. | That fails them, and nothing of theirs is excused. |
| 321, 378, and two scripts of 322 | A wrong value counted as the excused failure, or wasn't looked at. | They assert that each reply is right or an error. |
| 455 | Any reply to `EXEC` was excused, even one that denied a write that showed. | It asserts the reply. |
| Seven of Redis's own tests, mostly of expiry under `WATCH` | They were skipped for their margins of a second. | They are a calm case. |

The others excuse only a wait, a rate or an error reply. The audit's cases are judged breach by breach, so their symptoms hide nothing.

Two gaps are left. Seven cases of bugs 92, 284, 374, 413 and 454 need the programs of 0.5 or 0.6, which CI doesn't build, and some of them judge lost keys.
And Redis's stress tests, and a few that count on its single thread, are still skipped: `.ci/stock/redis_adapter.py` names them.

## The checks

| check | what it does |
|---|---|
| `build`, `run`, `test` | builds with the lock file as it is, starts the program as the README does, and runs `cargo test --workspace`, with the long tests that it leaves out |
| `simulation` | the fault simulation's long ranges of seeds, and its search for each planted bug |
| `format`, `clippy`, `doc` | rustfmt, and Clippy and rustdoc without warnings |
| `lint`, `ruff` | ruff, mypy, ShellCheck, ESLint, Luacheck and the C compiler's warnings. The files in `.ci/lint/exempt.txt` get only ruff's search for likely bugs |
| `tidy` | no crate imports a higher layer; links and paths in documents exist; the indexes are complete |
| `fuzz-targets` | the fuzzer's targets still compile. Fuzzing is random, so it is not part of this run |
| `audit` | [a short audit](../checks/independent-audit/short.py) of real processes: a sound build keeps every promise, and each planted bug breaks the one that it should. Half of it needs root, `nft`, `tcpdump` and `redis-server` |
| `known-bugs` | [each known bug's cases](../checks/README.md) on real processes. A wrong answer, a lost write or a hang fails it. It needs root |
| `audit-checks`, `known-bugs-judge` | try the judges of those two on outcomes that are known to be bad |
| `planted-loss` | plants a bug that loses a write, and requires that a run of `known-bugs` fail for it |
| `guide` | follows the operating guide on three hosts, with TLS, a partition and new certificates |
| `dependencies`, `advisories` | `cargo deny`: licences, sources and banned crates; the RustSec database |
| `dist`, `package` | makes the archive and the Debian package; installs the package, runs a cluster from it, and removes it |
| `stock-clients` | drives real clusters with unmodified Redis clients, applications and a browser |

All cases run from one queue, and as root each has a network of its own. That includes each test of `cargo test --workspace`, which Cargo hands to the queue.
[The checks' README](../checks/README.md#how-ci-runs-them) has the stages of a run, and says how to renew the times.

## Why runs were refused, and tests failed now and then

| what | cause | now |
|---|---|---|
| `the_cluster_measures_its_price_and_says_what_it_saved` | Every cell shows a utilization of 0 for about a second after the cluster is healthy, which we saw in three starts of three. A quiet machine can probably measure the price sooner. On busy cores that took 9 s or more, and the test never failed. | It waits for the figure, of every cell. |
| `80-written_set_limited` | It needed gateways to choose to copy the set, which depended on the load. | Those copies are gone, and the case orders bundles. Our one run had 9,024 hits of them. It had four crowded cores where it uses twenty, and failed because a killed server was not ready again in time, so it is unconfirmed. |
| `167-redis_py_repeats_a_pipeline--no-disk` | [hiredis drops the reason](bugs/611-hiredis-drops-the-reason.md). | The client logs it, and both parsers are tested. |
| `AgainstRedis10` | Probably [the script that timed the core](#a-test-that-timed-the-core), which is in this case and was shortened after that refusal. The output was cut. | It passed 100 times in a row, four at once on four busy cores. Its three tests of stale keys also passed over 1,000 times each, from a script. |
| a full disk | A run took 29 GB. In our build of nine packages, incremental files were 3.2 GB of 5.1. | `.ci/run` keeps none, and says at its start if under 20 GB are there for it. That figure is an estimate. |

Our machine already builds without debug information, so dropping that would have gained nothing.

## Tests that had been eased

| test | how it was eased | now |
|---|---|---|
| E1: merged pages, and a cell's share | It stopped reaching the bound, and ran among the calm cases. | **Replaced** by [one that reaches it](bugs/101-gathering-makes-its-own-room.md), which is still a calm case. |
| E4: the simulation's races | No clock stepped until all cells had caught up. | **Restored.** They stay out of `--wide` and `--ambushes`, which replace their keys. |
| E4: its flushes | The capacity was raised before the last transaction. | **Traced, and restored** unless [the move budget is tiny](simulation.md). |
| E5: its judge of flushes | It excused a torn write. | **Restored** with the fix of bug 545. |
| E6: bundles after a drain | It had more reads and products, and lost its form with two cells. | **Restored:** 12,000 reads, in both forms. They stay paced, or a faster machine would allow less time. The larger case is a third form, with its 30,000. On two cells that one needs 24,000, and CI leaves it out. |
| E7: cases of moves | They gave bundles no memory. | `gathering_evicts` and redis-py's cluster clients **run both ways,** as the plain clients did. A fan-out of 0 went with the gateways' copies. **Not restored:** the dashboard, Node's cluster clients and `busy_connection_is_never_gathered`, which judge moves. |
| E8: a plot with a frozen router | It waited 11 s in place of 9. | **Restored:** both are plots. CI runs the plots with stopped clocks too. |
| E10: a slot's parts | They grew from 512 keys to 768. | **Kept.** That changed the product to meet an unchanged limit, and stored logs depend on it. |
| E14: bids before an expiry | They got longer lives. | **Replaced:** the first lives, and those between, must give no wrong read. Only the longest must be in time, which is the cost of bug 426's fix and of stamps. |
| E19: written best-sellers | It passed by its seed. | It has six seeds. Two miss the fan-out, which is **[open bug 610](bugs/610-best-sellers-stay-apart.md).** |
| E20: cases of fixed bugs | They could fail with `UNAVAILABLE`. | **Restored:** 23 must now pass, and three of those run alone. Bug 80's case and eleven that judge a wait or a rate are still `timed`. |
| E21: cases that judge lost keys | They needed old programs. | **Replaced** by tests on fixtures. Bug 481 has its test in `.ci/stock`. |

Seed 1501 of `--workload races` failed, outside CI's range: two expired keys couldn't be read for 3 s with everything up. Their leader was waiting to revoke copies, from a holder that had lost its folder, as had a peer. That ended just after the judge gave up.
