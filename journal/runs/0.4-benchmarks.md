# The benchmarks of 0.4, on one machine

**This is a log of 2027-01-05, at `d998f6b`,** against 0.3 (`a543db7`), 0.1 (`0c09b54`) and 0.4 with `--placement hash`. [Another log](0.4-machines-120.md) has the runs on
separate machines, and describes the traffic. Later commits of 0.4 changed how a router copies a set that turns loud, and weren't measured here.
A figure is the median of three runs, with the worst in brackets. **No answer was wrong, and no request failed.**

On 399 servers, 0.4 answered 5.9 (5.5) times as many queries of `tallow` as hash placement, 2.4 (2.1) times on `bazaar`, and 9.0 (7.4) on `steady`.
With default options that is 1.9 to 5.3 times 0.3's rate, and 1.7 to 2.1 times 0.1's.

## Where it falls short

- **On 399 servers, the gain over 0.3 comes from the larger default budget.** Against 0.3 with as large a budget, 0.4 had 0.93 (0.84) of the rate on `tallow`,
  1.03 (0.85) on `steady`, and 1.12 (0.94) on `bazaar`, where its p99 was 45 ms against 33. In one round of `steady`, it had 0.95 of the rate of such a 0.1.
- **On 12 servers, gathering gains nothing** but on `flash`. One run of `tallow` had **0.71** of hash placement's rate; the machine was unsteady then, but we can't say that was the cause.
  On `bazaar`, 0.4 had 0.97 of 0.3's rate, and a p99 of 13 ms against 8.5.
- **On `ego-facebook`, 0.4 had 0.87 (0.86) of 0.3's rate.**
- **Gathering makes load uneven.** The busiest of 399 servers used 3.0 to 3.5 times the mean CPU, against 1.4 to 1.6 with hash placement. On `online-retail` it used 17 and 26 times.
- **The runs are short and noisy.** One build's rate differed twofold between rounds, so trust the ratios more than the rates.
- `flash` wasn't run on 399 servers, and the real traces have only two rounds.

## How it was measured

    cargo build --release
    git worktree add ../0.1 0c09b54 && (cd ../0.1 && cargo build --release)
    git worktree add ../0.3 a543db7 && (cd ../0.3 && cargo build --release)
    export HUDDLE_0_1=../0.1/target/release/huddle HUDDLE_0_3=../0.3/target/release/huddle
    for seed in 801 802 803; do
        scripts/release_figures.sh large $seed tallow,bazaar,steady
        scripts/release_figures.sh small $seed tallow,bazaar,steady,flash
    done
    for round in 1 2; do scripts/release_figures.sh real $round online-retail.trace.xz,ego-facebook.trace.xz; done
    scripts/report.py results.jsonl         # or journal/runs/0.4.csv, which has every run

A virtual machine with 32 cores and one disk ran the servers, two gateways and 64 clients, and nothing else. Each client waits for its answer, and 0.4's `huddle bench` made
the load for every build. Values are 2 KB. Each run has a new cluster with default options. It warms up for 15 s and is measured for 5, or for 6 and 4 with fewer than 399 servers.

The systems took turns, and a ratio is of runs from the same round. Round 801 ran on a machine of its own, which was slower. Round 803 took the systems in the opposite order.
To load less, rounds 802 and 803 had `--hours 1` for `bazaar` on 399 servers, and `--hours 3` on 12. No run reached the end of a model's trace.

0.1 and 0.3 may move only 60,000 items a minute by default, which stops them part-way. *Ample* is `--move-budget 3000000`, about 0.4's default for 399 servers.
A gateway of 0.1 has one thread and the later ones eight, which flatters 0.4. So *0.1, ample* also has 16 gateways.

## 399 servers

