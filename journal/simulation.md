# The fault simulation

## The problem

The bugs that matter need three or four unlucky things at once, and real processes meet them too
seldom, and never twice. So `checks/fault-sim` runs the production `Node` and `Router` in one thread, on a
simulated network, disks and clocks. A seed picks everything, and replays exactly.

## Choices

- **Our own event loop, not turmoil or madsim.** The logic does no I/O, so there was no runtime to
  replace. We built only this one.
- **Each seed leaves out about half the kinds of fault.** A few kinds at a high rate reach states that
  all kinds at a low rate don't.
- **Faults are aimed.** Half the victims are leaders. A server may crash at the very step in which it
  applies a step of a move. A key is read again within 50 microseconds of anybody seeing a new value.
- **Runs are short:** 6 to 13 s of faults. One in 25 lasts 100 s, since only that sees a permit reused.
- **Porcupine checks the histories.** An unknown write would stay open for ever and double its search,
  so `checks/history` turns those that nobody saw into spares, each of which may explain one answer.

## What went wrong

The very first run gave no verdict: it used 113 GB and was stopped. While a cell was down, writers
went on sending, a hundred writes to one key overlapped, and the search exploded. Each key now has
four writers who wait for their answers, and a search that takes 30 s fails the run. That is a
lighter load during a stall than before. Scripts in `crates/node/tests/cluster/extremes.rs` cover
piles of writes instead.

Probes twice showed that a path we took for tested had hardly run: copies (see
[that entry](follower-reads-and-copies.md)), and a router's requests that never leave. Both now have
faults of their own, and the test fails if their probes stay at zero.

We had expected it to find lost writes. Every [bug](bugs.md) that it found was something that never
finished. The one wrong answer, a write sent twice under TLS, lay in a shell that it doesn't run,
and was found by reading.

## The long run

    cargo run --profile checked -p huddle-fault-sim -- --seeds 200000 --probes

At `c404ad5`, in 3.4 hours of CPU. **No seed broke a promise.**

| seeds | steps | faults | operations checked | items moved |
|---|---|---|---|---|
| 200,000 | 4,162,141,273 | 2,546,249 | 309,676,190 | 4,534,188 |

| a crash at | Begin | Stage | Release | Cancel | Settle | Repoint | Close |
|---|---|---|---|---|---|---|---|
| times | 30,267 | 23,543 | 21,140 | 7,623 | 21,747 | 1,855 | 16,902 |

Servers came back with an empty disk 166,320 times, and with an old one 122,217 times. The rarest
paths that ran were a log that doesn't continue its table (292 times), and a new home dropping a
pointer to a deleted key (350). `cargo test` runs the first 2,000 seeds, and each planted bug.

The release, `9d25702`, ran 200,000 new seeds (`--first 2000000`): 2,534,704 faults and 308,871,128
operations, and none broke a promise. Nor did 200,000 others at `0b89cd0` (`--first 1000000`).

It leaves out sockets, TLS, the storage engines, the gateway, values over 120 bytes, and more than
40 keys. [The audit](audit.md) covers those.

## The long run for 0.3

    sim="cargo run --profile checked -p huddle-fault-sim --"
    $sim --first 1000000 --seeds 140000
    $sim --first 1140000 --seeds 60000 --reading-threads
    $sim --first 2100000 --seeds 25000 --workload commands
    $sim --first 2125000 --seeds 25000 --workload commands --reading-threads

At `41160c2`, nine of these 250,000 seeds failed, from three causes that the 2,500 seeds of `cargo test` don't reach.
Two causes were fixed at once, and the third [later](seats.md): it could make the coordinator wait for an operator.
With the code of `6794077`, the same seeds and the same checks, none fails: 3,765,498 faults, 358,421,808 operations checked and
4,967,665 items moved. The third cause was missed there by luck.

`224c335` ran the first 60,000, 30,000, 15,000 and 15,000 of those ranges: 1,806,075 faults and 170,688,298 operations. None broke a
promise, but seed 2127973 ended with no verdict, because the checker ran out of time beside 25 other threads. Alone, the unchanged
checker finds that history linearizable. The search is now [quicker for such histories](bugs.md), and as exact.

## The long run for 0.4

    $sim --first 1000000 --seeds 100000
    $sim --first 2000000 --seeds 100000 --death

At `381c843`, none of these seeds gave a wrong answer or lost a write, but **three failed**. One left a cell down beside a dead server, and is [fixed](bugs.md#an-unfinished-replace-counted-as-a-restart). Two
answered [a little under 80%](bugs.md#open) of their capacity in a surge. At `cff34f3` a fourth had failed, and was [fixed](bugs.md#a-restarted-replica-asked-for-the-same-three-things-without-end).
That commit also passed 10,080 seeds each of `--workload commands` (`--first 3000000`), `--workload scripts` (`4000000`) and `--mirrors` (`5000000`).

## A search that ran out of time

The search for a linear order has a limit of 30 s on the wall clock. At `af00092`, on a machine with four
times as much work as cores, seed 127 of the commands workload met it, and the test failed without a verdict.
The same program replays that seed in 0.6 s, and finds the history linearizable. So we take it that the
process was stalled. We left the limit as it is.
