# Faults near the peak

**The question.** What do ordinary faults cost at 70% of the peak, with moves going on?

**Writes, a dead cell and bad links meet their aims, but for one stall of 1.15 s. The p99 of reads misses its 30 ms,** mostly without any fault too.

This is 0.5 (`8bbada82`) against 0.6, in three alternating runs on a machine that ran nothing else. That 0.6 had witnesses, bundles and [the doubt of a zone](silent-zones.md). It lacked the spread of first leaders, and the last changes against overload.
Seven clusters ran side by side, each with three gateways in three zones. One of 12 servers shared four cores with its client, and one of 24 shared six. Data was in memory, and a sync took 0.5 ms.
A fifth of the commands were writes, and the rest read 30 keys of 512 bytes. On 24 servers half of the reads were of overlapping sets, which bundles served, and up to 100 moves a second were ordered.

Each program got 70% of its own peak. On 12 servers those were 9,600 and 9,800 commands a second. **On 24 they were 6,800 and 12,800, so 0.6 had nearly twice the load.**
Every key's history was checked, and none was wrong. Figures are worst first, and **bold ones of 0.6 miss the aim**. A machine that *dies* sends no reset. Its rows have writes in a pool of their own, and leave out a dead zone's gateway.

| fault | figure | aim | 0.5 | 0.6 |
|---|---|---|---|---|
| *12 servers,* no fault | reads' p99 in 4 s, ms | | 101, 89, 70 | 88, 83, 21 |
| a leader dies | the same | 30 | 81, 78, 52 | **40, 36,** 23 |
| | writes' stall, s; errors | 1.1; 0 | 1.16, 1.14, 1.13; 23 to 12 | 0.83, 0.68, 0.68; 0 |
| a follower dies | reads' p99 | 30 | 52, 45, 33 | **77, 46,** 23 |
| | writes' stall; errors | 1.1; 0 | 0.67, 0.66, 0.58; 0 | 0.08, 0.08, 0.07; 0 |
| a zone dies | reads' p99 | 30 | 52, 35, 31 | **152, 40,** 28 |
| | the same, from 2 s after | | 24, 24, 14 | 21, 20, 12 |
| | writes' stall; errors | 1.1; 0 | 1.15, 1.12, 1.11; 58 to 34 | 0.95, 0.95, 0.91; 0 |
| *24 servers,* no fault | reads' p99, in six runs | | 98 to 41 | 95 to 41 |
| a leader dies | reads' p99 | 30 | 88, 75, 73 | **121, 82, 65** |
| | writes' stall; errors | 1.1; 0 | 1.17, 1.14, 1.14; 3 to 1 | 0.82, 0.78, 0.69; 0 |
| a leader is paused | reads' p99 | 30 | 69, 60, 34 | **119, 77, 48** |
| | writes' stall; errors | 1.1; 0 | 1.14, 1.13, 1.12; 2 to 0 | **1.15,** 0.78, 0.71; 0 |
| a follower dies, with its bundles | reads' p99 | 30 | 103, 65, 57 | **97, 81, 58** |
| | the slowest write, s | 0.5 | 0.71, 0.70, 0.62 | 0.24, 0.24, 0.16 |
| one is killed | reads' p99 | 30 | 77, 70, 63 | **73, 72, 68** |
| | the slowest write | 0.5 | 0.66, 0.62, 0.55 | 0.26, 0.23, 0.19 |
| a zone dies | reads' p99 | 30 | 91, 73, 60 | **301, 203, 193** |
| | the same, from 2 s after; as it returns | | 31, 27, 27; 118, 76, 68 | 197, 196, 51; 249, 144, 114 |
| | writes' stall; errors | 1.1; 0 | 1.15, 1.15, 1.13; 34 to 23 | 1.01, 0.97, 0.97; 0 |
| a zone is cut off | reads' p99 | 30 | 73, 72, 66 | **346, 273, 171** |
| | the same, from 2 s after; as it returns | | 42, 36, 24; 62, 50, 41 | 348, 246, 74; 520, 272, 135 |
| | writes' stall; errors | 1.1; 0 | 1.16, 1.16, 1.14; 48 to 25 | 0.99, 0.99, 0.94; 0 |
| *12 servers,* two of a cell are killed | other commands answered within 1 s, from 5 s after, % | 95 | 0, 0, 0 | 100, 100, 100 |
| its three machines die | the same | 95 | 0, 0, 0 | 100, 100, 100 |
| a leader loses 5% of its packets | it hands over after, s | 2 | not in 8 | 1.81, 1.48, 1.15 |
| 10% | | 2 | not in 8 | 1.32, 1.04, 0.99 |
| 20% | the same; errors | 2 | 3.64, 2.91, 2.26; 132 to 19 | 1.45, 1.43, 1.41; 3, 0, 0 |
| a follower loses 5% | writes' p99 from 2 s after, times the one before | 2 | 4.7, 4.5, 4.2 | 1.57, 1.08, 0.83 |
| 20% | | 2 | 16, 10, 7.1 | 1.33, 0.83, 0.67 |
| either | writes' p99 in those first 2 s, ms | | 575 to 208 | 66 to 28 |
| a follower runs for 5 ms in 100 | times the p99 before | 2 | 7.7, 6.1, 3.9 | 1.10, 0.96, 0.76 |
| its syncs take 200 ms | | 2 | 3.0, 1.9, 0.7 | 0.85, 0.68, 0.65 |

**Reads.** So many processes on so few cores queue without any fault, so these runs can't show 30 ms. One server's death is within that noise.
A zone's is not, where bundles carry the load: the p99 stays high while it is away. We take that for the cost of reading a third of the sets from their owners.
On separate machines a zone also takes a third of the CPU with it, so 70% of the peak is more than the rest could serve.

The three errors beside a lossy leader weren't traced.

## An earlier run, before witnesses and bundles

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
