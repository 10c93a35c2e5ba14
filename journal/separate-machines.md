# Why did balance do nothing on separate machines?

The set-up, the commands and the final figures are in [the log of large clusters](runs/0.3-scale.md#separate-machines): 48 one-core
servers, and 128 clients in a closed loop, each with its own router.

## The problem

On one machine `bazaar` and `tallow` gained well. The first runs on separate machines, at `bb91918`, gained nothing:

| | queries a second | over hashing | p99, ms | fan-out | a server's own CPU | machines' CPU: least, mean, most |
|---|---|---|---|---|---|---|
| `tallow` | 8,770 | 0.98 | 81 | 2.2 | 8% | 13, 37, **97%** |
| `tallow`, hashed | 8,950 | | 40 | 15.8 | 12% | 57, 66, 77% |
| `bazaar` | 8,200 | 0.85 | 97 | 6.4 | 10% | 27, 48, 76% |
| `bazaar`, hashed | 9,620 | | 42 | 15.8 | 12% | 54, 66, 89% |

One cell was full while others were idle, which the [automatic read limit](balance.md) is there to prevent. But
it measured the server's process. In a profile of a whole machine, the server had 17% of the time, and the tunnel
and the kernel's threads had 30%. So no cell seemed more than a fifth busy, and none shed anything.
These tunnels are unusually dear, but interrupts, overlay networks and proxies are also paid for outside the process.

## What was chosen

A server is as busy as its process or its machine, whichever is more (`crates/server/src/cpu.rs`). Two limits keep that
from doing harm. A server that listens on loopback counts only itself, so a cluster on one machine is as before.
And the machine counts for at most 8 times the server's own use, so an idle server beside a busy program stays idle.
Several busy servers on one machine all report its load; we didn't measure that case.

In alternating runs `tallow` then gained 1.6x, and `bazaar` 1.1x. A last run of `tallow` without the change was level with
hashing again. Routers choose among replicas by the same figure, and hashed `bazaar` was 4% slower with it, in each of
three pairs. We don't know why: the machine's figure may be noisier, or may count work that reads don't cause.

## What was tried

Commit `16c20e1` has the options behind environment variables. Each row is one run, of 12 s after 15 s. **The machines slowed
by a fifth while we worked:** hashed `bazaar` went from 9,620 to about 7,400, without the change. So
compare only neighbouring rows, which are in the order of time. All but the first have `K_MACHINE=1`, the chosen change.

| | `bazaar`: queries a second; p99; fan-out | `tallow` |
|---|---|---|
| `--read-limit 22000` instead, 15 s | 9,160; 91; 6.6 | |
| **the machine's CPU counts** | 9,380; 58; 9.0 | 13,490; 52; 3.0 |
| and a slower feed, 2 ms for each router (`K_FEED=2000`) | 9,390; 65; 8.4 | 13,310; 54; 2.9 |
| the slower feed, and no copies | 8,960; 63; 9.4 | |
| the slower feed, and more sets copied (`K_HOT=0.08`) | 8,540; 62; 9.0 | |
| `--move-price 24` | 8,920; 53; 10.4 | |
| the same, the slower feed, and no copies | 8,990; 46; 11.4 | |
| *hashing* | 7,040; 43; 15.8 | |
| routers seek the leader's advice on copies (`K_ADVICE=1`), as do the rows below | | 13,640; 48; 2.8 |
| the price is fitted to the machine's CPU (`K_PRICE=1`); it came to 5.6 | 7,820; 73; 9.7 | |
| a limit of 1.1 times the mean (`K_TIMES=1.1`) | | 10,900; 61; 3.6 |
| no set is copied for being hot (`K_HOT=10`) | 8,130; 80; 8.3 | |

Only the first change is clearly outside the noise, so only it was kept. A higher price and seeking advice deserve
more runs: the first had the best p99, and 1.27 times the rate of the hashing that ran next, but on machines that were slowing.

## What limits the gain now

- **Bytes.** From the first table, a visit costs these machines about 0.11 ms, and a query of `tallow` 1.8 ms whatever
  its fan-out. So even a perfectly even cluster with a fan-out of 1 would gain 1.9x, and with 2.9 about 1.7x.
- **Moves cost more than the cluster thinks.** On `bazaar` they took about half of what they saved: some 20 visits each,
  with the feeds and copies that follow them, where the cluster measured 7 to 11. An even cluster would gain about 1.2x.
- **Loud sets.** One of `bazaar`'s lasts a few seconds at this speed. While it does, most clients queue at one
  cell, and that is the p99. Load is averaged over 3 s or more, so shedding comes too late, and copies
  help little when each of 128 routers must fetch its own.
- **Leaders.** Each renews 350 leases of copies a second, and sends its feed to 144 routers. On `tallow` the two
  busiest cells also took 6,000 small visits a second each, probably for best-sellers, and their leaders were the busiest machines.

## Wrong guesses

- We counted 2,000 messages of feed a second from each leader, beside 1,000 reads for each server, and expected a
  slower feed to help. It made no difference.
- We expected a price from the machine's CPU to be higher. A visit went from 30 to 190 µs and a move from 400 to
  1,640, so it was lower.
- In the large cell, `/proc/PID/io` said that each server wrote up to 550 MB a second. The device wrote 13 to 44.
  While looking into that, we found that [the log's folder grew without limit](bugs.md#the-logs-folder-grew-without-limit).
