# The first version

`v0.1.0` is commit `0c09b5433f57578a554d48616d41919b20c14c46`. Later versions are measured against
it. Its routers read from leaders and keep no copies unless they are told to. The code for both is
already there, and so is an early form of the learned threshold, with switches for its experiments.

## What it showed

    git checkout 0c09b54
    cargo build --release && pip install redis && scripts/check_basics.py

| check | goal | found |
|---|---|---|
| 30 servers, 20 sets of 100 read 70 at a time by redis-py | fan-out 1.2 within 40 s | from 10.00 to 1.20 in 4.7 s, with 1,805 moves |
| 39 servers, `tallow` at scale 0.1, a budget of one move per six queries | 3.0 in the second half, no wrong answer | 2.35, at 0.058 moves a query; no error, no wrong answer |
| a leader killed under that load | nothing acknowledged is lost; it rejoins | 2,677 writes acknowledged and none lost; 18 not acknowledged; no failed read; rejoined |
| a follower killed | the same | 2,695 writes acknowledged and none lost; no failed read; rejoined |

The trace in this run came from an earlier generator, which isn't in this repository. The built-in
one, which the command above uses, has the same statistics, and gave 2.19 and 2.23 on commits shortly
before.

The machine had 32 cores and was heavily shared: its load average was over 100. So the run says
nothing about speed. Its p99 was 4.1 s, and the longest read around the leader's death took 2.6 s.

## What went worse

- A few commits earlier, with the load average over 200, the `tallow` check failed: 21 operations
  passed their deadline, with a p99 of 17 s. No answer was wrong. A second cluster on the machine
  stalled for seconds during the same run. We didn't find out whether it was the disk or the cores.
- At the tag, `cargo test --workspace`, clippy and the tests with stock Redis clients pass, but two
  later steps of `.ci/run` don't. The browser test takes one of Chromium's hints for an error, and
  the test of TLS for clients waits for ever in `huddle up`.

## Sets that wouldn't gather

The first run of the whole system answered correctly, and barely gathered: after 40 s and 36,000
queries the first check stood at 1.38, and the demo's fan-out was still 9 after ten seconds.

A scattered query's summary names only its anchor, to keep requests small. The ledger read a cell's
absence from the summary as "holds nothing of this query", and voted against that cell with a whole
visit. One query with another anchor thus wiped out an item's rent, and it needed about thirty in a
row with the same one. Treating an absent cell as unknown brought the check to 1.20 in 6.4 s.
