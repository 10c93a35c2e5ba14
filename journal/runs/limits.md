# The figures behind the limits

Each loss that was known on the way to 0.6, with a link to its runs. A figure is 0.4's unless it names another release, and many are from single runs.
[The limits](../../docs/limits.md) say what holds now.

## Where it gains nothing, or loses

| when | what happens |
|---|---|
| You don't start gateways with `--trust-clocks` | Each read waits for a round trip between two servers. [That costs speed](../cheap-checks.md), and 0.4's figures were all measured without it. |
| You have few servers | With three there is nothing to gather. With 12, eleven workloads ran at [0.89 to 1.15](../small-clusters.md#live) of hashing's rate, in single noisy runs, and one run of `tallow` at [0.71](0.4-benchmarks.md#12-servers). With 48, traffic that can't be gathered ran at as little as 0.82. `--placement hash` turns moves off. |
| Queries read one key, or don't repeat | Items stay at home, and you have a durable store that is slower than Redis. |
| Sets overlap, or soon end | An item has one owner. On `bazaar` and 120 servers the p99 is [worse than Redis's](0.4-machines-120.md), four times or more from 10,000 queries a second. From 13,500 or 16,500 it refused reads that 0.3 answered, and hash placement kept a p99 of 100 ms to a higher rate. On 48 it was no better, and in one run was [lower with hashing](../loud-copies.md#what-was-chosen). On a real shop's invoices, simulated fan-out fell only from 16 to 7.9 ([0.4](placement.md#real-traces)). |
| Queries have stray keys | Each costs a visit. With a quarter of the keys stray, simulated fan-out fell only from 36 to 20 ([0.4](placement.md#workloads-written-to-hurt)). |
| A client merges many users' pages into one pipeline | The pages aren't each gathered: simulated fan-out was [7.1 to 9.8, of 10](../shared-connections.md). A gateway also cuts ioredis's pipelines, into [1.3 queries each](../verdicts.md#which-reads-were-sent-together). |
| You can place keys by hand | Redis with each set on one server had twice the peak of Huddle's gateways, and 1.2 times its library's ([0.3](0.3-benchmarks.md#where-it-falls-short)). |
| Sets turn loud one after another | The p99 is unsteady. At a fixed 20,000 queries a second of `flash` it was [1.8 s, and 0.8% of reads failed](peak-48-more.txt), while the busiest of 48 servers was 39% busy. In the one run that we examined, nine in ten slow queries came from one client machine that was resending packets. |
| One set suddenly takes a third of all queries, and is written | At 30,000 reads a second of it, [reads failed for 4 s, and the p99 was then 82 ms](0.4-five-minutes.md). Later changes [prevented such failures in an imitation on one machine](../loud-onset.md), where the first 2 s still had a p99 of 0.7 to 2.6 s. |
| A set is read often, in a cluster that has little to do | It isn't loud, so a gateway [may give up its copies](../bugs/78-loud-set-uncopied.md), and its cell then serves it. |
| A loud set fills its cell's links while the CPUs are nearly idle | It [isn't copied](../loud-onset.md#what-is-left), since load is judged by CPU. Reads then take seconds. |
| A hot key is written every few reads | No copy pays, so one cell serves it: on one-core servers, [44,000 reads a second](peak-48-more.txt) at a p99 of 77 ms. With one write in 1,000 reads, copies carried 165,000 at 24 ms. |
| You have hundreds of gateways or library clients | Their copies seldom pay. On 48 servers, 396 had a fan-out of [3.2 and a p99 of 58 ms, where 12 had 1.6 and 11 ms](peak-48-more.txt). Leaders used 19% more CPU, and followers 55%. With 396, one cell was full at [13,000 queries a second](../mirrors.md#what-is-left), while the median server was 40% busy. |
| `--copies` is well below its default | Loud sets take the best-sellers' room. With 2,000, simulated fan-out was [1.8, against 1.3 by default and 1.5 in 0.3](placement.md#where-huddle-loses-or-gains-little). |
| You order many moves | They count against what gathering has saved. On 12 servers, 640 scattered moves a second nearly stopped it: a fan-out of [3.2 against 2.0](0.4-five-minutes.md#the-rehearsal), in one run each. |
| The budget or the capacity is too small | Sets gather only in part. With a quarter of the budget, simulated fan-out was 20 and not 3 ([0.4](placement.md#the-budget)). `huddle status` says when that is so. |

## What it costs

| | figure |
|---|---|
| Space | Three replicas, and three times the capacity on each disk, or [more with small items](../../docs/sizing.md#disk-space). Overwriting 2 KB [writes 8 KB](../full-servers.md). |
| A write | It waits for two disks: a p99 of [3 ms](../cheap-entries.md#figures) on a quiet machine. |
| A write to a key that many gateways have copies of | At a busy leader it waits up to 1 ms more for each of them, and [50 ms at most](../written-loud-sets.md#what-was-chosen). One client then gets as few as 20 such writes a second, one after another. |
| Scripts on one key | [1,300 to 2,000 a second](../scripts.md#who-wins-a-busy-key). |
| Moving | At one move for six queries and 70% of the peak, the p99 of reads doubled ([0.3](0.3-benchmarks.md#where-it-falls-short)). The cluster measures [about half](../small-clusters.md#what-it-costs-and-what-is-left) of a move's real price, so traffic that seems to break even loses. |
| A gateway's own peak | Its threads share their copies. With four it had [0.90 to 1.06 of 0.3's peak](../copies-lock.md#figures) on `tallow`, and with eight 0.93 to 1.19. |
| Uneven load | Only busy cells shed load. Of 399 servers, the busiest used [3 to 3.5 times](0.4-benchmarks.md#399-servers) the mean CPU, and once 9 [in 0.3](0.3-benchmarks.md#where-it-falls-short). |
| TLS inside the cluster | [32 to 37%](0.4-benchmarks.md#what-tls-costs) of the rate of large reads on 399 servers, and 26 to 28% on 12. |

## When something fails

No fault below gives a wrong answer, as long as [what the promises assume](../../docs/promises.md#what-the-promises-assume) holds. [The known issues](../../README.md#known-issues) lists the open bugs.

| when | what clients see |
|---|---|
| A cell's leader fails | Its writes stop for up to 1.2 s ([0.3](../../docs/promises.md#what-a-failure-costs)). Reads go on, but a key that was being written waits about 0.7 s: that happened in [5 of 36](../overload.md#figures) failures under load, and in [13 of 40](../reads-without-a-leader.md#what-it-doesnt-cover) on a busy machine. |
| Two servers of a cell are down, or one while another catches up | The cell's keys are unavailable. So they may be if a second server restarts [within 10 s of a death](../../docs/promises.md#one-server-is-dead-and-another-restarts), until the first returns. |
| A drain or a new cell moves a slot that chosen keys have crowded | It [has no home](../bugs/49-crowded-slot-stops-a-drain.md) until its last part has arrived, so commands on its keys may fail. |
| Two disks of a group are restored, or one beside former members of the coordinator, and no server that knows better is up | They may **serve old values**, and confirm writes, [until one returns](../rejoining.md#what-no-running-server-can-know). Then they stop. |
| A cell is down, and a pipeline has many of its keys | The pipeline waits out [about one deadline](../bugs/66-pipeline-to-a-dead-cell.md), and so do the replies for its other keys. |
| A server falls behind during a flood of writes | The writers are [slowed until it has caught up](../bugs/62-refused-writes-go-to-followers.md), to a quarter or a half of their rate. Large writes also wait while a table's checkpoints fall behind. What a cell can't save within the deadline fails. |
| All three disks of a cell are lost | So are its items. [Restore them](../../docs/recovery.md#recovering) from a backup. |
| A leader is slow or paused while a loud set is being copied | That set's reads wait for the copies, [up to 200 ms](../loud-onset.md), though its followers could answer. |
| All three disks are slow | With syncs of 200 ms, [many writes end as `UNKNOWN`](../slow-disks.md#figures). Reads go on. |
| A gateway is paused or lost | Writes to the keys that it has copies of wait once in each cell, for 0.2 s. Other gateways' reads of a copied set [wait 30 ms, or 200 if it is very loud](../loud-onset.md). After a pause of 1 s under load, it refused [1,700 to 2,800](../overload.md#figures) old reads. |
| A slow link spreads out a long pipeline, and its gateway is overloaded | Its reads may be refused, since it [looks like a stream](../bugs/154-slow-pipeline-is-shed.md) until its replies fill the socket. |
| It is offered too much | [Old reads are refused](../../docs/gateway.md#overload), and it answers less than it could: at worst [55% of its capacity at twice that load, and 41% at five times](../overload.md#figures). The p99 is usually back 2 s after a surge, but twice took over 5 s. Each router keeps [a small share](../bugs/77-surge-share.md) of full servers, whatever its queries cost. Writes are never refused, so a flood of them slows reads: to a p99 of [130 ms](../slow-disks.md#figures) through the same gateway. |
| Every cache is cold, at full load | [About half of the reads failed for 3 s](0.4-scale.md#a-large-cell), and some writes, with 3 GB on each server. With more data than memory, reads failed for several times as long in [an earlier release](0.3-scale.md#large-cells); that wasn't measured in 0.4. |

## What hasn't been shown

- **Huddle is young.** Nobody runs it in production. It is tested only on x86-64 Linux, and its container file not at all. Its dependencies were
  [compared with known advisories](../../CONTRIBUTING.md#dependencies) only by hand.
- **Size.** 0.4 has run on 120 separate machines, once [for five minutes at 90,000 queries a second](0.4-five-minutes.md), with a p99 of 23 to 131 ms between faults.
  On one machine, [1,000 servers](0.4-scale.md) ran with 40 gateways, but with 400 answered next to nothing. The coordinator's traffic grows with the square of the cells.
  [Earlier releases](0.3-scale.md) ran on 400 machines, and with 9 million items in a cell.
  [The design](../../ARCHITECTURE.md#limits-of-the-design) has further limits, such as 1,024 cells for hints.
- **Some of the audit's scenarios fail,** for bugs 46, 78 and 80 of [the known issues](../../README.md#known-issues).
- **Real traffic.** The benchmarks are models. Our two real traces have 4,000 items each, and no writes.
- **Distant regions.** No measurement spans regions. If every round trip takes over 170 ms, a router runs [only two queries at a time](../overload.md#wrong-guesses).
- **`simulate`'s predictions** were within 20% of a live cluster in [eight cases of ten](../verdicts.md#the-result). In the other two, its fan-out was 31% and 44% too low.
