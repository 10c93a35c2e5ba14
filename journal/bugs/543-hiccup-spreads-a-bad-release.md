# 543. A hiccup as a roll begins hands the new release to a server of every cell

**Fixed.** CI's check `roll` failed once on another machine, whose log is lost. We ran it on a crowded machine, and 60 scenarios passed.
Then we made all of a cluster's syncs hang together every few seconds, for up to 2 or 5 s, as they do on a disk that many clusters share. Three of about 25 runs of `bad-release` failed, all in this way.

**How it showed.** The first wave had two servers, one of each cell, and both got the bad release. It should have had one.

**Cause.** Servers that weren't ready went first and all together, whatever the size of a wave, so that a release which never gets ready can be left. But every follower is unready for as long as its disk stalls.
One such status was enough. At 400 servers a third of them could have stopped at once, before any had tried the new program.

**Fix.** They still go first, but beyond a wave's size only once they have been unready in every status for 30 s (`huddle/src/roll.rs`).

Reading the command showed two more races, which no run met.

| race | fix |
|---|---|
| A wave is back once its replicas agree at any shared mark, which may be just after the restart. So the new program may have applied next to nothing. | The first seated server works for 3 s more, and must then agree again. |
| A roll gave up if the coordinator was changing its leader as it began, as it is when an interrupted roll has just stopped that. | It waits, and says why. |

**Test.** `a_hiccup_makes_no_wave_larger` in `huddle/src/roll.rs`, and `bad-release` in `checks/upgrade/roll.py`. The simulation has its own operator, and doesn't run the command.

**Cost.** A roll takes 3 s longer. Going back from a release that has left several servers unready begins 30 s later.