| | | queries a second | 0.4's over it | p99 ms | write p99 ms | fan-out | moves a query | busiest / mean CPU |
|---|---|---|---|---|---|---|---|---|
| `tallow` | **0.4** | 21,448 (17,651) | - | 11.4 (13.5) | 23.7 (28.7) | 1.8 (1.8) | 0.07 (0.07) | 3.5 (3.5) |
|  | hash placement | 3,593 (3,235) | 5.87 (5.46) | 41.4 (42.1) | 41.4 (43.3) | 70.7 (72.1) | 0.00 (0.00) | 1.4 (1.4) |
|  | 0.3 | 5,654 (5,127) | 3.51 (3.44) | 42.8 (44.2) | 52.9 (55.1) | 32.0 (32.4) | 0.17 (0.19) | 1.6 (1.9) |
|  | 0.3, ample | 21,904 (21,040) | 0.93 (0.84) | 12.3 (13.8) | 27.2 (31.4) | 1.9 (1.9) | 0.07 (0.08) | 2.6 (3.0) |
|  | 0.1 | 9,919 (9,146) | 2.06 (1.93) | 24.0 (27.2) | 35.8 (38.3) | 18.7 (19.9) | 0.00 (0.00) | 6.1 (7.0) |
|  | 0.1, ample | 10,703 (10,129) | 2.00 (1.74) | 22.3 (23.4) | 141.4 (163.8) | 2.5 (2.5) | 0.07 (0.08) | 7.7 (8.3) |
| `bazaar` | **0.4** | 9,360 (7,836) | - | 45.2 (62.1) | 68.9 (94.0) | 10.6 (11.6) | 0.61 (0.64) | 3.0 (3.4) |
|  | hash placement | 3,847 (3,168) | 2.43 (2.10) | 68.4 (69.8) | 90.7 (93.8) | 42.5 (45.8) | 0.00 (0.00) | 1.6 (1.8) |
|  | 0.3 | 5,296 (3,393) | 1.91 (1.64) | 56.1 (89.6) | 75.4 (107.3) | 33.6 (35.9) | 0.18 (0.30) | 2.3 (2.6) |
|  | 0.3, ample | 9,008 (5,664) | 1.12 (0.94) | 33.4 (61.2) | 112.3 (153.7) | 10.5 (12.2) | 0.62 (0.62) | 4.3 (5.1) |
|  | 0.1 | 5,586 (2,214) | 1.68 (1.65) | 55.3 (129.3) | 164.7 (1,174.5) | 43.3 (50.5) | 0.00 (0.88) | 3.9 (4.1) |
|  | 0.1, ample | 4,108 (1,993) | 2.46 (2.04) | 76.9 (180.5) | 1,038.8 (1,364.0) | 21.1 (22.4) | 0.83 (1.06) | 3.7 (5.1) |
| `steady` | **0.4** | 35,436 (17,681) | - | 4.4 (11.8) | - | 1.0 (1.1) | 0.01 (0.01) | 3.4 (3.6) |
|  | hash placement | 3,880 (2,395) | 9.03 (7.38) | 36.4 (77.1) | - | 68.8 (70.2) | 0.00 (0.00) | 1.4 (1.6) |
|  | 0.3 | 6,755 (3,348) | 5.25 (5.05) | 29.8 (65.9) | - | 30.7 (30.7) | 0.14 (0.29) | 1.6 (1.9) |
|  | 0.3, ample | 25,774 (20,868) | 1.03 (0.85) | 8.8 (10.7) | - | 1.0 (1.0) | 0.00 (0.00) | 3.4 (3.5) |
|  | 0.1 | 14,607 (11,634) | 2.11 (1.52) | 12.5 (19.7) | - | 10.3 (10.9) | 0.00 (0.00) | 6.3 (6.8) |
|  | 0.1, ample | 28,647 (18,635) | 1.23 (0.95) | 5.9 (11.2) | - | 1.0 (1.0) | 0.00 (0.00) | 9.6 (10.0) |

## 12 servers

The catalogues are a quarter of their full size.

