# 125. Offered twice its capacity, a cluster answers less than two thirds of that capacity

**Partly fixed.** The surges are open. Found by the cases of earlier releases.

**How it showed.** `gateway_surge` and `server_surge` of `checks/faults/overload.py` ask for 80%, and `c2a76fd` gave 57% and 66%. Both recovered within 2 s, and no answer was wrong.
0.4 gave 75% in the first, and its second was void. Each ran once, on 8 cores of a crowded machine.

**Cause.** Not traced. Repeat both on an idle machine first.

**Test.** Those two cases, which [are expected to fail](../../checks/faults/bugs.txt) now and then. On a busy machine they may be void instead, which is accepted too.

## In 0.6

Another load gets [87% or more](../faults-at-the-peak.md) at twice and five times the capacity. But neither of these two cases passed in three runs each, beside other work. We didn't keep whether they failed or were void.

[Five causes](../overload.md#one-gateway) were then traced and cured. In one run each, `server_surge` passed, and `gateway_surge` rose from 37% to 68%, which still fails. Writes are never refused, and take much of the rest.

**A light load can be taken for a surge.** At `46fed098`, seeds 64009616 (`--workload strings`) and 64009973 (`commands`) of `--bundles --freezes --ambushes --panels` refuse a query under a light load.
In the first, a router had been frozen and then deaf for 400 ms. It seems to have taken the late replies for a jam, and cut its limit to two queries. We didn't trace the second.
The 1,050 seeds of that mode at `12574592` had no such refusal, so the pacing of crowds may be to blame. [It was](#the-light-loads).

## After 0.6

One cause of a low share on a full network was [bug 354](354-witnesses-starve-checks.md). Its fix isn't aimed at the two cases above, or at the refusals of a light load.
Near `ac40cbcb`, seed 65 of `--freezes --ambushes --panels --plant FenceMissesPanel` had such a refusal, after most servers had been frozen together. At `70c08449` that test passes, probably only because the seed draws another run.

## The light loads

At `30f53588`, seeds 1223 and 1301 of `--freezes --ambushes --bundles --panels` refused one, of 600 that we ran. In both, the median read took about 25 ms, and some took over 50 ms.
A few servers refused a read as overloaded within 2 to 14 ms. A server also says that when too many reads wait for a lock or for its leader.
In a crowd, each such refusal counted as a jam, and one was enough to judge the cluster by its slowest quarter.

**Fix.** A refusal counts only if its server was slow too, as one is that has measured a queue. Two such servers are needed (`crates/router/src/overload/starvation.rs`).
The test is `refusals_show_a_queue_only_if_their_own_servers_are_slow`, beside it.

**Wrong guesses.** We had blamed the limit on bytes. But in a scripted freeze of all servers, for up to 1.8 s, a light load was not refused: late queries stop counting toward it.
Three scripted crowds didn't show the real cause either, so its test gives the samples directly.

Afterwards, seeds 1000 to 1999 of that mode refused nothing. Other changes had redrawn their runs, and at the earlier rate about three would have.
A zone's return wasn't tried again, nor were the two surges.

## Measured waits

Routers now keep queries and commits within [windows that servers' waits drive](../measured-waits.md), where every run is listed. Full servers had collapsed through refusals, hedges, checks and repeated rounds.
The tests are in `crates/router/tests/scenarios/windows.rs`.

**Cost.** A stamp in each request, a wait in each reply, and two system calls for a read of a socket whose requests have waited.

**What is left.** `gateway_surge` is no better, and `server_surge` has had too few runs, so both stay excused. In a crowd, `it_refuses_nothing_for_distant_servers_that_report_no_wait` is expected to fail.

We then compared `gateway_surge` with the program before those windows, in turn, on a busy machine. `a37e8629` answered 47 and 28% of its capacity, and `e6164481` 62 and 66%. So it is no worse, and still under the 80% that the case asks for.
Nor is the crowd of 210 servers and 180 gateways worse. In two alternating runs each, on a quieter machine, this release answered 99% of its 400 queries a second from the 21st second on, and `a37e8629` from the 21st and the 27th.

## In 0.8

[Cutoffs](../cutoffs.md) have replaced the windows, and `it_refuses_nothing_for_distant_servers_that_report_no_wait` passes.
But a server takes a longer transit that eight connections share for a queue, until it has lasted for 2 to 4 s. Cutoffs don't help a full gateway.

With 48 servers and 70 gateways, twice the peak now gets 61 to 65% of it, and nothing fails from 2 s afterwards. `gateway_surge` got 47 to 67% on a starved machine, so it stays excused. [The cause](../cutoffs.md#shedding-beside-a-short-queue) is that queries grow dearer.
