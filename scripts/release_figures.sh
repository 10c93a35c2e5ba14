#!/bin/bash
# The runs behind docs/runs/0.3-benchmarks.md. Each call makes one round, and appends it to results.jsonl.
#
#   release_figures.sh steady|tallow|bazaar SEED    399 servers on disk, against every rival
#   release_figures.sh real SEED FILE               a real trace on 120 servers; the seed only names the round
#   release_figures.sh small SEED [WORKLOADS]       12 and 48 servers in memory, against hash placement
#
# HUDDLE_0_1 and HUDDLE_0_2 are the programs of those releases. Further words go to compare.py.
set -eu
scripts=$(dirname "$0")
part=$1 seed=$2
shift 2

compare() {
    "$scripts/compare.py" --rows defaults --rounds 1 --seed "$seed" "$@"
}

# 0.2 gets the options that its own benchmarks used: copies, except on steady.
large() {
    local copies=$1
    shift
    compare --servers 399 --seconds 5 --earlier "0.1 $HUDDLE_0_1" --earlier "0.2 $HUDDLE_0_2 --copies $copies" "$@"
}

case $part in
steady)
    large 0 --workloads steady --hours 4 --fresh-warmup 10 --peak-of huddle,redis-placed,gateways,hash,0.2 \
        --systems huddle,redis-placed,gateways,hash,redis,0.2,0.1 "$@"
    ;;
tallow)
    large 2000 --workloads tallow --hours 2 --peak-of huddle,hash,0.2 --systems huddle,hash,redis,0.2,0.1 "$@"
    ;;
bazaar)
    # The earlier releases can't draw this workload, so all play a file. Its first 375,000 queries are enough.
    folder=$(mktemp -d)
    trap 'rm -r "$folder"' EXIT
    "$scripts/../target/release/huddle" workload bazaar --seed "$seed" | head -n 450000 >"$folder/bazaar.trace"
    large 2000 --workloads "$folder/bazaar.trace" --peak-of huddle,hash --systems huddle,hash,redis,0.2,0.1 "$@"
    ;;
real)
    compare --servers 120 --fresh-warmup 8 --seconds 4 --systems huddle,hash,no-copies,hash-no-copies,redis --workloads "$@"
    ;;
small)
    TMPDIR=/dev/shm compare --servers 12,48 --scale 0.25 --fresh-warmup 4 --seconds 3 --systems huddle,hash --workloads "${@:-all}"
    ;;
*)
    echo "no such part: $part" >&2
    exit 2
    ;;
esac