| | | queries a second | 0.4's over it | p99 ms | write p99 ms | fan-out | moves a query | busiest / mean CPU |
|---|---|---|---|---|---|---|---|---|
| `tallow` | **0.4** | 24,329 (17,030) | - | 9.6 (16.3) | 29.0 (50.8) | 2.1 (2.4) | 0.07 (0.11) | 1.4 (1.5) |
|  | hash placement | 23,821 (23,151) | 1.00 (0.71) | 9.1 (9.3) | 27.3 (32.5) | 3.7 (3.7) | 0.00 (0.00) | 1.1 (1.2) |
|  | 0.3 | 19,327 (16,387) | 1.04 (1.04) | 12.9 (15.5) | 50.9 (62.4) | 2.3 (2.6) | 0.05 (0.06) | 1.4 (1.5) |
|  | 0.1 | 8,930 (3,015) | 2.80 (2.18) | 19.8 (52.4) | 55.4 (139.0) | 1.9 (1.9) | 0.05 (0.10) | 3.0 (3.3) |
| `bazaar` | **0.4** | 23,602 (14,471) | - | 13.4 (22.9) | 28.9 (42.8) | 3.3 (3.5) | 0.00 (0.01) | 1.3 (1.4) |
|  | hash placement | 23,938 (14,430) | 1.00 (0.99) | 14.2 (20.5) | 32.4 (49.7) | 3.5 (3.5) | 0.00 (0.00) | 1.4 (1.4) |
|  | 0.3 | 24,223 (15,028) | 0.97 (0.96) | 8.5 (14.3) | 58.0 (59.3) | 4.1 (4.1) | 0.02 (0.04) | 1.3 (1.6) |
|  | 0.1 | 12,501 (3,804) | 1.91 (1.89) | 11.8 (40.0) | 40.2 (109.4) | 3.6 (3.6) | 0.23 (0.30) | 2.3 (3.0) |
| `steady` | **0.4** | 34,730 (21,897) | - | 5.7 (9.4) | - | 1.3 (1.4) | 0.05 (0.06) | 1.1 (1.5) |
|  | hash placement | 33,974 (22,165) | 0.99 (0.97) | 5.0 (8.7) | - | 3.4 (3.5) | 0.00 (0.00) | 1.2 (1.2) |
|  | 0.3 | 30,035 (22,565) | 1.11 (0.97) | 6.2 (8.9) | - | 1.8 (1.9) | 0.03 (0.04) | 1.2 (1.3) |
|  | 0.1 | 13,850 (6,041) | 2.51 (2.33) | 18.2 (64.7) | - | 1.0 (1.0) | 0.00 (0.00) | 3.3 (3.3) |
| `flash` | **0.4** | 43,001 (32,309) | - | 4.8 (7.8) | - | 1.0 (1.0) | 0.02 (0.03) | 1.3 (1.3) |
|  | hash placement | 28,915 (27,824) | 1.16 (1.03) | 6.9 (7.2) | - | 3.1 (3.2) | 0.00 (0.00) | 1.2 (1.2) |
|  | 0.3 | 26,494 (23,569) | 1.37 (1.17) | 7.9 (8.1) | - | 2.2 (2.3) | 0.04 (0.04) | 1.2 (1.2) |
|  | 0.1 | 13,571 (7,692) | 3.17 (2.40) | 16.0 (40.0) | - | 1.5 (1.5) | 0.02 (0.03) | 3.3 (3.3) |

## Real traces, on 120 servers

**These flatter Huddle.** Each trace has about 4,000 items and no writes, and a run replays it 12 to 170 times. A gateway's copies can hold all of it, which is how fan-out
falls below one. [Placement](placement.md#real-traces) says where they come from, and has the fan-out on queries that were never seen. These are two runs each.

| | | queries a second | 0.4's over it | p99 ms | write p99 ms | fan-out | moves a query | busiest / mean CPU |
|---|---|---|---|---|---|---|---|---|
| `online-retail` | **0.4** | 139,978 (139,018) | - | 1.4 (1.5) | - | 0.3 (0.3) | 0.00 (0.00) | 21.4 (26.1) |
|  | hash placement | 34,672 (34,455) | 4.04 (3.98) | 5.3 (5.4) | - | 9.2 (9.2) | 0.00 (0.00) | 1.5 (1.5) |
|  | 0.3 | 114,081 (109,993) | 1.23 (1.19) | 1.6 (1.8) | - | 0.9 (1.0) | 0.00 (0.00) | 28.5 (30.0) |
|  | 0.1 | 23,149 (23,023) | 6.05 (6.04) | 4.6 (4.6) | - | 1.0 (1.0) | 0.00 (0.00) | 100.4 (100.7) |
| `ego-facebook` | **0.4** | 67,480 (67,336) | - | 2.5 (2.5) | - | 1.0 (1.0) | 0.00 (0.00) | 5.3 (5.5) |
|  | hash placement | 21,362 (20,692) | 3.16 (3.07) | 7.7 (7.8) | - | 16.0 (16.0) | 0.00 (0.00) | 1.5 (1.6) |
|  | 0.3 | 77,412 (76,776) | 0.87 (0.86) | 2.5 (2.7) | - | 1.1 (1.1) | 0.00 (0.00) | 6.1 (6.5) |
|  | 0.1 | 44,642 (41,413) | 1.52 (1.41) | 6.3 (8.2) | - | 1.8 (1.9) | 0.00 (0.00) | 17.6 (20.2) |

## What TLS costs

    scripts/compare.py --seed 811 --servers 399,12 --rows steady --systems huddle,tls --hours 1 --seconds 4 --warmup 2 --settle 20 --closed-only

This is mutual TLS inside the cluster, on `steady`, with the Rust library and no copies. The runs alternated.

| servers | queries a second | with TLS | it costs | p99 ms; with TLS |
|---|---|---|---|---|
| 399 | 45,394; 44,631; 46,187 | 30,915; 29,168; 28,982 | 32, 35 and 37% | 1.9 (1.9); 3.9 (4.1) |
| 12 | 46,010; 45,819; 45,611 | 33,174; 33,790; 33,909 | 28, 26 and 26% | 2.3 (2.3); 3.0 (3.2) |
