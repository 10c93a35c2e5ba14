# 125. Offered twice its capacity, a cluster answers less than two thirds of that capacity

**Open.** Found by the cases of earlier releases.

**How it showed.** `gateway_surge` and `server_surge` of `checks/faults/overload.py` ask for 80%, and `c2a76fd` gave 57% and 66%. Both recovered within 2 s, and no answer was wrong.
0.4 gave 75% in the first, and its second was void. Each ran once, on 8 cores of a crowded machine.

**Cause.** Not traced. Repeat both on an idle machine first.

**Test.** Those two cases, which [are expected to fail](../../checks/faults/bugs.txt) now and then. On a busy machine they may be void instead, which is accepted too.

## In 0.6

Another load gets [87% or more](../faults-at-the-peak.md) at twice and five times the capacity. But neither of these two cases passed in three runs each, beside other work. We didn't keep whether they failed or were void.

[Five causes](../overload.md#one-gateway) were then traced and cured. In one run each, `server_surge` passed, and `gateway_surge` rose from 37% to 68%, which still fails. Writes are never refused, and take much of the rest.

**A light load can be taken for a surge.** At `46fed098`, seeds 64009616 (`--workload strings`) and 64009973 (`commands`) of `--bundles --freezes --ambushes --panels` refuse a query under a light load.
In the first, a router had been frozen and then deaf for 400 ms. It seems to have taken the late replies for a jam, and cut its limit to two queries. We didn't trace the second.
The 1,050 seeds of that mode at `12574592` had no such refusal, so the pacing of crowds may be to blame. This is open.

## After 0.6

One cause of a low share on a full network was [bug 354](354-witnesses-starve-checks.md). Its fix isn't aimed at the two cases above, or at the refusals of a light load.
Near `ac40cbcb`, seed 65 of `--freezes --ambushes --panels --plant FenceMissesPanel` had such a refusal, after most servers had been frozen together. At `70c08449` that test passes, probably only because the seed draws another run.
