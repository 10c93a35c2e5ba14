# What does a read's safety cost, and who should ask the second server?

*[Witnesses](witnesses.md) have since done the first three of its next steps.*

**The problem.** [Word from two servers](frozen-clocks.md) of each cell must reach a query after it began, and [word from four cells](the-guard.md). On 48 servers, `tallow` got 11,100 queries a second by default,
and 22,500 with `--trust-clocks`. The aim was 90% of the second. **It isn't reached yet.** A server's check stays the default, because the router's ping, which looks faster, was built only as an unsafe trial.

## What changed

| change | why | its gain by itself |
|---|---|---|
| Siblings share the guard's answers, and a busy process pings only if too few cells were visited (`router/src/router/guard`) | Each thread pinged for itself. | Laziness takes pings from 0.35 a query to 0.01. Sharing wasn't measured alone. |
| A check asks one follower, and both peers after 5 ms (`replica/src/read_checks.rs`) | It asked both. | None that the noise lets us see. Asking both gave as many messages a query, since slower checks are shared more. |
| Evidence for the ledger goes only with messages to the leader | It went with every check, and so woke the leader for each visit. | Measured only with the last. |
| A check has a *horizon*, and a reader of a pending key asks the leader too | Readers waited for entries that were still being synced. | In virtual time, with syncs of 40 ms, no read waits for one. It wasn't timed on real disks. |
| Reading threads answer checked reads (`server/src/readers.rs`) | Only the node's thread did. | Not measured alone. |

## Where it stands

These are three alternating runs on 32 quiet cores, with all of the above and with fences for copies. They have 48 servers, `builtin:tallow,scale=0.3,hours=3`, 64 clients and no wrong answer.

| | queries a second (range) | over the rival | CPU in µs: servers + gateway | wake-ups | at 4,000 a second: p50, p99 (ms) |
|---|---|---|---|---|---|
| **the default** | 15,467 (12,463 to 15,805) | 0.82 | 900 + 405 | 7.3 | 1.65, 3.96 |
| trusting clocks | 17,861 (17,638 to 19,403) | 0.95 | 679 + 379 | 4.6 | 1.23, 2.79 |
| twemproxy, 16 shards | 18,816 (18,732 to 20,556) | 1 | 402 + 418 | 1.9 | 1.31, 2.34 |

An hour earlier, on another such machine, the default had 0.51 to 0.58 of the rival's rate. It now has 87% of the trusting rate, and 64% in the worst run.
**But that rate has itself fallen,** from about 1.1 times the rival's, so against the old one it is about 74%. A trusting router now pings for its copies too. We haven't shown that this is the whole cause.

With 9 servers and 500 queries a second, we killed a follower, killed a leader and paused a follower, once each. No second had a p99 above 8.2 ms, and no read failed.

