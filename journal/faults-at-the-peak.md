# Faults near the peak

**The question.** What do ordinary faults cost at 70% of the peak, with moves going on?

Twelve servers and three gateways in three zones shared five cores with their client. It offered 9,700 commands a second through 768 connections: a fifth were writes, and the rest read 30 keys of 512 bytes.
Every key's history was checked, and none was wrong. Each row ran three times, after copies got their fences and before checks asked only one peer.

**The runs were harsher than intended.** The peak of 13,900 was measured on an otherwise idle machine, but six rows then ran side by side on it, and its host held the cores back in four of six runs.
So without any fault, the reads' p99 was 991, 59 and 22 ms. Figures are worst first, and **bold ones miss the aim**.

| fault | figure | aim | runs |
|---|---|---|---|
| a leader dies | reads' p99 in 4 s, with writes in a pool of their own, ms | 30 | **643, 99,** 25 |
| | writes' stall, s | 1.1 | 0.75, 0.73, 0.64 |
| a follower dies | reads' p99, likewise | 30 | **308, 122,** 22 |
| | writes' stall | 1.1 | 0.74, 0.67, 0.55 |
| a zone dies | reads' p99, likewise | 30 | **380, 332, 101** |
| | reads' p99 in one pool with the writes | 30 | **1,228, 846, 582** |
| | writes' stall, in either | 1.1 | 1.03 to 0.90 |
| two servers of a cell are killed | other commands answered within 1 s, from 5 s after, % | 95 | **57, 77,** 100 |
| its three machines fall silent | the same | 95 | 96, 100, 100 |
| a leader loses 5% of its packets | it hands over after, s | 2 | 1.5, 1.5, 1.2 |
| 10% | | 2 | 1.6, 1.4, 1.2 |
| 20% | | 2 | **2.3,** 1.99, 1.5 |
| a follower loses 5% | writes' p99 from 2 s after, times the one before | 2 | 1.0, 0.7, 0.5 |
| 20% | | 2 | 1.1, 1.1, 0.9 |
| either | writes' p99 in those first 2 s, ms | | 527 to 199 |
| a follower's syncs take 200 ms | times the p99 before | 2 | 1.3, 0.7, 0.4 |
| a follower runs for 5 ms in 100 | | 2 | **30, 6.5, 4.5** |
| twice the capacity of three cores | answered, % of it | 85 | 98, 118, 138 |
| five times | | 85 | 87, 98, 107 |
| strings of 16 MiB are written at 1 Gbit/s | elections; small reads' and writes' p99, ms | 0 | 0; 233, 223, 152; 244, 206, 190 |
| at 400 Mbit/s | | 0 | 0; 459, 411, 364; 711, 381, 356 |

No command failed, except beside the dead cell and in the surges. Shares above 100% mean that the capacity was understated.
At five times, the writes alone fill the cluster and are never refused, so 490 to 2,980 commands still failed 4 to 6 s after the surge.

**Why reads miss their aim.** In one pool, writes that wait for an election take every connection, and reads queue in the client. With pools apart, a zone's death is not traced.
Reads of keys that were being written wait for the election, and a hedge may take 120 ms.

**Why a stuttering follower does.** Every write waits for each follower with a read lease. [Lost packets](lossy-links.md) now cost a follower its lease. Mere lateness doesn't,
since a server without a lease isn't ready, and a busy machine would make all of them unready.

[The cold cluster](bugs/75-starved-gateways.md#in-06) has its own figures.
