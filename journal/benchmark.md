# How the benchmark measures

`huddle bench` has to be fair to rivals, hard to fool, and cheap enough not to be the bottleneck at
80,000 queries of 220 KB a second. `scripts/compare.py` runs it for the whole comparison.

## Checking every answer

A value is a version, followed by fixed noise mixed with a stamp of the key and that version. One
pass with no branches shows that every word belongs to that key and version, and nothing is stored
per value. In a profile of 32 direct clients it took 9% of their time.

Age is checked without making writers take turns, which would have hidden contention. When a write
is acknowledged, the item's floor rises to the oldest write that was unfinished when it began.
Writes with an unknown outcome are excused one by one. The check sees only its own process's
writes, so `--part` gives each item one writing process. It doesn't compare one read with another:
`huddle audit` does.

`cargo test -p huddle-bench` points it at stores that ignore writes, swap values, drop a key, refuse
and hang up.

## Time

Open-loop queries are evenly spaced, and waits count from the schedule. Tokio's timer rounds up to
a millisecond, so each client uses a `timerfd`. Against the bare socket, 80,000 a second had a p50
of 0.22 ms and a p99 of 0.45 ms:

    huddle bench builtin:tallow --bare-socket --rate 80000 --warmup 1 --seconds 2

That was in a quiet moment. While other work filled the machine, 50,000 a second had a p99 of
20 ms. A search for the peak is worthless on a shared machine.

Whatever was due and not answered correctly is charged 5 s, so refusing quickly can't improve a
p99. A rate passes only with no error at all, in reads or writes.

## Two mistakes

- The machine's CPU time first came from the busy columns of `/proc/stat`, and was *less* than the
  benchmark's own: 171 against 208 µs a query. Those columns are sampled on ticks. It is now all
  time less idle time.
- A rate that overwhelmed Redis left a backlog, and the next, lower rate had a p50 of 546 ms. A
  phase now waits for its backlog before the next begins.

## How long a peak is held

At first each rate was held for 2 s, and `4cd2c13` had peaks of 47,230 on `steady` and 16,993 on `tallow`.
That was 2.03 times `v0.1.0` (worst 1.41). But `tallow` is bursty, and 2 s can fall between its bursts.
Every rate is now held for 10 s, which gives 44,803, 14,575 and 1.58 times. A rate that fails is cut short,
so this costs little more than a short search followed by a long confirmation would.

Other things had changed too, so we ran the program from before them, `1f52598`, alternately with the
new one, at 399 servers. Its `tallow` peak is no higher when held for 10 s. `steady` may have lost 1 to 2%.

    scripts/compare.py --seed 41 --servers 399 --rows tallow --seconds 10 --warmup 2 --settle 20 \
        --systems huddle,baseline --baseline OLD --baseline-copies 2000
    # The last three rows: --closed-only --seconds 5; --hours 1 for steady; --settle 16 for 89da5c2.

| queries a second | new commit | its runs | `1f52598` |
|---|---|---|---|
| `tallow`, peak | `5ac8800` | 14,208; 15,256; 16,439 | 15,029; 13,987; 13,424 |
| `tallow`, closed loop | `5ac8800` | 20,296; 21,793; 19,864 | 21,469; 18,374; 19,177 |
| `tallow`, closed loop | `89da5c2` | 21,162; 20,634; 20,617 | 20,403; 20,667; 19,815 |
| `steady`, closed loop | `5ac8800` | 39,966; 42,415; 43,216 | 42,543; 43,413; 43,385 |
| `steady`, closed loop | `89da5c2` | 37,081; 40,677; 40,475 | 41,141; 41,963; 40,518 |

With TLS, `5ac8800` did 30,783, 31,307 and 32,115 on `steady`. One trial of the script, `b901397` at 48
servers with one run of each fault, had no failed read. Its longest wait was 553 ms, and the p99 of the
second in which a leader was lost was 360 ms when killed and 176 ms when paused.

## Choices that affect the comparison

- Redis gets the same pacing and checks. Its client writes from the caller's stack, and checks
  values in the read buffer without copying them.
- Redis "placed by hand" gets the sets with hindsight, spread over the servers by their reads.
- The bare socket sends the same number of bytes, from a random place in 512 MB, and checks nothing. Until
  0.3 it sent from one hot buffer, which no store could match.
- `compare.py` loads only the items that the trace reads, for every system. Tables are therefore
  smaller than with the whole catalogue: 85,000 items for `steady`, not 2 million.
- Systems that aren't being measured are frozen with SIGSTOP, so their background work costs their
  rivals nothing.
- A fast run reaches the trace's end and starts again. For `tallow` that is one large drift, back to
  sets that are partly still gathered. `passes` in the JSON shows it, and `--hours` avoids it.
- "Moving at the full budget" sends the sets that are being read to other cells, whole and by order.
  Learned moves would change the fan-out too, and hide what moving itself costs.