`builtin:bazaar,scale=0.3,hours=3,seed=77` on 48 servers ran three times in turn with 0.5, but the host kept the cores waiting for up to as long as they ran, and the rival's own rate varied nearly threefold.
`093fa86e` got 0.39, 0.51 and 0.97 of that rate. 0.5 got 0.11 and 0.16, and its other run was cut off. At a fixed 4,000 a second, two runs of each fell far behind and had errors, ours 13,236 and 10,891.
In later runs, [no such error was a wrong answer](the-tail-of-bazaar.md#errors-under-overload-are-refusals). These runs need repeating.

## The trial

One build had a switch for each variant, on one cluster, in alternating runs of 3 s. The gateway had 8 threads, 64 clients and no copies. Every answer was checked, and none was wrong.
**The host was contended: its 32 cores waited for about as long as they ran.** So rates are far below those above, and differences under 25% mean nothing. Counts are sound.

| `tallow`, 48 servers; medians of three | thousand a second (range) | CPU in µs: servers + gateway | pings | messages of checks | servers' wake-ups |
|---|---|---|---|---|---|
| trusting clocks | 8.6 (8.0 to 8.9) | 820 + 491 | 0.02 | 0.1 | 3.9 |
| **the default: one peer vouches** | 6.1 (4.7 to 8.4) | 1,382 + 605 | 0.01 | 3.3 | 6.3 |
| both peers, and evidence with each | 7.3 (6.5 to 7.6) | 1,255 + 565 | 0.00 | 3.2 | 6.0 |
| the guard is never lazy | 6.7 (6.6 to 7.0) | 1,259 + 552 | 0.35 | 3.7 | 6.4 |
| checks at least 1 ms apart | 6.6 (6.5 to 6.7) | 1,245 + 559 | 0.01 | 3.3 | 6.2 |
| checks at least 0.3 ms apart | 8.0 (6.4 to 8.1) | 1,155 + 527 | 0.00 | 3.4 | 6.2 |
| the router keeps to one follower | 6.6 (5.9 to 7.6) | 1,077 + 537 | 0.01 | 2.2 | 5.6 |
| the router pings a second server | 8.1 (6.7 to 8.4) | 894 + 560 | 0.75 | 0.1 | 4.5 |

| 12 servers; two runs | thousand a second | CPU | wake-ups | at 4,000 a second: p50, p99 (ms) |
|---|---|---|---|---|
| trusting clocks | 12.4 (10.9 to 13.9) | 678 + 394 | 2.7 | 1.2, 4.0 |
| **the default** | 9.2 (7.8 to 10.6) | 1,017 + 458 | 5.4 | 2.3, 6.8 |
| the router pings | 12.2 (10.8 to 13.7) | 681 + 402 | 2.8 | 1.4, 4.1 |

With 200 gateways on 48 servers, the default got 5.1 thousand (4.6 to 5.6), pacing 4.6 and the router's ping 6.0 (5.0 to 7.0). That decides nothing: the machine was full, and all three had about 5 messages of checks a query,
probably for mirrors, which were still confirmed by leases.

**The router's ping is an upper bound.** The trial has its messages and waits, but compares no logs and no processes. It costs little because any sibling's visit to another replica serves as the ping.
[The patch](runs/router-ping.patch) has it and the other switches, which a file turns on while `huddle bench builtin:tallow,scale=0.3,hours=3 --clients 64` runs. It is against the code before copies had fences.

## Wrong guesses

- **That pacing would share checks.** Each server got about 330 visits a second here, and would get 2,300 at the target. An interval of a millisecond saved no message, so there is none.
- **That a check costs two small messages.** It costs two wake-ups of idle processes, and each was worth 100 µs or more on this host.
- **That only `--trust-clocks` needs followers' leases.** A recovery's time of completeness (`replica/src/completeness.rs`) and a mirror's share of the capacity also rely on writes waiting for their holders.

## What to do next, best first

1. **Make the router's ping safe, and use it while a process is busy.** A reply would name the last entry that it has allowed for, and any reply the last that its server has acknowledged. The router accepts an answer
   if the first is as up to date, and each server still accepts the other's process. Otherwise it asks again with a check. Quiet routers can keep the check.
2. Then delete `--trust-clocks`, and the wait of writes for the slower follower. A grant's ping can show completeness instead, and only a change of capacity need wait.
3. Keep to one replica until it is busy. That saved a third of the checks.
4. Have the server frame RESP, and the gateway forward runs of it.
5. The rest of this profile, of a trusting build on 24 servers and four cores:

| | largest shares (%) |
|---|---|
| gateway | kernel 56, of which copying is 12; malloc 7; `Bytes` reference counts 3.5; hints 1.8; loudness 1 |
| servers | kernel 35, of which switching tasks is 9; malloc 7; the ledger 4.5; memmove 3.8; memcmp 2.7; checking values 2.7; dating joint writes 2.2; reference counts 2 |

## Tests

We read the check, the guard and the rounds for old and torn answers, and ran 2,700 new seeds with freezes. Neither showed any. Later seeds found [bug 196](bugs/196-expired-overwrite-deletes-nothing.md) and [bug 197](bugs/197-follower-dates-an-expiry-early.md).

The simulation's freezes catch the planted bugs `ConfirmDeposedLead`, `VouchWithoutPending`, `ForgetOwnAcknowledgement`, `ReaderUsesEarlierCheck` and `JudgeByLaterNews`. They caught `ShareEarlierCheck` in only 2 seeds of 600,
and `PingWithoutCheck` in none of 400. So scripted tests catch those, and `BelieveDeposedLeader` and `CountEarlierRequest`. Before the last merges, one seed of `--wide --recoveries --freezes` ended in a wait that we haven't explained: after a recovery, the only survivor waited for a new holder for good, and gave routers no map.
The simulation has no siblings, so only the router's scenarios test what they share.
