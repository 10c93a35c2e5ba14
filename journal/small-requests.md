# Why does a small request take over twice Redis's CPU?

The aim was 1.3 times the CPU of Redis behind twemproxy. **It is missed: a `GET` takes 2.6 times, an `HGETALL` 3.2 and an `MGET` of 20 short values 2.7.** No local change can reach it, since the kernel alone takes nearly that.

## The figures

    scripts/read_costs.py PROGRAM --rival --cases gets:1:100,hgetalls:1:100,mget:20:100 --warmups 1 --runs 1 --seconds 1

These are two runs of 1 s on 32 quiet cores, with one cell and 32 clients, at `505419a3`. The second also had [mixed batches](mixed-batches.md), which these reads don't use. Figures are the servers' + the front's µs.

| read | Huddle | Redis and twemproxy | ratio |
|---|---|---|---|
| `GET` of 100 bytes | 22 + 28; 21 + 26 | 3.4 + 15.5; 3.5 + 15.1 | 2.7; 2.5 |
| `HGETALL` of 8 fields | 26 + 35; 30 + 37 | 4.0 + 14.1; 4.9 + 16.8 | 3.3; 3.1 |
| `MGET` of 20 x 100 bytes | 52 + 34; 51 + 38 | 9.6 + 21.6; 11.1 + 22.9 | 2.8; 2.6 |

Pipelines and the library were timed only on two cores of a machine with a load of 140, where a `GET` took 54 µs against 14. These are medians of three runs, with their ranges, from before the changes below.

| read | Huddle | Redis and twemproxy |
|---|---|---|
| 100 pipelined `HMGET`s of 100 bytes | 1,109 (967 to 1,176) | 1,233 (953 to 1,723) |
| the same of 2 KB | 1,662 (1,537 to 1,795) | 2,491 (2,277 to 2,646) |
| the library, with the benchmark's checks: 20 x 100 bytes | 438 (407 to 445) | |
| 110 x 2 KB | 1,064 (884 to 1,481) | |

The library's figures are two to three times those that 0.7 had on another day. They need a quiet machine, with 0.7 beside them, before anything is concluded.

## Where it goes

This is `perf record` of the same runs, in percent of all Huddle's processes. It also caught the end of the loading.

| | `GET` | `HGETALL` | `MGET` |
|---|---|---|---|
| the gateway's kernel time | 30 | 26 | 21 |
| the servers' | 16 | 14 | 17 |
| the gateway's own, with its libraries | 25 | 26 | 20 |
| the servers' | 29 | 34 | 41 |

- **The kernel's part of a `GET` is about 22 µs, and the aim is 24.** So our own code would have to cost nothing. For `HGETALL` the kernel's part is 25 against an aim of 26, and for `MGET` 33 against 42.
- **A read needs two servers.** `strace -c` counts 3.0 sends, 3.0 receives and 3.4 waits in the gateway for a lone client's `GET`: its client, a server and a witness. A proxy needs two sends and two receives.
  With 32 clients and the gateway slowed by `strace`, it is 1.2 of each. On the quiet machine fewer requests share a message, and they are spread over three servers, where the rival's all go to one.
- **Our own code is flat.** For a `GET`, the allocator is 8%, the rest of the C library 7% and tokio 5%. No function of ours has 1%.

## What was changed

| change | its share of the profile before |
|---|---|
| The encoding of a map, a set or a list of pairs gets its size at once. For eight fields it had doubled its buffer five times. | The servers' `_int_malloc` was 2.2% for `HGETALL`, and 0.4% for `GET`. |
| A reply's two stamps are looked for at the ends of the list first. Each had been a search of 4,096. | 0.6 to 0.7% |

Those shares bound what each gains. Neither was timed by itself, since runs differ by 5 to 10%.

## What would reach it

None of these was built.

| idea | what it might save, and why not |
|---|---|
| Answer from a lease, with no second server | A third of the messages. It would trust a clock, which [the promises don't](frozen-clocks.md). |
| Let a busy gateway wait some microseconds, so that more reads share each message | Most of the kernel's part beyond the client's own two calls. It adds that wait to every read. |
| Send a light load to two servers of a cell, and not three | Up to a third of the messages. It changes which server is asked, and so needs the simulations of overload again. |
| A path for one key that makes no query | Perhaps half of the gateway's own time. It would be a second copy of the rules for witnesses, redirects and hedges. |
| [Another allocator](keys-and-bytes.md), or [a build with a profile](the-gateways-share.md#what-failed) | About 3% and 8%, as measured before. |
